"""`FT.INFO` reports the schema's options, so that clients can open an existing index."""

from redisvl.extensions.cache.llm import SemanticCache
from redisvl.index import SearchIndex
from redisvl.utils.vectorize import CustomVectorizer

from harness.router import repeat_through_router

FIELDS = [
    {"name": "title", "type": "text", "attrs": {"no_stem": True, "weight": 2.5}},
    {"name": "brand", "type": "tag", "attrs": {"withsuffixtrie": True, "index_missing": True}},
    {"name": "price", "type": "numeric", "attrs": {"sortable": True, "index_missing": True}},
]


@repeat_through_router
def test_recover_the_schema_of_an_existing_index(primary):
    url = f"redis://{primary.address}"
    schema = {"index": {"name": "i", "prefix": "p", "stopwords": []}, "fields": FIELDS}
    index = SearchIndex.from_dict(schema, redis_url=url)
    index.create()
    assert SearchIndex.from_existing("i", redis_url=url).schema.to_dict() == index.schema.to_dict()


@repeat_through_router
def test_open_a_semantic_cache_twice(primary):
    def open_cache():
        return SemanticCache(
            redis_url=f"redis://{primary.address}",
            vectorizer=CustomVectorizer(lambda text: [1.0, float(len(text))]),
            filterable_fields=FIELDS,
        )

    open_cache().store("question", "answer")
    assert [hit["response"] for hit in open_cache().check("question")] == ["answer"]


@repeat_through_router
def test_report_index_options(primary):
    options = "SCORE 0.5 MAXTEXTFIELDS NOOFFSETS NOFIELDS NOFREQS"
    primary.execute(*f"FT.CREATE i {options} SCHEMA t TEXT".split())
    info = SearchIndex.from_existing("i", redis_url=f"redis://{primary.address}").info()
    assert info["index_options"] == ["NOFREQS", "NOFIELDS", "NOOFFSETS", "NOHL", "MAXTEXTFIELDS"]
    assert info["index_definition"][-2:] == ["default_score", "0.5"]
    assert "stopwords_list" not in info
