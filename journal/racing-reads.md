# Reads that race with the reuse of a slot

## Problem

Searches, snapshots and checkpoints read codes and vectors without locks while `apply` overwrites
them. The results are discarded or redone, as in a sequence lock, but Rust defines no racing read
unless it is atomic, and has no atomic SIMD load or `memcpy`. An audit of all `unsafe` blocks found
these races to be the only ones whose preconditions were not established.

## Options for vectors

A loop that prefetches and measures rows of a 1 GiB table as re-ranking does, on one core of a busy
AMD EPYC. Nanoseconds for each vector, best of five, in two runs:

| Read | Random, 128-d | Random, 768-d | Sequential, 128-d | Sequential, 768-d |
|---|---|---|---|---|
| In place | 93, 58 | 389, 300 | 48, 47 | 143, 188 |
| Copy with `rep movsb` first | 156, 82 | 507, 519 | 62, 62 | 370, 292 |
| Copy with `memcpy` first | 133, 140 | 579, 518 | 48, 48 | 284, 352 |
| Copy with relaxed 64-bit loads first | 226, 244 | 798, 663 | 70, 71 | 424, 395 |

We expected the copy to hide behind the cache misses. It does not, probably because the arithmetic on
one vector no longer overlaps the loads of the next.

Rejected without building:

- **Hazard pointers.** The writer would scan every reader's slots for each vector that it writes, which
  a redo at a million writes per second cannot afford.
- **A grace period before reuse.** A replica does not choose when a slot is reused, so its `apply`
  would wait for the slowest search. Snapshots read free slots too, so they would still race.

## Loads in inline assembly inside the exact kernels

We first assumed that this would cost nothing at run time, and only need a load for each instruction
set and a type other than `&[u8]` for a stored vector in four crates. Commit `469309f` builds the type and
the x86-64 loads, and its example `compare_loads` alternates both kernels on cached vectors. Nanoseconds
for each vector with AVX2, best of 1,000 on a busy machine, plain loads and then assembly, in two runs:

| Vectors | 16-d | 128-d | 768-d |
|---|---|---|---|
| `FLOAT32`, `L2` | 5.5 → 8.8, 7.4 → 13.2 | 11.5 → 11.3, 16.0 → 16.9 | 42 → 40, 48 → 48 |
| `FLOAT32`, `COSINE` | 16 → 21, 24 → 36 | 20 → 21, 32 → 35 | 63 → 60, 84 → 86 |
| `FLOAT16`, `L2` | 20 → 24, 27 → 31 | 29 → 31, 41 → 45 | 156 → 167, 175 → 193 |
| `BFLOAT16`, `L2` | 18 → 23, 17 → 19 | 19 → 21, 19 → 21 | 61 → 74, 59 → 69 |

The compiler cannot fold such a load into the instruction that converts or subtracts it, which
probably explains the loss. Hoisting the bounds checks did not remove it. Long `FLOAT32` vectors lose
little, and cache misses would hide part of the rest, but it is not free, NEON could not be timed, and it
adds about 200 lines with `unsafe`. We removed it.

With AVX-512 the assembly version first looked faster: 30 ns against 47 ns for a 128-d cosine distance.
An unrelated edit reversed that. Both versions pass their partial sums through the stack, and the slow one
was whichever had them across two cache lines. Aligning them took the plain version from 47-53 ns to
18-29 ns under `COSINE`, and from 19-20 ns to 11-16 ns under `L2`. That change stayed.

## Choice

Inline assembly is defined by its instructions, and can stand for relaxed atomic accesses. Wherever
the bytes were copied anyway (writes, snapshot chunks, checkpoint blocks), the same `memcpy` is now
called from assembly. Those were the races that happen in every sync.

Codes are loaded by one assembly instruction in each kernel, and by atomic words elsewhere. On cached
codes, best of 8,000 short runs, twice: an estimate took 2.77 and 1.85 ns before, and 2.84 and 1.87 ns
after, which is under 0.1 µs of a search. Turning a code into a query, which only planning does, went
from 16 and 10 ns to 21 and 14 ns. Whole searches on the busy machine varied by more than that.

Exact distances stayed in place behind a safe `get_row(&self) -> &[u8]`, with the race documented as harmless.

## Removing the last race

That was an unsound safe API, and a second one stood beside it: an import lent `&mut [u8]` of rows that any
`&self` could read. Both are gone.

- A row is now lent only as `&[AtomicU8]`. Callers that want bytes get a copy; they had all been copying, or are off the
  search path. Only `measure_vectors` reads in place.
- The exact kernel is written once, over a trait with two sources: plain bytes, and shared bytes loaded 64 at a time by
  the assembly loads that the codes already had. That added no new assembly, where the prototype above had 200 lines. Tails and
  vectors under 32 elements are copied to the stack.
- An import copies from the caller's bytes. A sync made that copy before; a restart from a checkpoint now makes one more.

Nanoseconds for each cached vector, plain and then shared, best of 3,000 alternating runs on a busy machine:

| Vectors | 16-d | 128-d | 768-d | 768-d with AVX2 |
|---|---|---|---|---|
| `FLOAT32`, `L2` | 8.1 → 12.2 | 17.5 → 18.8 | 48.5 → 44.4 | 56.9 → 55.7 |
| `FLOAT32`, `COSINE` | 26 → 33 | 29 → 32 | 72 → 74 | 96 → 95 |
| `FLOAT16`, `L2` | 31 → 34 | 25 → 27 | 93 → 100 | 186 → 211 |
| `BFLOAT16`, `L2` | 17 → 20 | 19 → 20 | 49 → 49 | 65 → 75 |

For 40 vectors that is under 0.2 µs of a `FLOAT32` search. My first measurement showed a fivefold loss. It came from a build without
link-time optimization, in which the iterator that paired the lines was a call inside the loop.

Considered and not built: a sharded reader-writer lock around slot reuse. It is the only option without assembly, but a preempted
background reader would stall `apply`.
