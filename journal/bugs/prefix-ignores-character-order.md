# A Chinese or Japanese prefix ignored the order of its characters

Found by an independent tester (a model), whose part was clients and connectors.

**How it showed.** `上海*` matched `海上`.

**Cause.** Each such character is a word, and a term with `*` became a conjunction of its words.

**Fix.** Each run of words without a separator must be consecutive in the value, its outer two as parts. A first attempt made a phrase of the words that
seemed whole. An independent tester (a model) showed that it missed Thai titles, where a mark extends the last character. A second left out every term with a point, as another such tester showed.

**Cost.** Such a term reads the values of the documents that have all its words.

**Test.** `test_keep_the_order_of_characters_beside_a_star`.
