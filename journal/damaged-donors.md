# A donor whose memory is damaged

## Problem

A donor computes a chunk's checksum from the bytes that it reads, so a bit that has flipped in its
memory passes. Its own digests stay right, because `apply` updates them only from what it replaces.
The receiver computes them afresh, rejects the snapshot, and fetched it again from the same donor
for ever. The digests are sums over all chunks, so they do not say which chunk or donor was wrong.

## Options

Only the last was built.

| Option | Weakness |
|---|---|
| The receiver leaves out one donor at a time | Up to eight whole transfers, and the damaged node never learns |
| The donor checks each vector against its stored checksum as it sends it | About 28 ns per vector on every sync, and no cover for documents, whose digest is per stripe |
| A periodic scrub on every node | Reads all memory for ever, for a fault that ECC memory makes rare |
| **A scrub on request, after a rejected snapshot** | Costs one wasted transfer |

The receiver waits for the results before it tries again, so that the second transfer is clean. A
damaged node drops its store by the path that a failed disk read already took.

Vectors are compared without a lock, and a mismatch again under the apply gate, so a concurrent write
is never taken for damage. Links are [read in steps](bugs/scrub-stalls-writes.md). After a mismatch the scrub
sets the digest from the stored rows, and the next record then finds a diverged graph.

## The only voter

It has nowhere to fetch from. Dropping its store would turn one wrong vector into an outage, or into
the loss of everything if it has no data directory or its checkpoint has the same flipped bit. It
keeps serving, reports the damage, and exports no chunk, which also protects its last checkpoint.

## The test

It flips bits through `/proc/PID/mem`, so the product has no failpoint for this. Its first version
took the first two adjacent vectors that it found for the table, hit a heap buffer, and crashed the
node. It now requires all vectors side by side.
