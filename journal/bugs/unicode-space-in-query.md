# A non-ASCII space or comma turned AND into a phrase, and inverted a negation

Found by an independent check: commands and clients.

**How it showed.** With the ideographic space that a Japanese input method types, `東京　ホテル` missed `東京駅の近くのホテル`, and `東京　-ホテル` returned exactly the documents that it excludes. A pasted no-break space did the same.

**Cause.** The query lexer took every non-ASCII byte for part of a word, so the whole run was one phrase. The inversion came with the fix of [bug 37](37-punctuation-in-queries.md), which read that `-` as the hyphen of `t-shirt`.

**Fix.** The lexer ends a word where the tokenizer does, with one shared function. Spaces, commas and periods then separate operands. Other punctuation joins two words into one operand, like a hyphen, so that `-Levi’s` and `-ジョン・スミス` still negate the whole name. A parameter's name ends at such a space too; it first did not, and the query got "No such parameter".

**Cost.** Unquoted text with such characters is no longer a phrase. A query of nothing but punctuation is a syntax error, as in ASCII.

**Test.** `test_separate_operands_at_non_ascii_spaces_and_commas` and `test_end_a_parameter_name_at_a_non_ascii_space` in `tests/server/test_query_semantics.py`.
