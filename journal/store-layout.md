# Splitting the store, and one replay of a record

## Problem

`store` had 12,000 lines with `impl Store` in 14 files, three replays of a record, and a rebuild mode that most of them knew.
A node without vectors would have had to be taught to each.

## Decisions

**Five crates behind one.** `state` holds the data and the replay; `planner`, `search`, `snapshot` and `calibration` depend only
on it. Much of `state` had to become public for them, so `store` remains as the interface that hides it from `cluster` and
`server`. Without that crate, the tests that plan, apply, snapshot and search in one function would have had no home.

**Extension traits, not free functions**, for the ten methods that moved above `state`. Free functions would have saved about 50
lines of repeated signatures, but changed every call, those in test assertions too.

**One replay means each effect once, not one function.** `replay.rs` decodes and chains entries, writes vectors, edits graphs and
swaps the catalog. `apply`, `redo` and graph adoption call it in their own order. I looked at folding `apply` into `redo`, but a
serving store must write vectors before, and links after, a short lock, whereas a redo holds the lock throughout and runs by stripe.
Their document loops stay separate for that reason.

**A wrong merge.** I let `apply` use the redo's link edit, reasoning that the sum of all link digests is compared afterwards anyway.
The test that a proposal is accepted exactly if it applies then failed: a delta with a damaged digest of its own applied. `apply`
compares each delta again.

## Result

Time-to-serve and searches/s are level. Three alternating runs on an idle 32-core machine, before the restructuring (0256439) and
after it (655e428):

| Measure | Before | After |
|---|---|---|
| Time-to-serve at 2M × 128 with fields, s | 0.657, 0.656, 0.653 | 0.690, 0.689, 0.654 |
| Searches/s at 1M × 128 with `--ef 100` | 119,200, 115,800, 123,000 | 128,300, 123,400, 115,800 |

The median time-to-serve is 5% higher. An earlier comparison, before the split, had it 5% lower (0.665 and 0.634 s).

**The restructuring did not shrink the code.** Summed over its commits, product lines rose by about 310 from 53,087, after two passes
that removed 155. The thread table (+106), the lifecycle's events and actions (+196), the reasons of constants (+74) and the split (+76)
each state explicitly what had been implicit. To find more to delete, I linked an unoptimized binary and listed the functions that
the linker dropped: seven, about 60 lines, all used by tests as checks. A search for repeated runs of six lines found only signatures
and the kernels of different instruction sets. What remains would be shorter only by being denser.
