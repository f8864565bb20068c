"""The searches, pages and counts of time_search.py."""

import random
from collections.abc import Callable
from typing import Any

from search_data import (
    COMMON_WORDS,
    LEVEL_COUNT,
    START_TIME,
    Json,
    build_sparse_vector,
    build_vector,
    sample_user,
    sample_words,
)

DEEP_CURSOR_CASE = "get: by number, deep cursor"


def build_bm25(words: list[str], **fields: Any) -> Json:
    return {"$bm25": {"query": " ".join(words), **fields}}


def build_search(rank: Json, where: Json | None = None) -> Json:
    select = {"keys": ["#document", "#metadata", "#score"]}
    search = {"rank": rank, "filter": where, "limit": {"limit": 10}}
    return {"searches": [search | {"select": select}]}


def build_page(*keys: str, where: Json | None = None) -> Json:
    order = [{"key": key, "direction": "desc"} for key in keys]
    return {"where": where, "order_by": order, "limit": 20, "cursor": ""}


def build_cases(row_count: int, dimension: int) -> dict[str, Callable[[], Json]]:
    """Return the function that builds a body, by "route: description"."""

    def select_user() -> Json:
        return sample_user(row_count)

    def select_fifth() -> Json:
        return {"level": random.randrange(LEVEL_COUNT)}

    def select_four_fifths() -> Json:
        return {"level": {"$ne": random.randrange(LEVEL_COUNT)}}

    def select_oldest_half() -> Json:
        return {"time": {"$lt": START_TIME + row_count // 2 + random.randrange(100)}}

    def sample_code() -> str:
        return f"INV-{random.randrange(row_count):08d}"

    def search_text(words: list[str], where: Json | None = None) -> Json:
        return build_search(build_bm25(words), where)

    def build_knn(**fields: Any) -> Json:
        return {"$knn": {"query": build_vector(dimension), **fields}}

    def search_hybrid(where: Json | None = None, word_count: int = 6) -> Json:
        fields: Json = {"return_rank": True, "default": 1000, "limit": 50}
        nodes = [build_knn(**fields), build_bm25(sample_words(word_count), **fields)]
        divisors = [{"$sum": [{"$val": 60}, node]} for node in nodes]
        terms = [{"$div": {"left": {"$val": -1}, "right": value}} for value in divisors]
        return build_search({"$sum": terms}, where)

    return {
        "search: BM25, 3 words": lambda: search_text(sample_words(3)),
        "search: BM25, 12 words": lambda: search_text(sample_words(12)),
        "search: BM25, 100 words": lambda: search_text(sample_words(100)),
        "search: BM25, 4 common words": lambda: search_text(
            random.sample(COMMON_WORDS, 4)
        ),
        "search: BM25, a code": lambda: search_text([sample_code()]),
        "search: BM25, one user": lambda: search_text(sample_words(6), select_user()),
        "search: BM25, a fifth": lambda: search_text(sample_words(6), select_fifth()),
        "search: BM25, oldest half": lambda: search_text(
            sample_words(6), select_oldest_half()
        ),
        "search: sparse": lambda: build_search(
            build_knn(key="terms", query=build_sparse_vector(sample_words(6)))
        ),
        "search: dense": lambda: build_search(build_knn(limit=50)),
        "search: hybrid": search_hybrid,
        "search: hybrid, 30 words": lambda: search_hybrid(word_count=30),
        "search: hybrid, one user": lambda: search_hybrid(select_user()),
        "search: hybrid, a fifth": lambda: search_hybrid(select_fifth()),
        "get: by number": lambda: build_page("time"),
        DEEP_CURSOR_CASE: lambda: build_page("time"),
        "get: by number, one user": lambda: build_page("time", where=select_user()),
        "get: by number, a fifth": lambda: build_page("time", where=select_fifth()),
        "get: by number, oldest half": lambda: build_page(
            "time", where=select_oldest_half()
        ),
        "get: by 5 values": lambda: build_page("level"),
        "get: by 5 values and number": lambda: build_page("level", "time"),
        "get: by insertion": lambda: build_page("#inserted"),
        "get: by last write": lambda: build_page("#written"),
        "get: by string": lambda: build_page("date"),
        "get: by string, one user": lambda: build_page("date", where=select_user()),
        "get: $contains": lambda: {"where_document": {"$contains": sample_code()}},
        "count: one user": lambda: {"where": select_user()},
        "count: a fifth": lambda: {"where": select_fifth()},
        "count: four fifths": lambda: {"where": select_four_fifths()},
        "count: a fifth of a half": lambda: {
            "where": {"$and": [select_fifth(), select_oldest_half()]}
        },
        "count: string range": lambda: {"where": {"date": {"$lt": "2027-01-15T08:05"}}},
        "count: groups of one user": lambda: {
            "where": select_user(),
            "group_by": "level",
        },
        "count: groups of all": lambda: {"group_by": "level"},
    }
