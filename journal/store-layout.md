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

Time-to-serve and searches/s are level. Three alternating runs of 0256439 and c17ffae, which has the thread roles and the lifecycle
machine, gave medians of 0.665 and 0.634 s at 2M × 128 with fields, and 111,800 and 109,000 searches/s at 1M with `--ef 100`.
That comparison predates the split itself, which was not timed.

**The restructuring did not shrink the code.** Product lines rose by about 390 from 53,087, after a pass that removed 120. The thread
table, the lifecycle's events and actions, and the traits each state explicitly what had been implicit.
