# Bug 46: one new replica killed its donor

**Found by** an independent tester (a model) that tested syncs.

**How it showed.** A primary within its default limit in a 1 GiB cgroup was killed when a replica started, if it had 40 indexes
of 1,536 dimensions, or 31 documents of 16 MiB.

**Cause.** The manifest holds each index's quantizer, 47 MB in that case. It was encoded twice for each member, and each chunk
connection sent it back, to be buffered and decoded again. And a documents chunk was a number of slots, whatever they held, and
was copied a second time for packing, on each of up to 64 connections.

**Fix.** A swarm holds the graph headers once, streams them to each new member, and frees them with its last member. All
messages carry an *outline*, the manifest without them. A chunk connection names the swarm, and only a donor that does not know
it asks for the outline, once.

A reply holds at most 2 MiB of documents, and the receiver asks for the rest of the chunk from the next slot on. A larger document
travels alone, unpacked, and takes its size from a budget of 64 MiB that all connections of the sender share. Cutting the chunks
by size in the manifest was rejected: documents grow during a sync, and it would have changed the stored format.

The donor now grows by 75 MiB and 109 MiB in the two cases.

**Cost.** The transfer's messages changed. Receivers of large documents take turns. After an origin is lost, later replicas no
longer join the swarm that continues its manifest. A checkpoint still reads and loads a chunk whole, at most one stripe at a time
on each thread.

**Tests.** `crates/transfer/tests/transfer/large_data.rs`.
