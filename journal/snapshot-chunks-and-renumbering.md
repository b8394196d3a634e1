# Snapshot chunks, the id map and what counts as damage

## Problem

A snapshot is copied while 15,000 writes/s go on, is loaded under another shard count, and must be
relayable by a node that is itself still loading it. Churn must never look like damage, because a
rebuild at 20M vectors costs about 11 minutes of 16 cores (the bulk load's rate) against seconds.

## Decisions

**One lower bound for all chunks.** The manifest fixes S and the slot counts once. A per-chunk lower
bound would let late chunks skip some redo, but the redo starts at the lowest bound anyway. With one
bound, a donor qualifies by one check (it has wholly applied S, in this history and graph epoch).
The cursor is published before link edits are applied, so that check takes the apply gate; reading
the cursor alone would accept a donor that is halfway through S.

**The id map is positional.** A documents chunk has one length-prefixed document per slot, and an
empty one for a free slot. Key plus offset is the key-to-document-id map, at one byte per document.
A separate section of (key, id) pairs would send every key twice, about 15 more bytes per document,
which is 2% of the transfer at 128 dimensions.

**Labels are renumbered once, at the end.** Renumbering on arrival needs all documents first, and a
relay would have to translate labels back. At the end it is one pass with a map of 8 bytes per
document, and takes 25 to 45 ms at 5M. Peak memory measured 1.000 to 1.006 times the steady state.
The map is an anonymous mapping and not a `Vec` per chunk, so that freeing it returns the memory.

**A relay re-encodes documents through the id map** and keeps no received bytes. A key that arrived
twice is sent in one or both slots. It changed after S, so the redo overwrites it.

**Losing the origin keeps S.** Another node reissues the manifest with its own document layout and
the old cursor. Documents that are untouched since S are in its layout, and the redo covers the
rest. Starting over with a new S would have needed new slot counts and graph headers for tables that
are half loaded.

**Documents from a later catalog are dropped on load.** Filter indexes and counts are functions of
(document, catalog), and cannot describe a document written under an index that the catalog at S
lacks. The redo writes every such document again.

**Invalid labels or links are not a transfer error.** The first version of the design retried any
chunk that failed to load. But a chunk that passed its checksum is wrong at its source, so the sync
would have looped instead of falling back. Such a chunk now marks the graph for a rebuild.

**Chunks pass through one buffer per connection**, not straight into the tables. In a profile of a
loopback sync, the extra copy is 3% of the receiver's CPU (151 of 5,076 samples), and the checksum
passes before any state changes. That makes repeated and failed chunks trivial, and lets two
connections race for the last chunk. A donor must copy in any case: a row can change between the
checksum and the send.

## Evidence that the tests bite

The interleaving test passed at its first run, and for 1,500 seeds, so I planted three defects:

| Planted defect | Result |
|---|---|
| No renumbering | Caught |
| Documents from a later catalog are kept | Caught, by `FT.INFO` counts only; all digests were equal |
| A relay reports upper bound 0 | **Missed**: a third of the chunks came directly and carried the right bound. Half of the seeds now send everything through the relay, which catches it. |
