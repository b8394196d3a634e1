# Unindexed fields in slots of vector tables

## Problem

Every field except an indexed vector was part of its document, so it travelled in the first stage of a sync and stayed in the memory of
every node. At 768 dimensions 1 KB of payload made the first stage four times as long, and at 300M documents it took over 300 GB on a
`remote` replica. No search reads it before the reply.

## Where the bytes go

Only the chosen design was built.

| Option | Verdict |
|---|---|
| Keep documents whole in records, and let each node replace the values that it lacks by fingerprints | The documents of two nodes would differ, and with them patches and digests. Holders, the undo log, the second stage, a heap file for disk mode and its checkpoints would each need a second implementation, by key. |
| One table of 256-byte blocks, and a list of blocks for each document | No size classes, but each block has a fingerprint and a reference: 105 bytes of first stage for 1 KB, and five disk reads. |
| **A vector table without an index for each size class** | Chosen. The tables of dropped indexes already had no graph, were deferred to the second stage, and were read through holders. `vectors`, `snapshot`, `transfer`, `holder`, `persistence`, `lifecycle` and `cluster` did not change at all. |

There are 48 classes from 128 bytes to 16 KiB, so padding is at most 1/8 or 64 bytes. Each is 64 bytes above a round number, because
values often have round sizes and the slot also holds the name: 1,024 bytes take 1,088 and not 1,152. Longer payload takes several slots.

## What stays in the document

| Option | Verdict |
|---|---|
| A reference for each field | Fails for many small fields: 50 fields of 20 bytes would cost more than they save. |
| The names stay, and the values share a slot | Names are a third of such a document, in the memory of every node. |
| The slot holds all fields, and any change rewrites it | A counter beside 1 KB would log 1 KB. |
| **Runs: byte ranges of immutable slots, between the resident fields** | Chosen. It keeps the order of the fields exactly. |

- **A write cuts its field out of the run,** and the new value is resident. The next write of that field is an ordinary patch, which
  reads no slot. Small fields stay resident until they take 128 bytes together, so replacing a description does not bury a hot counter.
- **A payload is rewritten** once 1/8 of its slots is unused, or once it has more than 16 runs plus one for each 2 KiB. Without the second
  rule, random updates of a hash with 1 MB of small fields would grow the list of runs to about 240 KB, and each would log all of it.
  The price is that such a hash now logs a few KB for each write, where a patch had under 100 bytes.
- **A 32-bit Bloom filter of the names** answers "no such field" without the slots. The marketplace's `stock` is set after the insert, so
  without it each first `HSET` would be a disk read on the planner's thread. It saturates at about 30 fields; the slots are then read.
- **The layout is encoded like a field,** with an empty name and a prefix that no reference can have. Patches, the packing of names and the
  documents of formats 1 to 3 need no case of their own, and a price update does not log it.
- **The planner loads payload lazily,** and recognizes an unchanged field by its address in the loaded buffer. It verifies the checksum,
  because a rewrite would copy a flipped bit to every node.

An index never has a field in the payload of its members. The backfill of a new index makes the field resident, so its value reaches every
node through the stream, and the rest of the payload stays in its slot.

## Free slots

A vector table gets its free slots from its graph. A payload table has none, so the planner walks the labels from where it last stopped, and
lets the table grow while under 1/256 is free. That bounds the walk at about 2 KB of sequential reads for each slot, with no free list that
an abandoned plan or a failover could lose.

A deleted document's memory used to be free at once. A slot serves only its own size, so a table that is a third free is *retired*: the
sweep that empties dropped tables moves its slots to a new table, and clears the old one behind it. At the memory limit 1/17 is enough.
Moving the last slots into the holes would copy less, but could never shrink the labels and fingerprints.

## Disk mode and old data

Vector files have no readahead, and the planner is one thread. So it starts the reads of 128 transactions, or of a sweep's next 128 slots,
before it loads the first. Backfills and evacuations go in the order of the slots, which makes theirs sequential.

Documents of formats 1 to 3 are valid as they are, and any write packs them. Leaving it at that would have kept a cold catalog in the first
stage for good, so a flag in the converted catalog starts one pass of the sweep.

## Results

Commits a656ba2 and 7e0b02a, three alternating runs on an idle EPYC: a lone primary on 16 cores with 300,000 marketplace documents of 32
dimensions and 1 KB of payload, and `bench write` for 5 s.

| | Before | Payload slots |
|---|---|---|
| Server CPU for each of 50,000 field updates/s, µs | 73.7 to 75.3 | 74.3 to 74.8 |
| Field updates/s in a closed loop | 209,000 to 238,000 | 210,000 to 222,000 |
| Server CPU for each of 15,000 churn writes/s, µs | 644 to 652 | 625 to 637 |
| Log bytes for each field update; for each churn write (one run, 60,000 documents, another machine) | 58; 1,632 | 56; 1,669 |

The first stage of 150,000 marketplace documents of 768 dimensions had 311 bytes for each, compressed for a link of 1 Gbit/s. At 3M and
10 Gbit/s, where the saturated donor did not compress, it had 395, of which 35 were the layout and the fingerprint of the payload. Most of a
layout is equal in all documents, so the packing of a key range now sends only the slot of a repeated one, and no length that the receiver
can derive. By arithmetic that saves 17 bytes.

Server CPU in µs for each command, in one run on an overloaded machine, where only large ratios mean anything:

| Command | Before | Payload slots |
|---|---|---|
| `HSET` of a new hash with 0.2 to 3 KB; with 40 small fields | 31; 49 | 48; 59 |
| `HGETALL` of those | 6.3; 21 | 7.8; 25 |
| `HGET` of one of the 40 | 6.7 | 9.5 |
| `HINCRBY` beside a value of 20 MB | 117,000 | 2,800 |

## What failed

- Creating a table held the publish lock for the whole record, because labels were set through the old list of tables. With payload any
  large transaction can create one, so the slices now get the new list.
- A record with inserts into a table without a graph began a run of its own. That was harmless for dropped tables, and would have made
  every record of the marketplace one.
- The reader took names and lengths from the runs byte by byte, so `HGET` of a hash with 50,000 fields took five times as long as before. It now
  parses the fields inside a run in place.
- A table counted its free slots through its graph, so deleted payload stayed in `used_memory`. A backfill that took the vectors out of the
  payload of a nearly full store reached the limit, retired the table, and logged 1.6 times the data.
- `HSET` counted its new fields after it had brought the document up to the catalog, which can load the payload. The reference model found it.
