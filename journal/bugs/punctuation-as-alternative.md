# redisvl's text queries were refused for a dash between spaces

Found by an independent tester (a model), whose part was clients and connectors.

**How it showed.** redisvl sends `@title:(red | – | shoe)` for the text `red – shoe`, and got a syntax error. So did a backtick.

**Cause.** The parser skipped the punctuation like a space, and then expected a term before the `|`.

**Fix.** An operand of only such punctuation is a text term without a word, which matches nothing and is dropped from a conjunction. A backtick is punctuation.

**Cost.** None.

**Test.** `test_ignore_an_alternative_that_is_only_punctuation`.
