# A Chinese or Japanese prefix ignored the order of its characters

Found by an independent tester (a model), whose part was clients and connectors.

**How it showed.** `上海*` matched `海上`.

**Cause.** Each such character is a word, and a term with `*` became a conjunction of its words.

**Fix.** The whole words of the term must also be a phrase. A character that is always a word counts as whole beside the `*`. A partial Latin word may still be anywhere in the document, as `docs/text.md` says of `3.5*`.

**Cost.** Such a term needs a phrase check.

**Test.** `test_keep_the_order_of_characters_beside_a_star`.
