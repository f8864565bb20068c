"""The timed requests and their inputs. All randomness derives from the `random` module."""

import random
from collections.abc import Callable
from functools import partial
from itertools import count
from typing import Any

import numpy as np
from numpy.typing import NDArray

DIMENSION = 384
ROWS_PER_USER = 2000
MIN_CREATED_AT, CREATED_AT_SPAN = 1_790_000_000, 10_000_000
MAX_BATCH_SIZE = 5461
DOCUMENT_BYTES = 200
DOCUMENT_ALPHABET = np.frombuffer(b"etaoinshrdlucf  ", np.uint8)
KINDS = ["fact", "event", "preference", "summary"]

Body = dict[str, Any]
# The name, the route, and a function that returns a new body.
Case = tuple[str, str, Callable[[], Body | None]]


def create_generator() -> np.random.Generator:
    return np.random.default_rng(random.getrandbits(64))


def make_vectors(vector_count: int, dimension: int) -> NDArray[np.float32]:
    vectors = create_generator().standard_normal((vector_count, dimension), np.float32)
    vectors *= dimension**-0.5
    return vectors


def make_timestamp(key: int) -> int:
    """Spreads the keys over CREATED_AT_SPAN. The multiplier is coprime to it."""
    return MIN_CREATED_AT + key * 6_180_339 % CREATED_AT_SPAN


def count_users(row_count: int) -> int:
    return max(20, row_count // ROWS_PER_USER)


def make_records(
    keys: range,
    user_count: int = 20,
    dimension: int = DIMENSION,
    document_bytes: int = DOCUMENT_BYTES,
) -> Body:
    letters = create_generator().choice(DOCUMENT_ALPHABET, (len(keys), document_bytes))
    return {
        "ids": [f"memory-{key}" for key in keys],
        "embeddings": make_vectors(len(keys), dimension),
        "documents": [row.tobytes().decode() for row in letters],
        "metadatas": [
            {
                "user_id": f"user-{key % user_count}",
                "kind": random.choice(KINDS),
                "created_at": make_timestamp(key),
            }
            for key in keys
        ],
    }


def list_write_cases(
    record_count: int, dimension: int, document_bytes: int
) -> list[Case]:
    """Returns writes of record_count records, and reads of them, for an empty collection."""
    added_keys: list[range] = []
    start_keys = count(0, record_count)
    make_batch = partial(
        make_records, dimension=dimension, document_bytes=document_bytes
    )

    def make_new_batch() -> Body:
        start_key = next(start_keys)
        added_keys.append(range(start_key, start_key + record_count))
        return make_batch(added_keys[-1])

    def make_array_batch() -> Body:
        batch = make_new_batch()
        return batch | {"embeddings": list(batch["embeddings"])}

    def make_delete() -> Body:
        return {"ids": [f"memory-{key}" for key in added_keys.pop()]}

    first_ids = [f"memory-{key}" for key in range(record_count)]
    return [
        ("add", "add", make_new_batch),
        ("add as number arrays", "add", make_array_batch),
        ("upsert", "upsert", lambda: make_batch(added_keys[0])),
        ("update", "update", lambda: make_batch(added_keys[0])),
        (
            "get by IDs",
            "get",
            lambda: {
                "ids": first_ids,
                "include": ["embeddings", "documents", "metadatas"],
            },
        ),
        (
            "query",
            "query",
            lambda: {"query_embeddings": make_vectors(1, dimension), "n_results": 10},
        ),
        ("delete by IDs", "delete", make_delete),
    ]


def list_catalog_cases(names: list[str]) -> list[Case]:
    """Returns collection requests for a database that holds the collections in names."""
    suffixes = count()

    def make_creation() -> Body:
        names.append(f"created-{next(suffixes)}")
        return {"name": names[-1]}

    return [
        ("list 100", "list_collections", lambda: {"limit": 100}),
        ("list all", "list_collections", lambda: {"limit": len(names)}),
        (
            "get_or_create",
            "create_collection",
            lambda: {"name": random.choice(names), "get_or_create": True},
        ),
        ("create", "create_collection", make_creation),
        ("delete", "delete_collection", lambda: {"name": names.pop()}),
    ]


def list_selection_cases(row_count: int) -> list[Case]:
    """Returns reads, then writes, for rows in the format of `logvec bench bulk`."""

    def sample_ids(count: int) -> list[str]:
        return [f"memory-{key}" for key in random.sample(range(row_count), count)]

    def sample_user() -> str:
        return f"user-{random.randrange(count_users(row_count))}"

    def sample_range(share: float) -> Body:
        start = MIN_CREATED_AT + int(random.random() * (1 - share) * CREATED_AT_SPAN)
        end = start + int(share * CREATED_AT_SPAN)
        return {"$and": [{"created_at": {"$gte": start}}, {"created_at": {"$lt": end}}]}

    def make_query(vector_count: int = 1, **fields: Any) -> Body:
        vectors = make_vectors(vector_count, DIMENSION)
        return {"query_embeddings": vectors, "n_results": 10, **fields}

    def sample_membership() -> Body:
        values = [make_timestamp(random.randrange(row_count)) for _ in range(5000)]
        return {"created_at": {"$in": values}}

    filters: dict[str, Callable[[], Body]] = {
        "one user": lambda: {"user_id": sample_user()},
        "range 0.1%": lambda: sample_range(0.001),
        "range 50%": lambda: sample_range(0.5),
        "user and range": lambda: {
            "$and": [{"user_id": sample_user()}, sample_range(0.5)]
        },
        "not one user": lambda: {"user_id": {"$ne": sample_user()}},
        "not one kind": lambda: {"kind": {"$ne": "fact"}},
        "5,000 $in values": sample_membership,
        "100 $or terms": lambda: {
            "$or": [
                {"created_at": make_timestamp(key)}
                for key in random.sample(range(row_count), 100)
            ]
        },
    }
    text = {"$contains": "tao"}
    cases: list[Case] = [
        ("count", "count", lambda: None),
        ("get 1 ID", "get", lambda: {"ids": sample_ids(1)}),
        ("get 100 IDs", "get", lambda: {"ids": sample_ids(100)}),
        ("get first page of 100", "get", lambda: {"limit": 100}),
        (
            "get random page of 100",
            "get",
            lambda: {"limit": 100, "offset": random.randrange(row_count)},
        ),
        ("get 5,000 IDs", "get", lambda: {"ids": sample_ids(min(5000, row_count))}),
        ("get 30,000", "get", lambda: {"limit": 30_000}),
        ("get 50,000", "get", lambda: {"limit": 50_000}),
        (
            "get 10,000 embeddings",
            "get",
            lambda: {"limit": 10_000, "include": ["embeddings"]},
        ),
        ("query", "query", make_query),
        ("query 100 vectors", "query", lambda: make_query(100)),
        ("query 10,000 results", "query", lambda: make_query(n_results=10_000)),
        ("query 300 results", "query", lambda: make_query(n_results=300)),
        (
            "query one user and text",
            "query",
            lambda: make_query(where=filters["one user"](), where_document=text),
        ),
    ]
    for name, make_filter in filters.items():
        cases.append(
            (
                f"query {name}",
                "query",
                partial(lambda make: make_query(where=make()), make_filter),
            )
        )
        cases.append(
            (
                f"get 100 of {name}",
                "get",
                partial(lambda make: {"limit": 100, "where": make()}, make_filter),
            )
        )
    return cases + [
        ("get 100 with text", "get", lambda: {"limit": 100, "where_document": text}),
        ("query with text", "query", lambda: make_query(where_document=text)),
        (
            "query with rare text",
            "query",
            lambda: make_query(where_document={"$contains": "taotao"}),
        ),
        (
            "query with regex",
            "query",
            lambda: make_query(where_document={"$regex": "t[aeo]+ s[a-f]{3}n"}),
        ),
        (
            "update 100 IDs",
            "update",
            lambda: {"ids": sample_ids(100), "metadatas": [{"seen": 1}] * 100},
        ),
        ("delete 100 IDs", "delete", lambda: {"ids": sample_ids(100)}),
        ("delete one user", "delete", lambda: {"where": filters["one user"]()}),
        ("delete range 0.01%", "delete", lambda: {"where": sample_range(0.0001)}),
    ]
