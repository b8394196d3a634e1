# Text and query semantics

## Problem

`Levi’s jeans—blue` matched neither `levi` nor `jeans`, because every non-ASCII byte was a letter. Several queries
parsed without an error and meant something else than in the Redis query engine. No such engine ran here: its behaviour
below comes from reading its two grammars, its lexer, its tokenizer and its parser tests.

## Segmentation

| Option | Result |
|---|---|
| UAX 29 on the whole value | Rejected from the rules, not built. It keeps `Levi’s`, `3.5` and `1,000` together, so `levi` still fails, and ASCII results change. |
| Splitting at non-alphanumeric characters | Rejected, not built. It splits at combining marks, and leaves a Chinese sentence as one word. |
| Splitting at punctuation and space, then UAX 29 and NFC on the non-ASCII runs | Chosen. `’` acts as `'` does, and ASCII runs never reach the libraries. |

Ideographs, hiragana and Thai become one word for each character, and a query of several is a phrase, so no dictionary is
needed. Symbols and emoji stay searchable. Soft hyphens, joiners and variation selectors are dropped. A term of only
punctuation, such as the dash in `jeans — blue`, is no condition in a conjunction; otherwise that query would match nothing.

Throughput of `split_words` alone, best of 60 alternating passes on a busy machine: on the ASCII text of `docs/`, 184 MB/s before
and 231 after, with one table lookup for each byte. On Russian text it fell from 92 to 18 MB/s; skipping the libraries for runs of
only Latin and Cyrillic letters gave 69 MB/s, against 101 for the old code in that run.

## Queries

| Input | Redis | Decision |
|---|---|---|
| `a\!b` | One word, in values too | The same. Values that have such escapes change their words. |
| `bar,foo`, `levi's` | Two terms | The same |
| `-5`, `3.5`, `covid-19` | The number is one word, which only an escaped value has | An error. Redis's result is nearly always empty, and would have silently replaced a negation or a phrase. |
| `{t $p}`, escapes in a parameter | Substituted, joined by one space, unescaped | The same |
| `{a.b}` | The tag `a b` | An error that asks for the escape |
| `DIALECT 1` | `-` and `@field:` extend further, and `\|` binds tighter than most ANDs | An error for those shapes. The check is by shape, so it also refuses `a b \| c d`, which is equal in both. |
| No `DIALECT` | Dialect 1 | Dialect 2, as 0.1.0 documented |

Four differences remain on purpose, because in each Redis finds nothing useful and programs rely on the result here:
a text parameter of several words is a phrase, `{2024-01-15}` is that tag, `-info` is a negation (Redis reads `-inf` first),
and a line break or a backslash before a letter separates words in a value (Redis joins them).

## Stemming

A new replica waits for its text index, so documents are indexed without stemming, and a query's word is expanded to the
indexed words with its stem. Stored indexes gain stemming without a rewrite. The test vocabulary was 231,043 words from
package descriptions; times are from a shared machine.

| Option | Result |
|---|---|
| Stem each distinct term of a segment | Not built. The stemmer takes 345 to 640 ns for a word, and each segment repeats the vocabulary. |
| A process-wide map from stems to words | Not built. It would grow with every word ever indexed. |
| Run the stemmer's rules backward, with at most 2, 3 or 4 derivations | Missed 0.245% of occurrences, one word, and none; median 319, 424 and 470 µs |
| The same, pruned by a Bloom filter of word prefixes | Chosen. Missed none of 87,102 pairs; median 28 µs, p99 93 µs, 6 forms in the median |

Filling the filter is not free. In a profile of a build of 3M documents, `register_term` had 5% of the CPU time with a
direct-mapped cache of recent words, 3.4 to 3.8% with a 4-way cache, and 1.2 to 1.5% with a prefetch. The share of
`insert_postings` rose in the last step, so part of the cost may have moved there.

The filter differs between nodes, so an expansion can have extra words that match nothing. The selectivity estimate of a
union is therefore computed so that an absent term leaves it bit-identical.

## Prefixes and stop words

A prefix scans each segment's term table and yields a set of rows. A sorted dictionary was rejected without being built,
because the index build would have to sort it. With 10M documents, a text prefix took 71 to 74 ms and a tag prefix 9 to 16 ms.
The text prefix had taken 43 to 65 ms before the term tables were partitioned; each figure is from one run.

Unlike in Redis, a prefix has no minimum length and no cap of 200 expansions, a phrase keeps its stop words, and a query
of a `NOINDEX` field is an error.

## Schema options

redisvl compares `FT.INFO` with its schema, so an option without an effect must still be stored. `FieldOptions` and
`IndexOptions` hold them and have defaults, so a new option changes no test fixture.
