# Where a key's version lives

## Problem

RESP has no request identity. A resend looks like a new request, and a delayed write looks like another
client's new one. A reordered change feed left 80 of 5,000 products stale. Only the client can supply
an order, so `WITHVERSION n` stores a number for each key. The hard part is the absent key: a delete
must still win against an older `HSET` that arrives later.

## Options

None but the last was built, so the costs of the others are from reading the code.

| Option | Cost |
|---|---|
| A sequence number for each producer | No tombstones, but it cannot order events that reach two consumers of a feed |
| A map from key to version beside the keyspace | Its own record section, snapshot section, digest, torn-copy redo, undo log, memory charge and expiry. A second lookup for each write. |
| A hidden field in the hash | Every reader of fields must skip it, and `HDEL` of the last visible field needs a special case |
| **The version in the document's header; an absent key is a document without fields** | One more reason for `Catalog::is_deleted` |

The store already had documents that are stored but absent for clients: expired ones, and those of
`FT.DROPINDEX … DD`. A tombstone is a third kind, so replication, digests, checkpoints and memory
accounting needed no change. Its removal time is an ordinary expiry time. Its catalog version is 0,
which is below every index id.

Stored documents cannot be re-encoded, because the digests in old logs cover their bytes. The length of
the exclusion list was always a multiple of 4, so its lowest bit now announces the version. A document
without a version has the bytes that it had before.

In the planner the version belongs to the overlay's entry and not to the hash. So `DEL`, `HDEL`, expiry
and `DD` leave a tombstone without knowing of one, and only the encoder decides.

## Decisions

- **Versions are stored at the end of a transaction.** That is all that "compare with the version before
  the transaction" needs.
- **A failed write stores no version**, so that a corrected event with the same number applies.
- **Retention is one hour.** At 4,500 deletes/s that is 16 million tombstones, or an estimated 1.3 GB. A day
  would be 390 million, more than the catalog.
- **`FLUSHALL` removes versions**, because users reload the same feed after it. It skipped its work when no
  key was visible, which would have kept tombstones; it now asks whether anything is stored.
- **At the memory limit**, a versioned `DEL` of a stored key frees memory and is admitted. One that finds
  nothing adds a tombstone and gets `OOM`, or deletes alone could exhaust a node.

The reference model of `store/src/tests/random_history.rs` versions 30% of its writes. In half of the seeds
tombstones expire within the history, across clock steps and failovers.

That model missed one bug, which an independent fuzzer found. A batch leaves a hash that it wrote before an
`FT.CREATE` to the backfill if the key is stored, but the backfill skips tombstones. So a hash that replaced a
tombstone in that batch never joined the index. The model's backfill steps are too short to reach most keys
within the batch. A tombstone now counts as not stored there.
