"""Builds a product search page: keywords, hybrid ranking, facets and one product for each seller.

    vecgraft cluster --port 7201
    pip install -r examples/requirements.txt
    python examples/product_search.py 127.0.0.1:7201

The first run downloads the 90 MB model all-MiniLM-L6-v2 from Hugging Face.
"""

import re
import sys
from typing import Any

import numpy as np
from huggingface_hub import hf_hub_download
from onnxruntime import InferenceSession
from redis.sentinel import Sentinel
from tokenizers import Tokenizer

MODEL_NAME = "Xenova/all-MiniLM-L6-v2"
CREATE_INDEX = (
    "FT.CREATE shop PREFIX 1 shop: SCHEMA title TEXT category TAG seller TAG price NUMERIC "
    "embedding VECTOR HNSW 6 TYPE FLOAT32 DIM 384 DISTANCE_METRIC COSINE"
)
PRODUCTS = [
    ("Waterproof leather hiking boots with ankle support", "shoes", "alpina", 140),
    ("Lightweight trail running shoes with a deep tread", "shoes", "alpina", 90),
    ("Road running shoes, cushioned", "shoes", "alpina", 75),
    ("Jogging sneakers with a mesh upper", "shoes", "stride", 60),
    ("Carbon plate marathon racers", "shoes", "pacer", 210),
    ("Rubber rain boots for gardening", "shoes", "homestead", 35),
    ("Patent leather dress shoes", "shoes", "bellini", 80),
    ("Wool felt house slippers", "shoes", "homestead", 25),
    ("Reflective jacket for night runs", "clothing", "stride", 70),
    ("Merino wool running socks, two pairs", "clothing", "pacer", 20),
    ("Folding aluminium trekking poles", "outdoor", "alpina", 45),
    ("USB-C to 3.5 mm headphone cable", "electronics", "voltaic", 9),
    ("USB-C charging cable, 2 m", "electronics", "voltaic", 12),
    ("Cast iron skillet, 28 cm", "kitchen", "homestead", 40),
]
PRICE_FILTER = "@price:[0 100]"
ROW_COUNT = 4

tokenizer = Tokenizer.from_file(hf_hub_download(MODEL_NAME, "tokenizer.json"))
tokenizer.no_padding()
model = InferenceSession(hf_hub_download(MODEL_NAME, "onnx/model.onnx"))


def embed_text(text: str) -> bytes:
    ids = np.array([tokenizer.encode(text).ids])
    inputs = {"input_ids": ids, "attention_mask": ids * 0 + 1, "token_type_ids": ids * 0}
    token_vectors = model.run(None, inputs)[0][0]
    return bytes(token_vectors.mean(axis=0).astype("<f4"))


def write_product(primary: Any, number: int, product: tuple[str, str, str, int]) -> int:
    """Returns the position of the write."""
    names, values = ["title", "category", "seller", "price", "embedding"], [*product]
    pairs = zip(names, [*values, embed_text(product[0])], strict=True)
    fields = [word for pair in pairs for word in pair]
    position, _ = primary.execute_command("WITHPOSITION", "HSET", f"shop:{number}", *fields)
    return int(position)


def print_rows(heading: str, template: str, rows: list[list[str]]) -> None:
    print(f"  {heading}")
    for row in rows:
        print("    " + template.format_map(dict(zip(row[::2], row[1::2], strict=True))))


def print_page(replica: Any, min_position: int, text: str) -> None:
    """Reads the whole page at one position, once the replica has reached `min_position`."""
    # The shopper's punctuation must not act as operators.
    words = re.findall(r"\w+(?:[-.']\w+)*", text)
    all_words = f"({' '.join(words)}) {PRICE_FILTER}"
    any_word = f"({' | '.join(words)}) {PRICE_FILTER}"
    hybrid_search = ["FT.HYBRID", "shop", "SEARCH", any_word, "VSIM", "@embedding", "$q"]
    hybrid_search += ["FILTER", PRICE_FILTER, "PARAMS", "2", "q"]
    hybrid_command = [*hybrid_search, embed_text(text)]
    best_of_each_seller = (
        "GROUPBY 1 @seller REDUCE MAX 1 @__score AS best "
        "REDUCE FIRST_VALUE 4 @title BY @__score DESC AS title SORTBY 2 @best DESC"
    )
    count_categories = "GROUPBY 1 @category REDUCE COUNT 0 AS count SORTBY 2 @count DESC"
    limit = ["LIMIT", 0, ROW_COUNT]

    replica.execute_command("WITHPOSITION", "MIN", min_position, "DBSIZE")
    page = replica.pipeline(transaction=True)
    page.execute_command("FT.SEARCH", "shop", all_words, "RETURN", 1, "title", *limit)
    page.execute_command(*hybrid_command, "LOAD", 2, "@title", "@__score", *limit)
    page.execute_command(*hybrid_command, *best_of_each_seller.split(), *limit)
    page.execute_command("FT.AGGREGATE", "shop", any_word, *count_categories.split())
    keyword_reply, hybrid_reply, seller_reply, facet_reply = page.execute()

    print(f"{text!r}, up to a price of 100:")
    print_rows(f"All keywords: {keyword_reply[0]} matches", "{title}", keyword_reply[2::2])
    print_rows("Keywords and meaning", "{__score:.6}  {title}", hybrid_reply[3])
    print_rows("One for each seller", "{seller:10}{title}", seller_reply[3])
    print_rows("Categories", "{category} ({count})", facet_reply[1:])


def main() -> None:
    host, port = sys.argv[1].rsplit(":", 1)
    sentinel = Sentinel([(host, int(port))], protocol=2, decode_responses=True)
    primary, replica = sentinel.master_for("vecgraft"), sentinel.slave_for("vecgraft")
    if "shop" in primary.execute_command("FT._LIST"):
        primary.execute_command("FT.DROPINDEX", "shop", "DD")
    primary.execute_command(*CREATE_INDEX.split())

    position = max(write_product(primary, *entry) for entry in enumerate(PRODUCTS))
    print_page(replica, position, "running shoe")

    # The page includes this write, although a replica answers.
    new_product = ("Braided USB-C cable with a 3.5 mm jack", "electronics", "sonora", 15)
    print_page(replica, write_product(primary, len(PRODUCTS), new_product), "usb-c cable 3.5")


if __name__ == "__main__":
    main()
