# Bug 46: one new replica killed its donor

**Found by** an independent check that tested syncs.

**How it showed.** A primary within its default limit in a 1 GiB cgroup was killed when a replica started, if it had 40 indexes
of 1,536 dimensions, or 31 documents of 16 MiB.

**Cause.** The manifest holds each index's quantizer, 47 MB in that case. It was encoded twice for each member, and each chunk
connection sent it back, to be buffered and decoded again. And a documents chunk was a number of slots, whatever they held, and
was copied a second time for packing, on each of up to 64 connections.

**Fix.** A manifest shares the quantizers with the store, and each graph header is encoded only while it is sent to a new member. All
messages carry an *outline*, the manifest without them. A chunk connection names the swarm, and only a donor that does not know
it asks for the outline, once.

A reply holds at most 2 MiB of documents, and the receiver asks for the rest of the chunk from the next slot on. A larger document
travels alone, and is copied in slices of that size (`transfer/src/large_document.rs`). Encoded graph headers share a budget of 64 MiB. Cutting the chunks
by size in the manifest was rejected: documents grow during a sync, and it would have changed the stored format.

The first version held one encoded copy of the headers, and the donor grew by 75 and 109 MiB in the two cases. But in disk mode the
quantizers can be most of a store, and checkpoints had both faults too. So the headers became shared, a checkpoint's manifest is streamed
to its file, and a restore's chunks above 4 MiB take turns with one buffer. Peak growth, one run each:

| | First version | Now |
|---|---|---|
| 60 indexes of 1,536 dimensions in disk mode, 106 MiB used: `SAVE` | 169 MiB | 4 MiB |
| The same: donor of a sync | 75 MiB | 6 MiB |
| The same: restart, above the final size | 82 MiB | 82 MiB |
| 30 documents of 16 MiB: restart | 196 MiB | 36 MiB |

**Cost.** The transfer's messages changed. After an origin is lost, later replicas no
longer join the swarm that continues its manifest.

**What remains.** A restart holds the quantizers twice only while it decodes the manifest, before it loads any data. A checkpoint reads and loads a documents chunk whole, which is
at most one stripe, about a 64th of the documents.

**Tests.** `crates/transfer/tests/transfer/large_data.rs`.
