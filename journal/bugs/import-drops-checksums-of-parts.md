# An import dropped the checksums of objects in parts

Found by a model-run test of the promises.

**How it showed.** A composite SHA-256 became a new CRC64NVME, behind `--verify --final`.

**Cause.** Only a whole copy asked for the checksum, and nothing compared it.

**Fix.** The upload begins with the source's algorithm and type, and its completion claims the value. Later runs compare it.

**Cost.** Objects that earlier releases copied so get a line, until they are copied again or `--without checksum` accepts them.

**Test.** `test_an_object_in_parts_keeps_its_checksum_or_is_named`.
