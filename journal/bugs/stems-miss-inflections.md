# Turkish, Russian and Romanian words missed their inflections

Found by four independent testers (models).

**How it showed.** `kılıf` missed `kılıflar`, `чёрный` missed `чёрная`, and `folosit` missed `folosește`.

**Cause.** rust-stemmers has the rules of an early Snowball, without `ё`, `ș` and `ț`. And case folding turns `ı` into `i` before the stemmer checks the harmony of the vowels.

**Fix.** Analyzer version 3 has the current rules, and stems both spellings of a Turkish word; see [the decision](../current-stems.md).

**Cost.** An existing index keeps its stems, and so does one that is created before `UPGRADE FINALIZE`. The binary has two sets of stemmers. 0.3% of Turkish pairs are still missed.

**Test.** `test_stem_in_the_language_of_the_index` and `test_create_indexes_with_the_former_stems_until_the_upgrade_is_final`.
