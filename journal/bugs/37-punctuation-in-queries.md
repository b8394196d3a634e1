# Bug 37: punctuation changed the meaning of a text query

Found by an independent check: semantics, and leads.

**How it showed.** `t-shirt` missed "blue t-shirt" and found "t bone steak". Two apostrophes started a phrase. A Katakana compound was not found by its last word.

**Cause.** The parser read `-` and `'` as operators even directly after a word. UAX 29 joins Katakana, unlike Kanji and Hiragana.

**Fix.** Hyphens and apostrophes that directly follow a word separate words, as they do in values. The words form one group, so a field scope or a negation covers all of them. The tokenizer makes each Katakana grapheme a word; filter indexes are built at each load, so no stored format changes.

An independent check of the fix found that `U.S.-made` still negated its last word. A hyphen between a period and a word now separates too.

**Cost.** `a-b` no longer means `a -b`. Katakana text has more postings, and a short Katakana query also matches inside longer words.

**Test.** The cases in `crates/protocol/src/query/tests.rs` and `split_words_of_typographic_and_non_latin_text`.
