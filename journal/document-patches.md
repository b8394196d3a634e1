# A record carries only the fields that changed

## Problem

A price update logged its whole document: 1,740 bytes with a payload of 1.5 KB. At 50,000 such writes a second that is 87 MB/s to
every disk and every replica, and a checkpoint becomes due every few seconds.

The difficulty is the redo. A snapshot copies each document at some position between S and its end, and the redo replays from S. A
whole document overwrites whatever is there. A change of one field lands on a version that may be newer than the change.

## Options

| Option | Verdict |
|---|---|
| Set and delete fields by name, unconditionally | Not built. The values converge, but the order does not: from `x a`, the records "delete a, set a, set b" give `x a b`, and their redo on that result gives `x b a`. |
| The same with separate "replace" and "append" effects | Not built. The order converges. But the redo passes through documents that never existed, such as an old header over a new vector reference, and every derived index would have to tolerate them. |
| A document digest that sums a term for each field | Not built. Checkpoints and logs of formats 1 to 3 hold the old digest, so a store would need both, and a pass over all documents at the switch. |
| **A patch that names the digests of the old and the new version** | Chosen. |

## Design

- **A patch applies only to the version with its old digest.** The redo skips it on any other version, which must be a later one, and
  continues once it reaches that version. If a document returns to an earlier content, the redo just starts early. So every document in a
  torn copy is one that the primary has had, and the edits can be positional, which reproduces any order of fields.
- **A patch whose result is there already stores it again.** An earlier record of the redo may have cleared the label of a reused slot.
- **The document digest is unchanged,** and the patch carries both of its terms. The edits skip kept fields by their lengths. A node
  that holds only a fingerprint of some values, and the document's digest, can therefore apply a patch. Today every node has all values, and checks both digests.
- **A snapshot omits two kinds of document,** which it leaves to the redo: one from a later catalog, and one over 2 MiB that changes in
  transit. Records store both kinds whole. Fetching a torn document again was the alternative, but that need not end for a hot one.
- **A run of the redo copies the documents that it replaces,** so it now ends by their size, which the patch states, and not by the log's.
- The planner still charges the whole document against the batch and memory limits, because every node expands the patch.

A patch is the difference of two encoded documents, so every command gets one without code of its own: `HSET`, `HDEL`, `HINCRBY`,
`EXPIRE`, `WITHVERSION`, and a new vector beside an unchanged payload.

## Result

A record with one changed number beside a payload of 1,500 bytes has under 100 bytes, of which about 45 are the record's header. Time was
measured only together with [planning ahead](planning-ahead.md).

A shorter log would make checkpoints rarer, and a restart would redo many times as many writes. So a write counts as at least 256 bytes
toward the next checkpoint.
