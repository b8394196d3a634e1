# Resident memory under mixed writes

## Problem

At 20M × 128, resident memory was 1.23 times the raw bytes after a load and up to 1.30 after mixed
writes; the limit is 1.3. Ten turnovers of 1M raised it to 1.19 times its value after the load (limit
1.15), and it was still rising while `used_memory` was level.

We read `/proc/PID/smaps` every 15 s during two turnovers of 1M × 128 with fields, in MiB:

| Part | After the load | After two turnovers |
|---|---|---|
| Vectors, links, codes, labels | 680 | 742 |
| Documents in their own mappings | 66 | 89 |
| The allocator's arena | 334 | 380 to 410 |
| Of which in huge pages | 194 | 360, rising steadily |

There are two causes, and no leak.

## Dead slots

The tables had 8.4% more slots than vectors: a sweep began at 4% dead nodes, and as many again died
before it freed the first slot. At 20M that alone is 1.2 GB, or 0.09 of the raw bytes.

Both settings ran at the same time on the same cores, for four turnovers in-process. Distances are
those of a search at recall 0.97, to a fresh build's.

| Sweep | Data | Spare slots | CPU per replaced vector | Distances |
|---|---|---|---|---|
| At 4%, 32 rows per delete | 150,000 × 128 | 8.3% | 176 µs | +10.6% |
| **At 2.5%, 50 rows** | | 5.4% | 182 µs | +5.8% |
| At 4%, 32 rows per delete | 30,000 real embeddings | 9.8% | 454 µs | −0.9% |
| **At 2.5%, 50 rows** | | 6.7% | 488 µs | +0.2% |

Keeping 4% and sweeping four times faster would give about 5% at the same mean cost. It was not built:
it concentrates all repair in a fifth of the time, which at 300M is a burst of four minutes.

## Huge pages in the heap

mimalloc advises huge pages for its arena, and then returns memory only in whole 2 MiB pages. One live
object keeps such a page, and the kernel's background thread fills the partly resident ones over
minutes. That was the slow rise. The arena's resident MiB at 100,000 vectors, after the load and after
two turnovers:

| Allocator setting | After the load | After churn |
|---|---|---|
| Default | 205 | 246 |
| Purge delay of 25 ms instead of 1 s | 209 | 246 |
| The same, and purging splits huge pages | 185 | 187 |
| The same, without huge pages | 138 | 147 |

We expected the purge delay to matter most. With huge pages it changes nothing. Without them, a delay of 0
saved a further 80 MiB at 150,000 vectors, but the load ran 12% slower, so the default delay stays.

**Choice: no huge pages in the heap.** By itself it saves 105 to 115 MiB at 1M. Tables and large I/O buffers
have their own mappings and keep them; `AlignedBuffer` got one for this change, because direct writes
from small pages run at half the speed. The allocator's switch disables huge pages for the whole
process, so `main` allows them again.

Three alternating runs suggested a cost of 6 to 30%, but the machine's speed drifted by more than that.
Two servers that run at the same time see the same drift. Their CPU seconds for equal work at 1M:

| Work | With huge pages | Without |
|---|---|---|
| A sync, median of six | 2.20 | 2.09 |
| Searches | 8.95, 10.19 | 9.32, 9.48 |
| Filtered searches | 12.03, 10.55 | 11.97, 11.71 |
| Mixed writes | 12.41, 11.73 | 13.14, 11.86 |

## Result

Ten turnovers of 1M with both changes ended at 1.13 times the resident memory after the load (before: 1.19 and
rising), and `used_memory` at 1.12. It reached 1.19 in turnovers 8 and 9, so the limit is still missed at
times. We did not profile those two; a second code table, while a quantizer is replaced, would add 0.06.
20M was not loaded again, so its 1.29 is computed.
