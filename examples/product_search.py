"""Embeds product titles, searches them with a filter, and reads its own write from a replica.

    vecgraft cluster --port 7201
    pip install -r examples/requirements.txt
    python examples/product_search.py 127.0.0.1:7201

The first run downloads the 90 MB model all-MiniLM-L6-v2 from Hugging Face.
"""

import sys
from typing import Any

import numpy as np
from huggingface_hub import hf_hub_download
from onnxruntime import InferenceSession
from redis.sentinel import Sentinel
from tokenizers import Tokenizer

MODEL_NAME = "Xenova/all-MiniLM-L6-v2"
CREATE_INDEX = (
    "FT.CREATE shop PREFIX 1 shop: SCHEMA category TAG price NUMERIC "
    "embedding VECTOR HNSW 6 TYPE FLOAT32 DIM 384 DISTANCE_METRIC COSINE"
)
PRODUCTS = [
    ("Waterproof leather hiking boots with ankle support", "shoes", 140),
    ("Lightweight trail running shoes with a deep tread", "shoes", 90),
    ("Rubber rain boots for gardening", "shoes", 35),
    ("Patent leather dress shoes", "shoes", 80),
    ("Wool felt house slippers", "shoes", 25),
    ("Three-layer rain jacket for mountaineering", "clothing", 220),
    ("Merino wool trekking socks, two pairs", "clothing", 20),
    ("Folding aluminium trekking poles", "outdoor", 45),
    ("Cast iron skillet, 28 cm", "kitchen", 40),
]

tokenizer = Tokenizer.from_file(hf_hub_download(MODEL_NAME, "tokenizer.json"))
tokenizer.no_padding()
model = InferenceSession(hf_hub_download(MODEL_NAME, "onnx/model.onnx"))


def embed_text(text: str) -> bytes:
    ids = np.array([tokenizer.encode(text).ids])
    inputs = {"input_ids": ids, "attention_mask": ids * 0 + 1, "token_type_ids": ids * 0}
    token_vectors = model.run(None, inputs)[0][0]
    return bytes(token_vectors.mean(axis=0).astype("<f4"))


def write_product(primary: Any, number: int, title: str, category: str, price: int) -> int:
    """Returns the position of the write."""
    fields = ["title", title, "category", category, "price", price, "embedding", embed_text(title)]
    position, _ = primary.execute_command("WITHPOSITION", "HSET", f"shop:{number}", *fields)
    return int(position)


def print_matches(replica: Any, min_position: int, text: str) -> None:
    """Searches shoes up to a price of 100, once the replica has reached `min_position`."""
    query = "(@category:{shoes} @price:[0 100])=>[KNN 3 @embedding $q AS distance]"
    options = ["PARAMS", 2, "q", embed_text(text), "RETURN", 2, "distance", "title"]
    position, reply = replica.execute_command(
        "WITHPOSITION", "MIN", min_position, "FT.SEARCH", "shop", query, *options
    )
    print(f"{text!r} at position {position}:")
    for _, distance, _, title, *_ in reply[2::2]:
        print(f"  {float(distance):.2f}  {title}")


def main() -> None:
    host, port = sys.argv[1].rsplit(":", 1)
    sentinel = Sentinel([(host, int(port))], protocol=2, decode_responses=True)
    primary, replica = sentinel.master_for("vecgraft"), sentinel.slave_for("vecgraft")
    if "shop" in primary.execute_command("FT._LIST"):
        primary.execute_command("FT.DROPINDEX", "shop", "DD")
    primary.execute_command(*CREATE_INDEX.split())

    text = "footwear for a wet mountain hike"
    position = max(write_product(primary, n, *product) for n, product in enumerate(PRODUCTS))
    print_matches(replica, position, text)

    new_product = ("Waterproof mountain hiking shoes", "shoes", 95)
    print_matches(replica, write_product(primary, len(PRODUCTS), *new_product), text)


if __name__ == "__main__":
    main()
