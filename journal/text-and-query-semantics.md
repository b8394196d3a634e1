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

## Schema options

redisvl compares `FT.INFO` with its schema, so an option without an effect must still be stored. `FieldOptions` and
`IndexOptions` hold them and have defaults, so a new option changes no test fixture.
