# A word that ends in 々 was not found before a digit or a letter

Found by an independent check: limits and commands.

**How it showed.** `各々` missed `各々1個ずつ`, and `diy` missed `色々DIYセット`.

**Cause.** UAX 29 classes the iteration mark as a letter, so `々diy` was one word. Only Katakana was split further.

**Fix.** The same split covers the other Chinese and Japanese characters that UAX 29 joins: iteration marks, voicing marks, circled and squared Katakana, and Bopomofo.

**Cost.** None. Filter indexes are rebuilt at each start.

**Test.** `split_iteration_marks_and_bopomofo_from_their_neighbors` in `crates/filter/src/tokenizer.rs`.
