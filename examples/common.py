"""The connection and the embedder that the Python examples share.

LOGVEC_URL and LOGVEC_TOKEN select a cluster. Without them, the examples use the cluster
that `logvec up` runs in the current directory.
"""

import json
import math
import os
import re
import zlib
from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from chromadb.api import ClientAPI

DIMENSION = 384


def get_url_and_key() -> tuple[str, str]:
    url, key = os.environ.get("LOGVEC_URL"), os.environ.get("LOGVEC_TOKEN", "")
    if not url:
        cluster = json.loads(Path("logvec-data/cluster.json").read_text())
        url, key = cluster["endpoints"][0], cluster["admin_key"]
    return url, key


def connect_client() -> "ClientAPI":
    """Return Chroma's client. The examples that do not call this run without chromadb."""
    import chromadb
    from chromadb.config import Settings

    url, key = get_url_and_key()
    return chromadb.HttpClient(
        host=url,
        headers={"x-chroma-token": key},
        settings=Settings(anonymized_telemetry=False),
    )


def embed_text(text: str) -> list[float]:
    """Return the normalized counts of hashed words. An application uses a model instead."""
    vector = [0.0] * DIMENSION
    for word in re.findall(r"\w+", text.lower()):
        vector[zlib.crc32(word.encode()) % DIMENSION] += 1
    norm = math.hypot(*vector) or 1
    return [value / norm for value in vector]
