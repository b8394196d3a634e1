# Bug 31: a CRC-32C stood for a vector's identity

**Found by** an earlier review, and shown by an independent check that tested syncs.

**How it showed.** Documents were replaced by others whose vectors had the same CRC-32C. A replica whose second stage began at a
lagging donor then returned the deleted vectors for good, under an equal digest.

**Cause.** The second stage and the holders took equal checksums for equal vectors. A CRC has 32 bits and is linear, so a client can
choose its value. The disk mode's redo skipped a write if two CRCs matched, which a client can arrange just as well.

**Fix.** Each slot has a *fingerprint*: its CRC-32C and 88 bits of its SHA-256 (`vectors/src/fingerprint.rs`). It is computed when a
vector is written or loaded and is never stored, so no file format changed. The first stage ships it in place of the checksum.

| Where a CRC decided | Now |
|---|---|
| Installing a late vector, and keeping a present one beside it in the file | Fingerprint |
| A holder's choice of version, and the check of a fetched vector | Fingerprint |
| Skipping a redo's write in disk mode | Fingerprint |
| Telling a stale cached page of the vector file from a current one | Fingerprint |
| Counting an absent slot as zero | Fingerprint |
| Comparing a written field with a stored vector | Unchanged: the CRC only saves a read, and the bytes decide |
| `DEBUG DIGEST` | A fourth part, the sum of a hash of each slot and its SHA-256 bits. Every node has the fingerprints, so it needs no vector and no disk read. The first three parts stay, so they can be compared across an upgrade. |
| Frames of the log, of files and on the wire; the vectors digest in records | Unchanged: they detect damage, which no client chooses. Stored records hold that digest. |

Two other designs were rejected on paper. A log index for each slot is exact and needs no hashing, but checkpoints lack it, and two nodes
would have to prove a common history for each request. A keyed fast hash needs one key for the life of the data, across restores.

An existing test showed that a damaged hash passed the verification, because the digest covers only the CRC. The hash now has a parity
byte, and a wrong parity changes the CRC on import.

A fingerprint is four words, so a search that races with `apply` reads it under a sequence counter. No writer waits.

**Cost.** 12 more bytes of memory for each slot (9 in disk mode), and 12 more in the first stage. One SHA-256 for each vector that is
written, loaded, installed or read from disk: by the usual rate of about 2 GB/s with the CPU's SHA instructions, 0.3 µs at 128
dimensions and 1.6 µs at 768. That was not measured.

**Tests.** `crates/vectors/tests/colliding_checksums.rs`, `tests/test_digest_collision.py`.
