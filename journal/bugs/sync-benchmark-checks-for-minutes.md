# The benchmark of a sync spent minutes on its final check

**Found by** [the runs at 3M × 768](../faults-at-full-size.md): on both versions, the section `sync` of `scripts/compare_binaries.py` reached its limit of 134 to 162 s after the hold period. Part of bug 88.

**How it showed, small.** At 200,000 × 768 the digests and the audit took under 2 s, and nothing hung. The check then took 11 s of CPU time without any output, most of it in the exact search for about 1,600 answers.

**Causes.** That search is linear: about 7 × 10¹² operations at 3M. It ran on the load generator's four cores while 28 were idle. Its kernel also kept 256 sums, which fit the registers only with AVX-512.
With AVX2 it reached 30 GFLOP/s on a core, against 127. By extrapolation the check took 40 s with AVX-512, and about 90 s without.

**Fix.** The check runs on the nodes' cores too, and says that it has begun. Without AVX-512 a tile has 64 sums, which gave 72 GFLOP/s in a copy of the kernel. The products have the same bits.

**Tests.** `run_a_shared_pool_on_the_cores_of_the_nodes_too` and `compute_identical_products_with_either_tile_width` in `tools/bench`.
