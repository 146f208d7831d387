# Erasure coding

This file has the choice of design, the arithmetic and the cryptography (`crates/cluster/crypto/src/shards/`). Its figures for a cluster come from a calculation or a model. [Shards on the data path](shards.md) has the store, the gateway and repair.

## The problem

Three copies take three times the data's space, where Ceph's and MinIO's usual 4+2 takes half of that. A job also rewrites every stored byte, and its sweep already runs at the disk's limit. So only fewer bytes make it much shorter.

## Which design

These are calculated for a tenant of 300 million objects, of which the chunks from 64 KiB hold 89% of the bytes. Smaller chunks keep their copies.

| Design | Space | A job, minutes | Calls for a PUT | Verdict |
|---|---|---|---|---|
| Three copies | 3.01 | 47 | 3.1 | |
| 2+1 at the write, from 64 KiB | 1.67 | 26 | 3.1 | Bears only one loss |
| 3+3 at the write, from 64 KiB | 2.12 | 33 | 4.5 | Chosen for three zones |
| 4+2 at the write, from 128 KiB | 1.88 | 29 | 3.9 | Chosen for six zones |
| 6+3 at the write, from 128 KiB | 1.89 | 29 | 4.7 | Saves no more than 4+2, on nine nodes |
| 3+3, converted after an hour | 2.2 | 34 | 3.1 | Needs all of 3+3, and a way to delete live copies |
| 4+2 across chunks | 1.75 | 27 | 3.1 | A second store, whose parity keeps deleted bytes |
| One copy beside 4+1 | 2.45 | 38 | 3.9 | Saves too little |

A model of 150 nodes in three zones gave these odds of losing any data:

| Lost at once | Copies | 3+3 | 4+2 |
|---|---|---|---|
| Three random nodes | 0.08% | 0.08% | 1.0% |
| A zone and one node | 0 | 0 | 100% |
| A zone and two nodes | 9% | 32% | 100% |
| Two zones | 0 | 100% | 100% |

A model of latency, without queues for CPU, put one chunk's read at a p99 of 34 ms for copies. For 3+3 it gave 39 ms with hedges, and 36 ms when the read asks for four shards.

## Which library

These were measured before this work, in a release build: microseconds on one core, for 3+3 and chunks of 64 KiB and 1 MiB.

| Library | Encode | Decode one shard | Against it |
|---|---|---|---|
| `reed-solomon-simd` 3.1 | 16, 172 | 293, 1,110 | Each decode has a fixed cost of about 270 |
| `reed-solomon-erasure` 6.0 | 8, 110 | 3, 46 | Seeks maintainers, and crashed on an emulated CPU without AVX2 |
| `isa-l` 0.2 | 4, 64 | 3, 39 | Needs a C library |

We took the first, since a read decodes only when a data shard is late or lost. Its parity was the same in versions 2 and 3, and with each of its engines. But its two rates differ under 4+2, so the code names the high one. A test pins the fingerprint that those runs gave.

## The cryptography

A record's plaintext is one shard and then the list of all six shards' hashes. The chunk's digest hashes the code, the length and that list.

- **The digest covers parity.** A hash of the plaintext would let a node check its shard only by fetching others, and the sweep would stop being local. The price is that whoever has only a coded chunk's plaintext must encode it again to check it.
- **Someone with the leaked key can seal anything, so the cipher's tag proves nothing.** A changed shard fails against the list, and a changed list against the digest. The length is hashed too, or a forger could turn padding into content.
- **The digest uses BLAKE3's `derive_key` mode.** With the plain hash, a forged copy that holds the hashed bytes would match a coded chunk's digest.
- **Six shards share one data key, and their nonces cover the code and the number.** With one nonce, two shards' ciphertexts would give away the XOR of their plaintexts. A key for each shard would take six times the key calls for a write. The number goes at the start of the hashed fields: the last is an object's name of any length, so a suffix could pass for part of a copy's name.
- **A rebuilt shard may repeat the lost record's key and nonce.** That is harmless only if the plaintext is the same. One wrong rebuild would give away the difference and the key of GCM's tags. So `seal_rebuilt` makes the check itself, and does not trust its caller to.
- **The list follows the shard.** The first design put it in front. Behind, it goes to the cipher as a second input, so a write seals each full data shard straight from the client's buffer.

The first design also assumed that any `needed` sound shards decode. They do not if a bit flipped in the writer's parity before it was hashed: that shard passes every check for good. The decoder checks what it decodes, and tries the other choices of shards, at most 20. Such a chunk bears one loss fewer, and only a decode shows it. Checking each write by decoding would cost more than the write itself, so we do not.

## What it costs

`examples/shard_speed.rs` gave these medians in microseconds, as the range of three runs. The machine was an AMD EPYC at a load of 55 on 32 cores. **The dependencies were optimised and Keyfall's own crates were not.** A write encodes, hashes and seals. A read checks and joins opened shards.

| Code | KiB | Write | Check one shard | Read | Read with one data shard lost |
|---|---|---|---|---|---|
| Copies | 64 | 15–16 | 8 | 9 | 9 |
| 3+3 | 64 | 79–84 | 7 | 25–26 | 650–819 |
| 4+2 | 64 | 218–317 | 3 | 16 | 630–780 |
| Copies | 1,024 | 219–260 | 136–159 | 129–157 | 136–155 |
| 3+3 | 1,024 | 678–794 | 50–57 | 178–201 | 1,470–1,796 |
| 4+2 | 1,024 | 5,189–5,273 | 34–42 | 162–200 | 1,410–1,723 |

Rebuilding a data shard took as long as the last column. The known answers, with the library's tables, took 13 to 27 ms.

The writes of 4+2 are probably an artefact of the build. Only that code uses the library's XOR loop to encode, and the loop is inlined into our unoptimised crate. The library alone took 110 µs for 1 MiB in a release build. The example has not been run in one.

A write under 3+3 costs about three times a copy's CPU at 1 MiB, and five times at 64 KiB. At 64 KiB, a read that needs parity costs 30 times one that does not. So a read that asks for one shard more should not decode while the last data shard is about to arrive.

## What the tests catch

We took out eleven safeguards, one at a time, and a test failed for each:

- in the cipher: the number in the nonce, and the check before a rebuilt shard is sealed;
- in the check: the shard against the list, and the list against the digest;
- in the digest: its mode, its length and its code;
- in the decoder: the checks of a decoded shard and of rebuilt parity, and the other choices of shards;
- the zeroes of the padding.
