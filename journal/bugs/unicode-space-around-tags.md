# A non-ASCII space hid a tag, and a byte order mark cancelled a negation

Found as leads by an independent check, of commands and clients.

**How it showed.** With ideographic spaces, `@tags:{東京　|　大阪}` and `@tags:{$a　|　$b}` matched nothing. A query that was read from a file with a
byte order mark, and began with `-inn`, returned exactly the documents that it excludes.

**Cause.** The lexer skipped only ASCII space between tokens, and tags were trimmed only of ASCII space. The mark counted as a word, which made the `-` a hyphen.

**Fix.** One function defines space for both: Unicode's white space, zero-width spaces, the byte order mark and direction marks. Stored tags are trimmed in
the same way, so that a value with a trailing no-break space is found with or without it. Other invisible characters stay, because they tell emoji apart.

An independent check that tried to break that found that a blank item, as in redisvl's `{red|　}`, had become a syntax error, and that a number, a name or a keyword
still took in the space after it. Both are fixed. A zero-width space between a word and a `-` still makes a hyphen, which is what the user sees.

**Cost.** Two tags that differ only in such space at their ends are now one. No format changes, because a node builds its filter indexes when it loads.

**Test.** `test_ignore_non_ascii_space_around_tags_and_before_a_negation` and `test_end_numbers_names_and_keywords_at_a_non_ascii_space` in `tests/server/test_query_semantics.py`.
