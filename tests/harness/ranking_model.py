"""BM25STD over a small vocabulary, computed from the documents alone, and random queries for it."""

import math
import random
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

FIELD_WEIGHTS = {"title": 2, "body": 1}
STOP_WORDS = {"the", "for"}
STEMS = {"shoes": "shoe", "running": "run", "runs": "run", "cables": "cabl", "cable": "cabl"}
WORDS = ["red", "shoe", "the", "shoes", "running", "cable", "for", "run", "runs", "cables"]
WORDS += [f"w{number}" for number in range(30)]
WORD_WEIGHTS = [1 / rank for rank in range(1, len(WORDS) + 1)]

Fields = dict[str, str]


class Document:
    def __init__(self, fields: Fields) -> None:
        self.fields = fields
        self.words = {name: fields.get(name, "").split() for name in FIELD_WEIGHTS}
        self.frequencies: Counter[str] = Counter()
        for name, words in self.words.items():
            for word in words:
                self.frequencies[word] += FIELD_WEIGHTS[name]
        self.length = sum(n for word, n in self.frequencies.items() if word not in STOP_WORDS)


class Corpus:
    def __init__(self, documents: dict[str, Document]) -> None:
        self.documents = documents
        self.average_length = sum(own.length for own in documents.values()) / len(documents)
        self.idfs: dict[frozenset[str], float] = {}

    def saturate(self, frequency: int, document: Document) -> float:
        relative_length = document.length / self.average_length
        return 2.2 * frequency / (frequency + 1.2 * (0.25 + 0.75 * relative_length))

    def score_words(self, words: frozenset[str], document: Document) -> float:
        if words not in self.idfs:
            count = sum(not words.isdisjoint(own.frequencies) for own in self.documents.values())
            self.idfs[words] = math.log(1 + (len(self.documents) - count + 0.5) / (count + 0.5))
        frequency = sum(document.frequencies[word] for word in words)
        return self.idfs[words] * self.saturate(frequency, document)

    def score_matches(self, query: "Query") -> dict[str, float]:
        scores = {key: query.score(self, document) for key, document in self.documents.items()}
        return {key: score for key, score in scores.items() if score is not None}


@dataclass
class Query:
    text: str
    # Returns None for a document that does not match.
    score: Callable[[Corpus, Document], float | None]


def draw_words(generator: random.Random, count: int) -> list[str]:
    return generator.choices(WORDS, WORD_WEIGHTS, k=count)


def generate_fields(generator: random.Random) -> Fields:
    fields = {"color": generator.choice(["red", "blue", "blue"])}
    for name, lengths in [("title", [0, 1, 3, 3, 3, 6]), ("body", [0, 0, 0, 2, 10, 60])]:
        if length := generator.choice(lengths):
            fields[name] = " ".join(draw_words(generator, length))
    return fields


def generate_text_term(generator: random.Random) -> Query:
    word, next_word = (
        generator.choice([w for w in WORDS[:18] if w not in STOP_WORDS]) for _ in "ab"
    )
    field_name, kind = generator.choice(["", "", "title", "body"]), generator.random()
    scope, names = (f"@{field_name}:", [field_name]) if field_name else ("", list(FIELD_WEIGHTS))

    def score_phrase(corpus: Corpus, document: Document) -> float | None:
        texts = [f" {' '.join(document.words[name])} " for name in names]
        if not any(f" {word} {next_word} " in text for text in texts):
            return None
        return sum(corpus.score_words(frozenset([own]), document) for own in (word, next_word))

    if kind < 0.15:
        return Query(f'{scope}"{word} {next_word}"', score_phrase)
    if kind < 0.3:
        prefix = generator.choice([word[:2], "th"])
        text, forms = f"{prefix}*", [frozenset(own for own in WORDS if own.startswith(prefix))]
    else:
        stem = STEMS.get(word, word)
        inflections = frozenset(own for own in STEMS if STEMS[own] == stem)
        text, forms = word, [inflections, *(frozenset([own]) for own in {word, stem})]

    def score_forms(corpus: Corpus, document: Document) -> float | None:
        words = {own for name in names for own in document.words[name]}
        scores = [corpus.score_words(form, document) for form in forms if form & words]
        return sum(scores) if scores else None

    return Query(scope + text, score_forms)


def generate_query(generator: random.Random, depth: int = 2) -> Query:
    kind = generator.randrange(12) if depth else 0
    if kind < 3:
        return generate_text_term(generator)
    first, second = (generate_query(generator, depth - 1) for _ in range(2))

    def combine(
        text: str, add_scores: Callable[[float | None, float | None], float | None]
    ) -> Query:
        return Query(text, lambda *args: add_scores(first.score(*args), second.score(*args)))

    def score_red(corpus: Corpus, document: Document) -> float | None:
        return first.score(corpus, document) if document.fields["color"] == "red" else None

    def score_wildcard(corpus: Corpus, document: Document) -> float:
        return corpus.saturate(1, document) + (first.score(corpus, document) or 0)

    a, b = first.text, second.text
    conjunction = combine(f"({a} {b})", lambda x, y: None if x is None or y is None else x + y)
    union = combine(f"({a} | {b})", lambda x, y: y if x is None else x + (y or 0))
    return [
        conjunction,
        union,
        union,
        combine(f"({a} ~{b})", lambda x, y: None if x is None else x + (y or 0)),
        combine(f"({a} -{b})", lambda x, y: x if y is None else None),
        combine(f"(~{a})", lambda x, _: x or 0),
        combine(f"(({a})=>{{$weight: 0.25}})", lambda x, _: None if x is None else x / 4),
        Query(f"({a} @color:{{red}})", score_red),
        Query(f"(* ~{a})", score_wildcard),
    ][kind - 3]
