"""Text scores and hybrid searches, against a model in Python, on every kind of node."""

import math
import random
import threading

import pytest
from redis import ResponseError

from harness import encode_vector
from harness.ranking_model import Corpus, Document, generate_fields, generate_query
from harness.router import start_router
from harness.search import execute_commands

SCHEMA = (
    "title TEXT WEIGHT 2 body TEXT color TAG v VECTOR FLAT 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"
)
KEY_COUNT = 1200


def generate_write(generator, key, deletion_probability):
    """Returns the commands that replace a document, which may gain or lose its vector."""
    if generator.random() < deletion_probability:
        return [("DEL", key)], None
    fields = generate_fields(generator)
    words = [word for pair in fields.items() for word in pair]
    if generator.random() < 0.7:
        fields["x"] = generator.randrange(2000)
        words += ["v", encode_vector([fields["x"], 0])]
    return [("DEL", key), ("HSET", key, *words)], Document(fields)


def search_scores(node, query, offset, limit, *options):
    options = ["WITHSCORES", "NOCONTENT", "LIMIT", offset, limit, *options]
    position, (total, *hits) = node.execute("WITHPOSITION", "FT.SEARCH", "i", query, *options)
    keys = [key.decode() for key in hits[::2]]
    return position, total, list(zip(keys, map(float, hits[1::2]), strict=True))


def convert_rows(rows):
    texts = [[word.decode() for word in row] for row in rows]
    return [dict(zip(row[::2], row[1::2], strict=True)) for row in texts]


def search_hybrid(node, query, *options, x=0):
    command = ["FT.HYBRID", "i", "SEARCH", query, "YIELD_SCORE_AS", "text", "VSIM", "@v", "$q"]
    parameters = ["PARAMS", 2, "q", encode_vector([x, 0])]
    position, reply = node.execute("WITHPOSITION", *command, *options, *parameters)
    assert reply[::2] == [b"total_results", b"results", b"warnings", b"execution_time"]
    return position, reply[1], convert_rows(reply[3])


def check_page(scores, hits, offset, limit, query):
    expected_scores = sorted(scores.values(), reverse=True)[offset : offset + limit]
    assert [score for _, score in hits] == pytest.approx(expected_scores, rel=1e-6), query
    assert [scores[key] for key, _ in hits] == pytest.approx(expected_scores, rel=1e-6), query
    assert len(dict(hits)) == len(hits), query


def test_score_at_the_reported_position_on_every_node_during_writes(cluster, primary):
    generator, documents = random.Random(1), {}
    primary.execute("FT.CREATE", "i", "SCHEMA", *SCHEMA.split())
    commands = []
    for key in map(str, range(KEY_COUNT)):
        (_, command), documents[key] = generate_write(generator, key, 0)
        commands.append(command)
    execute_commands(primary, commands)
    replica = cluster.start_replica(primary, shards=7).wait_until_serving(primary.get_position())
    nodes = [primary, replica, start_router(cluster, primary, replica)]
    # The changes of each transaction, with a position that includes them.
    history, is_done = [], threading.Event()

    def write_documents():
        own_generator, client = random.Random(2), primary.connect()
        while not is_done.is_set():
            transaction, changes = client.pipeline(), {}
            for key in map(str, own_generator.sample(range(KEY_COUNT), 40)):
                commands, changes[key] = generate_write(own_generator, key, 0.1)
                for command in commands:
                    transaction.execute_command(*command)
            transaction.execute()
            history.append((primary.get_position(), changes))

    answers, writer = [], threading.Thread(target=write_documents)
    writer.start()
    try:
        for index in range(240):
            node, query = nodes[index % 3], generate_query(generator)
            offset, limit = generator.choice([0, 0, 7, 300]), generator.choice([1, 10, 10, 100])
            if index % 4:
                position, total, hits = search_scores(node, query.text, offset, limit)
            else:
                options = ["COMBINE", "RRF", 2, "WINDOW", limit, "LIMIT", 0, 1000]
                position, _, rows = search_hybrid(node, query.text, *options)
                hits = [(row["__key"], float(row["text"])) for row in rows if "text" in row]
                offset, total, hits = 0, None, sorted(hits, key=lambda hit: -hit[1])
            answers.append((position, query, offset, limit, total, hits))
            while writer.is_alive() and len(history) < index // 10:
                is_done.wait(0.001)
    finally:
        is_done.set()
        writer.join()

    assert len(history) > 20
    for position, query, offset, limit, total, hits in sorted(answers, key=lambda own: own[0]):
        while history and history[0][0] <= position:
            documents |= history.pop(0)[1]
        scores = Corpus({key: own for key, own in documents.items() if own}).score_matches(query)
        assert total in (None, len(scores)), query.text
        check_page(scores, hits, offset, limit, query.text)

    replica.wait_until_serving(primary.get_position())
    for _ in range(60):
        query, limit = generate_query(generator).text, generator.choice([3, 50])
        expected = search_scores(primary, query, 0, 2 * limit)[2]
        for node in nodes[1:]:
            pages = [search_scores(node, query, offset, limit)[2] for offset in (0, limit)]
            assert pages[0] + pages[1] == expected, query
            assert search_hybrid(node, query, x=limit) == search_hybrid(primary, query, x=limit)


@pytest.fixture
def shop(primary):
    """Returns the model of five products, of which `d` has no vector."""
    primary.execute("FT.CREATE", "i", "SCHEMA", *SCHEMA.split())
    documents = {}
    for key, title, color, x in [
        ("a", "red cable", "red", 0),
        ("b", "red red shoe", "blue", 1),
        ("c", "shoe for the run", "red", 2),
        ("d", "red", "red", None),
        ("e", " ".join(["w1"] * 20), "blue", 3),
    ]:
        vector = [] if x is None else ["v", encode_vector([x, 0])]
        primary.execute("HSET", key, "title", title, "color", color, *vector)
        documents[key] = Document({"title": title})
    return Corpus(documents)


def score_word(corpus, word, key):
    return corpus.score_words(frozenset([word]), corpus.documents[key])


def test_order_by_score_unless_something_else_orders(primary, shop):
    scores = {key: pytest.approx(score_word(shop, "red", key)) for key in "abcde"}
    assert primary.execute("FT.SEARCH", "i", "red", "NOCONTENT") == [3, b"b", b"d", b"a"]
    knn = ["PARAMS", 2, "q", encode_vector([0, 0])]
    for query, options, expected_keys in [
        ("red", [], "bda"),
        ("red", ["SORTBY", "title"], "dab"),
        ("(~red)=>[KNN 3 @v $q]", knn, "abc"),
        ("red @v:[VECTOR_RANGE 9 $q]", knn, "ab"),
    ]:
        hits = search_scores(primary, query, 0, 10, *options)[2]
        assert hits == [(key, scores[key]) for key in expected_keys], query
    assert search_scores(primary, "w1", 0, 1)[2] == [
        ("e", pytest.approx(score_word(shop, "w1", "e")))
    ]
    [hit] = primary.connect(protocol=3).execute_command("FT.SEARCH i cable WITHSCORES")[b"results"]
    assert hit[b"score"] == pytest.approx(2 * score_word(shop, "cable", "a"))


def test_scale_scores(primary, shop):
    best, second = score_word(shop, "red", "b"), score_word(shop, "red", "d")
    for name, expected in [
        ("bm25std.tanh", math.tanh(second / 4)),
        ("BM25STD.NORM", second / best),
    ]:
        assert search_scores(primary, "red", 1, 1, "SCORER", name)[2] == [
            ("d", pytest.approx(expected))
        ]


@pytest.mark.usefixtures("shop")
def test_score_with_the_earlier_functions(primary):
    """With 3 matches among 5 documents, the rounded logarithm of the IDF is 1."""
    norm = 1.2 * (0.5 + 0.5 * 56 / 5)
    for name, expected in [
        ("BM25", {"b": 4 / (4 + norm), "a": 2 / (2 + norm), "d": 2 / (2 + norm)}),
        ("TFIDF.DOCNORM", {"d": 1, "b": 2 / 3, "a": 1 / 2}),
        ("DOCSCORE", {"a": 1, "b": 1, "d": 1}),
    ]:
        hits = search_scores(primary, "red", 0, 9, "SCORER", name)[2]
        assert hits == [(key, pytest.approx(score)) for key, score in expected.items()], name
    assert search_scores(primary, "shoe", 0, 9, "SCORER", "TFIDF")[2] == [("c", 2), ("b", 1)]


def test_add_scores_to_an_aggregation(primary, shop):
    steps = ["ADDSCORES", "LOAD", 1, "@__key", "APPLY", "@__score-@d", "AS", "rank"]
    query, parameters = "(~red)=>[KNN 3 @v $q AS d]", ["PARAMS", 2, "q", encode_vector([0, 0])]
    _, *rows = primary.execute("FT.AGGREGATE", "i", query, *steps, *parameters)
    assert [(row["__key"], float(row["rank"])) for row in convert_rows(rows)] == [
        (key, pytest.approx(score_word(shop, "red", key) - x * x, abs=1e-6))
        for x, key in enumerate("abc")
    ]
    steps = "ADDSCORES GROUPBY 1 @color REDUCE SUM 1 @__score AS sum SORTBY 2 @color DESC MAX 1"
    [row] = convert_rows(primary.execute("FT.AGGREGATE", "i", "red", *steps.split())[1:])
    assert float(row["sum"]) == pytest.approx(sum(score_word(shop, "red", key) for key in "ad"))
    steps = "ADDSCORES LOAD 1 @__key SORTBY 2 @__score DESC LIMIT 1 1"
    total, row = primary.execute("FT.AGGREGATE", "i", "red", *steps.split())
    assert (total, convert_rows([row])[0]["__key"]) == (3, "d")


def test_fuse_ranks_and_scores(primary, shop):
    text = {key: score_word(shop, "red", key) for key in "abcde"}
    for options, expected in [
        ("", {"b": 1 / 61 + 1 / 62, "a": 1 / 61 + 1 / 63, "d": 1 / 62, "c": 1 / 63, "e": 1 / 64}),
        ("COMBINE RRF 4 WINDOW 1 CONSTANT 1", {"a": 1 / 2, "b": 1 / 2}),
        ("KNN 2 K 1 FILTER @color:{blue}", {"b": 2 / 61, "d": 1 / 62, "a": 1 / 63}),
        (
            "RANGE 2 RADIUS 4 FILTER 3 @color:{red} POLICY ADHOC COMBINE LINEAR 4 ALPHA 1 BETA 2",
            {"a": text["a"] + 2, "b": text["b"], "d": text["d"], "c": 2 / 5},
        ),
    ]:
        _, total, rows = search_hybrid(primary, "red", *options.split())
        assert (total, [row["__key"] for row in rows]) == (len(expected), list(expected)), options
        assert [float(row["__score"]) for row in rows] == pytest.approx(list(expected.values()))

    steps = "YIELD_SCORE_AS near LOAD 1 @color LIMIT 2 2"
    rows = search_hybrid(primary, "red", *steps.split())[2]
    assert [sorted(row) for row in rows] == [["color", "text"], ["color", "near"]]
    assert rows[1]["near"] == "0.2"
    steps = "GROUPBY 1 @color REDUCE FIRST_VALUE 4 @__key BY @__score DESC AS best SORTBY 1 @color"
    assert search_hybrid(primary, "red", *steps.split())[2] == [
        {"color": "blue", "best": "b"},
        {"color": "red", "best": "a"},
    ]


@pytest.mark.usefixtures("shop")
def test_refuse_invalid_rankings(primary):
    hybrid = "FT.HYBRID i SEARCH red VSIM @v $q"
    for command, expected_message in [
        ("FT.SEARCH i red SCORER HAMMING", "HAMMING"),
        ("FT.SEARCH i red WITHSCORES SCORER BM25STD.NORM SORTBY title", "BM25STD.NORM"),
        ("FT.SEARCH i red=>{$weight:-1}", "a weight from 0"),
        ("FT.HYBRID i VSIM @v $q", "SEARCH"),
        ("FT.HYBRID i SEARCH red VSIM v $q", "@name"),
        ("FT.HYBRID i SEARCH red VSIM @v $other", "No such parameter 'other'"),
        ("FT.HYBRID i SEARCH red VSIM @title $q", "not a VECTOR field"),
        (f"{hybrid} RANGE 0", "missing RADIUS"),
        (f"{hybrid} COMBINE LINEAR 2 ALPHA 1", "both ALPHA and BETA"),
        (f"{hybrid} COMBINE RRF 2 WINDOW 1000001", "WINDOW"),
        (f"{hybrid} YIELD_SCORE_AS color", "already names"),
        (f"{hybrid} WITHCURSOR", "not supported"),
    ]:
        with pytest.raises(ResponseError, match=expected_message):
            primary.execute(*command.split(), "PARAMS", 2, "q", encode_vector([0, 0]))
