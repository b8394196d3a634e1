# Documents that any node can supply

## Problem

A documents chunk was a run of the origin's slots, and a label was the origin's document id. Only the origin, or a member that had
loaded the chunk, could send either. When the origin died, every member fetched all documents and labels again. With fields they are
about 40% of the first stage. That also made each member watch the origin, and take a busy one for lost.

## Options

| Option | Verdict |
|---|---|
| Keep slot order, and fetch the hash range of each incomplete stripe after a loss | Not built. It needs both kinds of chunk, and the rare one would get the least testing. |
| Chunks by `NodeId`, read through the labels | Not built. It has the best locality, but documents without a vector need a second kind of chunk. |
| **Chunks by key hash** | Chosen. The hash is equal on all nodes, and the key table's buckets are ranges of it, as for `SCAN`. |

## Design

- **A key range subdivides one of the origin's stripes,** so the manifest keeps its fields: a stripe's slot count now only says into how
  many equal parts of the hash it is cut.
- **A part ends at a key's rank,** which is its hash of 48 bits and a second one of 64. At 300M keys, about 160 pairs share the first.
  With the rank, each part of a chunk may come from another node, and a large document that changes in transit is skipped alone.
- **The loader writes each label** from the document that refers to the node. A document that refers to a later slot, or to another
  document's node, was written after S, so the redo sets that label. No labels chunk and no id map remain: 8 bytes less on the wire for
  each vector, and 4 bytes less memory for each document.
- **A relay** remembers the slot of each document of a chunk, in 4 bytes.
- **Checkpoints have the same chunks.** The reader of documents and labels chunks remains for formats 1 to 3.

The shape of the replication is unchanged. Keys travel shard by shard, each document carries the map from its key to its nodes, the
replica renumbers one label for each vector and verifies that documents and nodes pair one to one, and a failure leads to a rebuild.

## Cost

Hash order is random order in the donor's memory. So the export prefetches 32 buckets at a time: their heads, their slots, and then
their documents.

CPU time in µs for each of 1M freshly inserted documents with a tag, a number, a title and a vector of 4 dimensions. Three runs each on
four shared cores. Fresh data is the best case of slot order, which churn then shuffles.

| Step | Slot order | Key ranges |
|---|---|---|
| Export on the donor. Slot order is that of 0.3.0, which alone was built with link-time optimization. | 0.10 to 0.21 | 0.45 to 0.64 |
| Load with the filter indexes, by one binary; appended in hash order | 2.9 to 3.4 | 3.5 to 3.9 |
| The same; **each part appended in the order of its nodes** | 2.6 to 3.4 | 3.2 to 3.3 |

A whole sync cost this build's replica 4.2 to 4.9 µs for each document, and that of 0.3.0 2.4 to 3.2. I first blamed hash order for all
of that, but the last two rows attribute only a tenth to it. The rest may be the missing link-time optimization; two builds with it
were not compared.
