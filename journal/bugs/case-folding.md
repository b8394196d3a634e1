# `WEISS` did not find `weiß`

Found by an independent check: clients and connectors.

**How it showed.** 123 letters did not match their own upper case, in `TEXT` and `TAG`. A tag was not found by its decomposed form.

**Cause.** Terms were lowered, not folded, and tags were not normalized.

**Fix.** One function folds both: compose, lower, raise, lower, compose. Filter indexes are built at each load, so no stored format changes.

An independent check of the fix found that the tag `İstanbul` no longer matched its standard lower case, which has a combining dot after the `i`. That dot is now dropped too.

**Cost.** `Maße` now matches `Masse`, and `kır` matches `kir`, because their upper cases are equal; `CASESENSITIVE` keeps tags apart. Non-ASCII words cost more to index, which was not measured.

**Test.** `match_every_letter_with_its_upper_case`.
