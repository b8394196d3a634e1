"""Imports a Parquet catalog, searches it with a filter and facets, and reads its own write.

    vecgraft cluster --port 7201
    pip install -r examples/requirements.txt
    python examples/product_search.py 127.0.0.1:7201

`vecgraft` must be on PATH. The first run downloads the 90 MB model all-MiniLM-L6-v2.
"""

import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.parquet as pq
from huggingface_hub import hf_hub_download
from onnxruntime import InferenceSession
from redis.sentinel import Sentinel
from tokenizers import Tokenizer

MODEL_NAME = "Xenova/all-MiniLM-L6-v2"
CREATE_INDEX = (
    "FT.CREATE shop PREFIX 1 shop: SCHEMA title TEXT category TAG price NUMERIC "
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


def embed_text(text: str) -> npt.NDArray[np.float32]:
    ids = np.array([tokenizer.encode(text).ids])
    inputs = {"input_ids": ids, "attention_mask": ids * 0 + 1, "token_type_ids": ids * 0}
    token_vectors = model.run(None, inputs)[0][0]
    return np.asarray(token_vectors.mean(axis=0), dtype="<f4")


def write_catalog(path: Path) -> None:
    """Stands for the export of a data pipeline. `vecgraft import` takes each key from `id`."""
    rows = [
        {"id": number, "title": title, "category": category, "price": price}
        | {"embedding": embed_text(title)}
        for number, (title, category, price) in enumerate(PRODUCTS)
    ]
    pq.write_table(pa.Table.from_pylist(rows), path)


def print_matches(replica: Any, min_position: int, text: str) -> None:
    """Searches up to a price of 100, once the replica has reached `min_position`."""
    parameters = ["PARAMS", 2, "q", embed_text(text).tobytes()]
    search = ["FT.SEARCH", "shop", "(@category:{shoes} @price<=100)=>[KNN 3 @embedding $q AS d]"]
    facets = ["FT.AGGREGATE", "shop", "@price<=100=>[KNN 6 @embedding $q]"]
    steps = "GROUPBY 1 @category REDUCE COUNT 0 AS count REDUCE MIN 1 @price AS price"
    # A transaction gives the hits and the facets one position.
    transaction = replica.pipeline()
    transaction.execute_command(
        "WITHPOSITION", "MIN", min_position, *search, *parameters, "RETURN", 2, "d", "title"
    )
    transaction.execute_command(*facets, *parameters, *steps.split(), "SORTBY", 2, "@count", "DESC")
    (position, hits), groups = transaction.execute()
    print(f"{text!r} at position {position}:")
    for _, distance, _, title, *_ in hits[2::2]:
        print(f"  {float(distance):.2f}  {title}")
    for _, category, _, count, _, price in groups[1:]:
        print(f"  {category}: {count} of the 6 nearest products, from {price}")


def main() -> None:
    address = sys.argv[1]
    host, port = address.rsplit(":", 1)
    sentinel = Sentinel([(host, int(port))], protocol=2, decode_responses=True)
    primary, replica = sentinel.master_for("vecgraft"), sentinel.slave_for("vecgraft")
    if "shop" in primary.execute_command("FT._LIST"):
        primary.execute_command("FT.DROPINDEX", "shop", "DD")
    primary.execute_command(*CREATE_INDEX.split())
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "catalog.parquet"
        write_catalog(path)
        options = ["--address", address, "--index", "shop", "--prefix", "shop:"]
        subprocess.run(["vecgraft", "import", path, *options], check=True)

    text = "footwear for a wet mountain hike"
    position, _ = primary.execute_command("WITHPOSITION", "DBSIZE")
    print_matches(replica, position, text)

    title = "Waterproof mountain hiking shoes"
    fields = ["title", title, "category", "shoes", "price", 95]
    position, _ = primary.execute_command(
        "WITHPOSITION", "HSET", "shop:new", *fields, "embedding", embed_text(title).tobytes()
    )
    print_matches(replica, position, text)


if __name__ == "__main__":
    main()
