# Codes as a snapshot section, and what the first stage costs

## Problem

A replica that serves before its vectors arrive cannot compute codes. At `3d7dd7d` it did so in three
places: for each vectors chunk, for the slots that a replacement quantizer's cursor passes, and in a
redo that began a quantizer. No digest covered a code, so one computed from an absent vector would
have cost recall silently.

## Codes of a replacement quantizer

| Option | For | Against |
|---|---|---|
| Fetch them as chunks when the switch is due | Only nodes without vectors pay | A second protocol that `apply` must wait for, and a torn copy inside a serving store |
| **The delta that moves the cursor carries them** (chosen, `8a9ba92`) | Every effect overwrites. A disk-mode node reads no vector for it. | Each replacement puts every code through the log once: 77 GB at 300M × 256 bytes (extrapolated), 4 KiB for each insert while it lasts |

Only the second was built. An idle step went from 4,096 to 1,024 slots, to keep its record under 400 KB.

A redo used to set the codes of a run's inserts first. That no longer works: a carried code can be older
than an insert of the same run, and a quantizer that the run begins would miss the inserts. It now
applies the deltas first. The last insert into a slot is then right under whichever quantizers remain.

The vectors must still precede the deltas. For a while they moved with the codes, and an upgrade run in disk mode then made
all three voters, one after another, discard their data: a version 1 delta recoded a slot whose insert was not redone yet, and the file's newer bytes
failed its checksum. Five earlier runs had passed; it needs flushed inserts that only the log holds, in the same run as the recode.

A codes chunk names its quantizer by hash. A donor that has since dropped it sends an empty chunk, whose
upper bound makes the redo pass the switch.

## The digest

- **Over all slots, like the vector digest.** A checkpoint stores no codes, and the stale code of a freed
  or cleared slot cannot be computed again. Rejected; it covers live and dead slots.
- **Inside the link digest.** Version 1 logs and checkpoints fix that digest. So the code digests are in the
  delta and the header, and are unknown after version 1. Their first use then reads all codes once.

A graph that a node plans for itself keeps no digests, because the primary overwrites slots that it still
uses. Writing that down exposed a fault: such a graph kept the old code of a dead node whose slot the
primary had cleared, and after a promotion its own checkpoint would have failed the digest.

I first left the code digests out of the primary's check of a proposal, to save encoding each insert once
more. The test that mutates records showed that a record could then commit and not apply.

## Tables without codes

A `FLAT` or small table has no codes, and every search of it reads many vectors. Its vectors stay in the
first stage.

## Bytes of the first stage

For each vector of `bench load --distribution text --dimension 768 --fields`, measured at 100,000 and
150,000 vectors. The wire column is extrapolated to 6M, where a link needs 23 bits.

| Section | In the chunk | On the wire |
|---|---|---|
| Document | 164 | 128 |
| Links and state | 129 | 93 |
| Code | 128 | 128 |
| Label | 8 | 5 |
| Checksum | 4 | 4 |
| Total, and its ratio to 3,311 raw bytes | 433 | 358: 0.108 |

Documents were the largest section, and the only one with much to gain:

| Packing | Bytes | Donor's speed on one busy core |
|---|---|---|
| `zstd -1` | 74 | 180 MB/s |
| LZ4 | 107 | 350 MB/s |
| **Repeated field names left out** (chosen) | 128, by count | Not measured; two copies for each field |

To fill 10 Gbit/s with documents, LZ4 would need five such cores of a donor that is serving, and zstd 15.

Documents arrived with the first 40% of the other chunks. Without vectors that is two thirds of the bytes,
which left little wire time to overlap with building the indexes. It is now 10%, and the build uses all cores
instead of half. Both follow from arithmetic; the machine was too busy to time either.

## CPU time of the first stage

`measure_filter_indexes` with link-time optimization, in seconds of CPU, on 32 cores with about 100 runnable
threads. The first load of each run, which gets cold pages, is left out.

| Version | 1.6M with fields |
|---|---|
| Before | 4.0 to 4.9 |
| One pass over the documents for all fields, integer keys for terms of up to 12 bytes, word boundaries from a bit mask | 3.5 to 3.8 |
| A term table that is prefetched | 3.4 to 3.5 |

Looking up words was 24% of the samples. I expected a tight loop over a group of keys to overlap its cache
misses without prefetching; it still took 12%, four fifths of it on one load. `hashbrown` cannot prefetch, so
the batch has its own table, at 4%. With batches allocated from a sample as well, old and new side by side at
2.1M took 5.5 to 6.4 and 3.6 to 4.5. A third of what remains is the kernel zeroing fresh pages.

Without fields, I moved the listing of rows into the append, where the document is in the cache, and the segment
build now skips the documents unless one has an expiry time. At 6M that lowered the user-mode samples by 4%, which
is within the noise: the append got slower by most of what the passes had cost. That load remains slower than at
`3d7dd7d`, and so does its redo.

A redo with fields costs 15 µs for each write, mostly cache misses in posting lists. A sync of 2.5 s under
15,000 writes/s would spend 0.6 s of CPU there, and I left it.
