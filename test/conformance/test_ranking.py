"""The rank nodes $bm25 and $key."""

import math

import pytest
from extension_support import Collection, Database, Json, assert_error, build_metadatas

pytestmark = pytest.mark.reads_partitions

DOCUMENTS: Json = {
    "a": "green tea",
    "b": "tea tea and more tea",
    "c": "black coffee",
    "d": None,
    "e": "green bicycle",
}


def compute_bm25_scores(documents: Json, query: str) -> dict[str, float]:
    """Return the value of $bm25 for each matching document, in result order. Tokens are separated by spaces."""
    token_lists = {
        record_id: (document or "").split() for record_id, document in documents.items()
    }
    mean_length = sum(map(len, token_lists.values())) / len(documents)
    scores: dict[str, float] = {}
    for record_id, tokens in token_lists.items():
        for token in sorted(set(query.split()).intersection(tokens)):
            document_count = sum(
                token in other_tokens for other_tokens in token_lists.values()
            )
            idf = math.log1p(
                (len(documents) - document_count + 0.5) / (document_count + 0.5)
            )
            weight = (
                tokens.count(token)
                * 2.2
                / (
                    tokens.count(token)
                    + 1.2 * (0.25 + 0.75 * len(tokens) / mean_length)
                )
            )
            scores[record_id] = scores.get(record_id, 0) - idf * weight
    return dict(sorted(scores.items(), key=lambda entry: entry[1]))


def search_scores(
    collection: Collection, rank: Json, where: Json | None = None
) -> dict[str, float]:
    result = collection.call_route(
        "search",
        searches=[{"rank": rank, "filter": where, "select": {"keys": ["#score"]}}],
    )
    return dict(zip(result["ids"][0], result["scores"][0], strict=True))


def assert_scores(actual: dict[str, float], expected: dict[str, float]) -> None:
    assert list(actual) == list(expected)
    assert actual == pytest.approx(expected, rel=1e-5, abs=1e-5)


def test_bm25_matches_the_formula_over_distinct_tokens(database: Database) -> None:
    collection = database.create_collection()
    collection.write_documents("add", DOCUMENTS)
    for query in ("tea", "green", "green tea tea", "piano", ""):
        assert_scores(
            search_scores(collection, {"$bm25": {"query": query}}),
            compute_bm25_scores(DOCUMENTS, query),
        )


def test_bm25_tokens_are_lower_case_unicode_words(database: Database) -> None:
    collection = database.create_collection()
    collection.write_documents(
        "add",
        {"a": "The CAFÉ can't e-mail 3.14!", "b": "teas, can; 3 ...", "c": "緑茶"},
    )
    expected_ids = {"café": "a", "THE": "a", "can't": "a", "(mail)": "a", "3.14": "a"}
    expected_ids |= {
        "can": "b",
        "3": "b",
        "茶": "c",
        "tea": "",
        "cafe": "",
        "... !": "",
    }
    for query, ids in expected_ids.items():
        assert list(search_scores(collection, {"$bm25": {"query": query}})) == list(
            ids
        ), f"query {query!r}"


def test_bm25_statistics_follow_writes_and_ignore_the_filter(
    collection: Collection,
) -> None:
    collection.write_documents("upsert", DOCUMENTS)
    collection.wait_until_flushed()
    collection.write_documents("update", {"c": "iced green tea"})
    collection.call_route("delete", ids=["e"])
    documents = {record_id: DOCUMENTS[record_id] for record_id in "abcd"} | {
        "c": "iced green tea"
    }
    expected = compute_bm25_scores(documents, "green tea coffee")
    del expected["a"]
    assert_scores(
        search_scores(
            collection, {"$bm25": {"query": "green tea coffee"}}, {"user": "bob"}
        ),
        expected,
    )


def test_bm25_selects_candidates_like_knn(database: Database) -> None:
    collection = database.create_collection()
    collection.write_documents(
        "add", DOCUMENTS | {f"id-{index}": "piano" for index in range(20)}
    )
    assert list(search_scores(collection, {"$bm25": {"query": "piano"}})) == [
        f"id-{index}" for index in range(16)
    ]
    knn = {
        "$knn": {"query": [3], "limit": 3}
    }  # Selects d, c and e with distances 0, 1 and 1.
    bm25 = {
        "query": "green",
        "return_rank": True,
    }  # Selects a and e with ranks 0 and 1.
    assert_scores(search_scores(collection, {"$sum": [knn, {"$bm25": bm25}]}), {"e": 2})
    rank = {"$sum": [knn, {"$bm25": bm25 | {"default": 10}}]}
    assert_scores(search_scores(collection, rank), {"e": 2, "d": 10, "c": 11})
    assert_scores(search_scores(collection, {"$bm25": bm25 | {"limit": 1}}), {"a": 0})


def test_key_reads_numbers_and_selects_no_candidates(database: Database) -> None:
    collection = database.create_collection(
        build_metadatas(a=2, b="1", c=-0.5, d=True, e=None, f=[1], g=-9)
    )
    knn, key = (
        {"$knn": {"query": [1], "limit": 6}},
        {"$key": {"key": "value"}},
    )  # Each distance is 1.
    expected = {"c": 0.5, **dict.fromkeys("bdef", 1), "a": 3}
    assert_scores(search_scores(collection, {"$sum": [knn, key]}), expected)
    rank = {"$mul": [knn, {"$exp": {"$key": {"key": "value", "default": 3}}}]}
    expected = {
        "c": math.exp(-0.5),
        "a": math.exp(2),
        **dict.fromkeys("bdef", math.exp(3)),
    }
    assert_scores(search_scores(collection, rank), expected)
    assert_error(collection.send_request("search", searches=[{"rank": key}]), 400)


@pytest.mark.parametrize(
    ("old_age_seconds", "new_age_seconds"), [(50, 0), (6 * 86400, 5 * 86400)]
)
def test_recency_rank_orders_times_that_float32_cannot_distinguish(
    database: Database, old_age_seconds: int, new_age_seconds: int
) -> None:
    now = 1_800_000_060
    collection = database.create_collection(
        build_metadatas(old=now - old_age_seconds, new=now - new_age_seconds)
    )
    negated_age = {"$sub": {"left": {"$key": {"key": "value"}}, "right": {"$val": now}}}
    decay = {"$exp": {"$div": {"left": negated_age, "right": {"$val": 3600}}}}
    rank = {"$mul": [{"$val": -1}, {"$knn": {"query": [1]}}, decay]}
    expected = {
        "new": -math.exp(-new_age_seconds / 3600),
        "old": -math.exp(-old_age_seconds / 3600),
    }
    assert_scores(search_scores(collection, rank), expected)


@pytest.mark.waits_for_flush
def test_query_returns_equal_distances_in_insertion_order(database: Database) -> None:
    ids = [f"id-{index * 37 % 100}" for index in range(100)]
    collection = database.create_collection(dict.fromkeys(ids[:60]))
    collection.wait_until_flushed()
    collection.call_route("delete", ids=ids[:1])
    collection.write_metadatas(
        "upsert", {key: {"pinned": True} for key in ids[60:] + ids[:5]}
    )
    for result_count in (3, 70, 100):
        result = collection.call_route(
            "query", query_embeddings=[[1]], n_results=result_count
        )
        assert result["ids"] == [(ids[1:] + ids[:1])[:result_count]]
