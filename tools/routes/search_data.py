"""The records and queries of time_search.py. All randomness but that of vectors derives from the `random` module."""

import base64
import random
import time
import zlib
from typing import Any

import numpy as np

Json = dict[str, Any]

MIN_DOCUMENT_LENGTH = 250
ROWS_PER_USER = 500
LEVEL_COUNT = 5
START_TIME = 1_800_000_000
COMMON_WORDS = "the of and a to in is for that with as be or by it".split()  # noqa: SIM905

passages: list[str] = []


def build_document() -> str:
    document = random.choice(passages)
    while len(document) < MIN_DOCUMENT_LENGTH:
        document += " " + random.choice(passages)
    return document


def sample_words(word_count: int) -> list[str]:
    """Return the first words of random passages."""
    words: list[str] = []
    while len(words) < word_count:
        words += random.choice(passages).split()
    return words[:word_count]


def sample_user(row_count: int) -> Json:
    return {"user": f"user-{random.randrange(row_count) // ROWS_PER_USER}"}


def build_vector(dimension: int) -> list[float]:
    return [random.gauss() for _ in range(dimension)]


def build_sparse_vector(words: list[str]) -> Json:
    indices = sorted({zlib.crc32(word.encode()) for word in words})
    return {"indices": indices, "values": [random.randint(8, 24) / 16] * len(indices)}


def build_records(rows: list[int], dimension: int) -> Json:
    documents = [f"{build_document()} INV-{row:08d}" for row in rows]
    vectors = np.random.default_rng().standard_normal((len(rows), dimension), "f")
    return {
        "ids": [f"id-{row}" for row in rows],
        "documents": documents,
        "embeddings": [base64.b64encode(vector).decode() for vector in vectors],
        "metadatas": [
            {
                "user": f"user-{row // ROWS_PER_USER}",
                "level": row % LEVEL_COUNT,
                "time": START_TIME + row,
                "date": time.strftime("%FT%T", time.gmtime(START_TIME + row)),
                "terms": build_sparse_vector(document.split(maxsplit=8)[:8]),
            }
            for row, document in zip(rows, documents)
        ],
    }
