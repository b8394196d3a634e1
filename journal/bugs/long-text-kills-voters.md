# 40 MiB of Chinese text got all voters killed at every start

Found by an independent tester (a model) of queries.

**How it showed.** Three voters in 1 GiB each had three indexes of one `TEXT` field. One `HSET` of Chinese text without line breaks killed all, and so did each restart.

**Cause.** The tokenizer split a run without ASCII separators into a list with one allocation for each word: about 11 times the text, in each index at once. No charge counted it.
The same kind was in three more places. Composition buffers all adjacent combining marks, in over 12 times their bytes. ASCII text was copied whole. And a value that is one
huge term is copied up to four times, by as many threads as it has indexes.

**Fix.** The tokenizer yields one word at a time. Composition gets marks in groups of 30, the stream-safe format of UAX 15. A value of over 1 MiB is split without a copy.
A large value reserves memory for its copies, or else waits for its turn (always waiting tripled the time of this write), and a restart counts each long term of its batches at once.

**Cost.** A word with over 30 adjacent combining marks no longer matches a spelling that has them in another order across that boundary.

**Test.** `split_a_long_value_in_the_memory_of_its_longest_word` in `crates/filter/src/tokenizer.rs`.
