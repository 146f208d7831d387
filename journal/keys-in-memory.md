# Leaving no old key in memory

**Problem.** Ten seconds after a certificate, storage nodes had every old data key in memory, and a key node often the tenant's. The types wiped themselves
when dropped, but each move had left a copy, and so had every frame and TLS record.

| Option | Why not |
|---|---|
| Restart the nodes after a job | A rolling restart for each tenant's leak |
| Mask keys on the wire | The mask's key passes through the same buffers |
| Wipe every freed block whole | A read of a socket frees 256 KiB, and a chunk's buffers have no key past their start |
| **Keep each key in one box, wipe the first 20 KiB of each freed block, and wipe larger messages where they end** | Chosen. rustls's own buffers are out of our reach by any other means |

rustls also decrypts in a buffer that lives as long as the connection. It lends that buffer to our socket for each read, so the socket wipes it whenever it has to wait.
BLAKE3 copies its input to the stack, so taking a fingerprint wipes the stack below it.

The test reads every node's writable memory for some 1,500 data keys and the tenant's key, finds them on every node before the job, and none after it.
It runs on the tests' build. Registers and the kernel's buffers are not searched, and the parts of this change were not taken out one by one.
The cost is in [sealing.md](sealing.md#cpu).
