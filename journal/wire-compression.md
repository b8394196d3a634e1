# Compressing the first stage

## Problem

At 20M × 128 with fields, the raw copy has 755 bytes for each document, and the first stage had about 315: 103 of packed links, 131 of
documents without their field names, 64 of codes and 16 of fingerprints. That alone is 0.42 of the raw copy, and the target is 0.45.

## Options

Codes and fingerprints are random. Link rows are 94% full and their targets are in no order, so bit packing leaves nothing for a compressor.
That leaves documents, and payload in the second stage.

12,000 marketplace documents of 167 bytes, with the `zstd` and `lz4` programs on a busy machine:

| Input; compressor | Bytes for each document | Compression; decompression, ns for each |
|---|---|---|
| Whole; level 1 | 79 | 880; 290 |
| Without names; LZ4 | 108 | 310; 50 |
| Without names; level 1 | 78 | 710; 180 |
| Without names; level -30 with Huffman codes | 88 | 340; 110 |
| **The same, with one frame for each field** | 67 | About the same |

Words and numbers are short, so matches gain little and cost most of the time. Huffman codes gain the rest, and more once digits and
letters have tables of their own. At 10 Gbit/s a byte takes 0.8 ns, so level 1 would have needed 14 cores of the donor while documents flow.

## When

A request asks for compression unless two thirds of the fetch's connections are busy with anything but receiving: loading a chunk, or waiting
for the sender to prepare one. That is the figure that already sets the number of connections. So a loopback or a starved donor turns it off, and
between the two the share of compressed chunks settles where the link and the cores are both busy.

**Rejected:** a flag, and a threshold on the link's speed. The best choice depends on the idle cores of both ends.

## Results

At 60,000 × 128 on a capped link, the first stage had 217 bytes for each document on the wire, of 381 in its chunks. At 4.5M × 128 and 10 Gbit/s it had about 300:
the marketplace workload saturated the donor, so the rule left nearly all chunks uncompressed. At 3M × 768 the second stage had 11.3 GB on the wire for 12.6 GB.
