# Stems of the current Snowball, for new indexes only

**Problem.** rust-stemmers 1.3 lacks the rules for `ё`, `ș` and `ț`, and case folding hides the Turkish `ı` from the stemmer
([the bug](bugs/stems-miss-inflections.md)). Each node computes stems by itself, so a change of rules changes the answers of existing indexes, and makes
the nodes of a rolling upgrade differ.

**Library.** frostem is generated from Snowball's repository. Version 3.20261223.1 gave the same stem as PyStemmer 3.2.1 for each of the
29,000 to 40,000 most frequent words of all 18 languages, as the package wordfreq lists them. Case folding changed no group of words in 17 of them.

**Existing indexes.** They keep analyzer version 2 and its library. Version 3 is a new variant in the catalog, so the primary creates it only at
cluster version 5.

**Turkish.** Among 38,931 words, the table has the share of the pairs with one Snowball stem that get two, and the further pairs that get one.

| Stem of the folded word | Missed | Further |
|---|---|---|
| As it is | 17.6% | 2.3% |
| With `ı` restored from the neighboring vowels | 0.40% | 1.8% |
| The shorter of the stems with every `i` and with every `ı` | 0.46% | 1.8% |
| **The same, but the ending `ki` keeps its dot** | **0.34%** | **1.7%** |
| That, repeated while the two spellings differ | 0.12% | 22% |
| Both stems, which needs two entries for each word in the vocabulary | 0.03% | Not counted |

Not folding `ı` in a Turkish index would be exact for lower-case text. But `I` must then become `ı`, so `IPHONE` would miss `iphone`, and a shopper
without a Turkish keyboard would miss `kılıf`. The chosen rule keeps one stem for each word and both of those matches.
