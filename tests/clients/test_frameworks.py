"""redisvl and langchain-redis."""

from typing import Any

import pytest
from langchain_core.embeddings import Embeddings
from langchain_redis import RedisConfig, RedisVectorStore
from redisvl.index import SearchIndex
from redisvl.query import CountQuery, FilterQuery, VectorQuery, VectorRangeQuery
from redisvl.query.filter import Num, Tag, Text

from harness import Cluster, Node, encode_vector
from harness.router import repeat_through_router

VECTOR_ATTRIBUTES = {"algorithm": "hnsw", "dims": 2, "distance_metric": "l2", "datatype": "float32"}
SCHEMA = {
    "index": {"name": "products", "prefix": "p"},
    "fields": [
        {"name": "category", "type": "tag"},
        {"name": "price", "type": "numeric", "attrs": {"sortable": True}},
        {"name": "title", "type": "text"},
        {"name": "v", "type": "vector", "attrs": VECTOR_ATTRIBUTES},
    ],
}
WORDS = ["red", "blue", "shoe", "hat"]


class WordCountEmbeddings(Embeddings):
    def embed_query(self, text: str) -> list[float]:
        return [float(text.split().count(word)) for word in WORDS] + [0.1]

    def embed_documents(self, texts: list[str]) -> list[list[float]]:
        return [self.embed_query(text) for text in texts]


def query_keys(index: Any, query: Any) -> list[str]:
    return [hit["id"] for hit in index.query(query)]


def load_index(url: str) -> Any:
    index = SearchIndex.from_dict(SCHEMA, redis_url=url)
    index.create(overwrite=True)
    documents = [
        {"n": n, "category": ["t-shirt", "hat & cap"][n % 2], "price": n, "title": f"item {n}"}
        | {"v": encode_vector([n, 0])}
        for n in range(600)
    ]
    index.load(documents, id_field="n", ttl=1000)
    return index


@repeat_through_router
def test_create_load_search_update_and_delete_with_redisvl(primary: Node) -> None:
    url = f"redis://{primary.address}"
    index = load_index(url)
    assert index.info()["num_docs"] == 600
    assert index.listall() == ["products"]
    existing_fields = SearchIndex.from_existing("products", redis_url=url).schema.fields
    assert list(existing_fields) == ["category", "price", "title", "v"]
    assert existing_fields["v"].attrs.dims == 2

    condition = (Tag("category") == "hat & cap") & (Num("price") > 3)
    query = VectorQuery([0, 0], "v", ["price"], filter_expression=condition, num_results=3)
    assert [float(hit["vector_distance"]) for hit in index.query(query)] == [25, 49, 81]
    index.load([{"n": 99, "v": encode_vector([1, 0])}], id_field="n")
    assert index.drop_keys(["p:5"]) == 1
    assert query_keys(index, query) == ["p:99", "p:7", "p:9"]

    not_hat = Tag("category") != "hat & cap"
    within_range = VectorRangeQuery([0, 0], "v", distance_threshold=17, filter_expression=not_hat)
    assert query_keys(index, within_range) == ["p:0", "p:2", "p:4"]
    assert query_keys(index, FilterQuery(Text("title") == "item 42", ["price"])) == ["p:42"]
    assert index.query(CountQuery(not_hat | (Num("price") == 1))) == 301
    assert index.clear() == 599
    index.delete()
    assert not index.exists()


def test_follow_failover_through_sentinel_with_redisvl(cluster: Cluster) -> None:
    voters = cluster.start_voters()
    index = load_index(f"redis+sentinel://{','.join(v.address for v in voters)}/vecgraft")
    voters[0].kill()
    cluster.wait_for_primary(voters[1:])
    query = VectorQuery([700, 0], "v", num_results=2)
    assert query_keys(index, query) == ["p:599", "p:598"]


@pytest.mark.parametrize("algorithm", ["FLAT", "HNSW"])
@repeat_through_router
def test_add_search_update_and_delete_with_langchain(primary: Node, algorithm: str) -> None:
    config = RedisConfig(
        index_name="shop-items",
        redis_url=f"redis://{primary.address}",
        indexing_algorithm=algorithm,
        metadata_schema=[{"name": "brand", "type": "tag"}, {"name": "price", "type": "numeric"}],
    )
    store = RedisVectorStore(WordCountEmbeddings(), config=config)
    texts = ["red shoe", "red red shoe", "blue shoe", "blue hat"]
    metadatas = [{"brand": brand, "price": 10} for brand in ("a", "b", "b", "a")]
    store.add_texts(texts, metadatas, keys=["0", "1", "2", "3"])

    def search_texts(**options: Any) -> list[str]:
        return [hit.page_content for hit in store.similarity_search("red shoe", k=2, **options)]

    assert search_texts() == ["red shoe", "red red shoe"]
    assert search_texts(filter=Tag("brand") == "a") == ["red shoe", "blue hat"]
    assert search_texts(distance_threshold=0.01) == ["red shoe"]
    document, distance = store.similarity_search_with_score("blue hat", k=1)[0]
    assert (document.metadata["brand"], distance) == ("a", pytest.approx(0, abs=1e-5))
    assert "__position" not in document.metadata
    assert len(store.max_marginal_relevance_search("red shoe", k=2, fetch_k=4)) == 2

    store.add_texts(["hat hat"], [{"brand": "b", "price": 5}], keys=["1"])
    assert [document.page_content for document in store.get_by_ids(["1"])] == ["hat hat"]
    assert store.delete(["0"])
    assert search_texts()[0] == "blue shoe"
