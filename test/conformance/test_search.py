"""Chroma's Search API, sparse vectors and schemas, through the official client."""

import contextlib
import json
import time
import zlib
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from typing import Any

import httpx
import numpy as np
import pytest
from chromadb import (
    FtsIndexConfig,
    IntInvertedIndexConfig,
    K,
    Knn,
    Rrf,
    Schema,
    Search,
    SparseVector,
    SparseVectorIndexConfig,
    StringInvertedIndexConfig,
    VectorIndexConfig,
)
from chromadb.api.types import Documents, ReadLevel, Space, SparseEmbeddingFunction
from chromadb.errors import InvalidArgumentError, NotFoundError
from chromadb.execution.expression.operator import GroupBy, MaxK, MinK, Val
from chromadb.utils.embedding_functions import register_sparse_embedding_function
from extension_support import (
    FLUSH_TIMEOUT_SECONDS,
    WRITE_BATCH_SIZE,
    Json,
    assert_error,
    generate_name,
)
from search_model import COLUMNS, SPECIAL_KEYS, ReferenceModel

pytestmark = pytest.mark.reads_partitions

DIMENSION = 8
TERM_COUNT = 40
WORDS = ["tea", "coffee", "bicycle", "train", "garden", "piano"]


def normalize_metadatas(
    metadatas: list[Json | None] | None,
) -> list[Json | None] | None:
    """Return metadatas with sparse vectors in JSON form and their values rounded to float32."""

    def normalize_value(value: Any) -> Any:
        value = value.to_dict() if isinstance(value, SparseVector) else value
        if not isinstance(value, dict):
            return type(value), value
        return {
            **value,
            "values": np.array(value["values"], np.float32).tolist(),
            "tokens": value.get("tokens"),
        }

    return metadatas and [
        metadata and {key: normalize_value(value) for key, value in metadata.items()}
        for metadata in metadatas
    ]


def assert_response(model: ReferenceModel, searches: list[Json], response: Any) -> None:
    """Assert that response has the result of model for each of searches."""
    for column in ("ids", "scores", "select", *COLUMNS):
        assert len(response[column]) == len(searches), f"length of {column}"
    for index, search in enumerate(searches):
        expected = model.run_search(search)
        message = f"searches[{index}] = {search}"
        for column in ("ids", "documents", "embeddings", "select"):
            assert response[column][index] == expected[column], f"{column} of {message}"
        scores = expected["scores"] and [
            None if score is None else pytest.approx(score, rel=1e-5, abs=1e-5)
            for score in expected["scores"]
        ]
        assert response["scores"][index] == scores, f"scores of {message}"
        assert normalize_metadatas(response["metadatas"][index]) == normalize_metadatas(
            expected["metadatas"]
        ), message


@dataclass
class CheckedCollection:
    """A collection on the server, and a model that receives the same writes."""

    collection: Any
    model: ReferenceModel
    http_client: httpx.Client
    created_names: list[str]

    def post_json(self, operation: str, body: Json) -> httpx.Response:
        database_path = (
            f"/tenants/{self.collection.tenant}/databases/{self.collection.database}"
        )
        return self.http_client.post(
            f"{database_path}/collections/{self.collection.id}/{operation}", json=body
        )

    def write_records(self, operation: str, **columns: Any) -> None:
        for start in range(0, len(columns["ids"]), WRITE_BATCH_SIZE):
            batch = {
                name: column[start : start + WRITE_BATCH_SIZE]
                for name, column in columns.items()
            }
            getattr(self.collection, operation)(**batch)
        self.model.apply_write(operation, **columns)

    def create_fork(self) -> "CheckedCollection":
        name = generate_name()
        self.created_names.append(name)
        return replace(
            self, collection=self.collection.fork(name), model=self.model.copy_state()
        )

    def wait_until_flushed(self) -> None:
        deadline = time.monotonic() + FLUSH_TIMEOUT_SECONDS
        while (backlog := self.collection.get_indexing_status().num_unindexed_ops) > 0:
            assert time.monotonic() < deadline, (
                f"num_unindexed_ops is {backlog} after {FLUSH_TIMEOUT_SECONDS} s"
            )
            time.sleep(0.1)

    def check_search(self, *searches: Search, **arguments: Any) -> list[str]:
        """Send searches in one request, compare with the model, and return the ids of the first."""
        response = self.collection.search(list(searches), **arguments)
        assert_response(self.model, [search.to_dict() for search in searches], response)
        return list(response["ids"][0])

    def check_records(self) -> None:
        """Compare every record with the model, through get and count."""
        expected = self.model.run_search(Search().select_all().to_dict())
        result = self.collection.get(include=COLUMNS)
        assert (result["ids"], result["documents"]) == (
            expected["ids"],
            expected["documents"],
        )
        assert [embedding.tolist() for embedding in result["embeddings"]] == expected[
            "embeddings"
        ]
        metadatas = [metadata or None for metadata in result["metadatas"]]
        assert normalize_metadatas(metadatas) == normalize_metadatas(
            expected["metadatas"]
        )
        assert self.collection.count() == len(expected["ids"])


CollectionFactory = Callable[..., CheckedCollection]


# Test data


def generate_vector(
    generator: np.random.Generator, dimension: int = DIMENSION
) -> list[float]:
    """Return multiples of 1/64, whose l2 and ip distances are exact in float32 in any summation order."""
    return [value / 64 for value in generator.integers(-128, 129, dimension).tolist()]


def generate_terms(generator: np.random.Generator, term_count: int) -> SparseVector:
    """Return at most term_count indices below TERM_COUNT; low indices are the most frequent."""
    indices = sorted(
        {int(TERM_COUNT * value**2) for value in generator.random(term_count)}
    )
    return SparseVector(
        indices, generator.uniform(0.1, 2, len(indices)).astype(np.float32).tolist()
    )


def generate_records(indices: Iterable[int], seed: int) -> Json:
    """Return write columns for the ids id-{index}. Each key but "index" is absent from a fifth of the records."""
    generator = np.random.default_rng(seed)
    columns: Json = {"ids": [], "embeddings": [], "documents": [], "metadatas": []}
    for index in indices:
        words = generator.choice(WORDS, 3).tolist()
        values = {
            "topic": words[0],
            "tags": words[1:],
            "level": int(generator.integers(4)),
            "rating": int(generator.integers(40)) / 8,
            "terms": generate_terms(generator, 5),
        }
        columns["ids"].append(f"id-{index}")
        columns["embeddings"].append(generate_vector(generator))
        columns["documents"].append(" ".join(words))
        columns["metadatas"].append(
            {"index": index}
            | {key: values[key] for key in values if generator.random() < 0.8}
        )
    return columns


def build_dense_knn(seed: int, **arguments: Any) -> Knn:
    return Knn(query=generate_vector(np.random.default_rng(seed)), **arguments)


def build_sparse_knn(seed: int, **arguments: Any) -> Knn:
    return Knn(
        query=generate_terms(np.random.default_rng(seed), 4), key="terms", **arguments
    )


def build_search(rank: Any) -> Search:
    return Search().rank(rank).select(K.SCORE)


@pytest.fixture
def create_collection(
    client: Any, http_client: httpx.Client
) -> Iterator[CollectionFactory]:
    """Factory for collections of row_count generated records, which are deleted after the test.

    If bm25 is True or False, the key "terms" has a sparse index with that setting.
    If it is None, the records have no sparse vectors.
    """
    created_names: list[str] = []

    def create_checked_collection(
        row_count: int = 0,
        bm25: bool | None = None,
        space: Space = "l2",
        **arguments: Any,
    ) -> CheckedCollection:
        if bm25 is not None:
            arguments["schema"] = Schema().create_index(VectorIndexConfig(space=space))
            arguments["schema"].create_index(
                SparseVectorIndexConfig(bm25=bm25), key="terms"
            )
        elif space != "l2":
            arguments["configuration"] = {"hnsw": {"space": space}}
        created_names.append(generate_name())
        collection = client.create_collection(
            created_names[-1], embedding_function=None, **arguments
        )
        model = ReferenceModel(space, ("terms",) if bm25 else ())
        checked = CheckedCollection(collection, model, http_client, created_names)
        # The permutation makes insertion order differ from both id order and "index" order.
        columns = generate_records(
            np.random.default_rng(0).permutation(row_count).tolist(), seed=0
        )
        if bm25 is None:
            for metadata in columns["metadatas"]:
                metadata.pop("terms", None)
        checked.write_records("add", **columns)
        return checked

    yield create_checked_collection
    for name in created_names:
        with contextlib.suppress(NotFoundError):
            client.delete_collection(name)


@pytest.fixture
def dense(create_collection: CollectionFactory) -> CheckedCollection:
    return create_collection(120)


@pytest.fixture
def hybrid(create_collection: CollectionFactory) -> CheckedCollection:
    return create_collection(120, bm25=True)


# Search without a rank


def test_unranked_search_pages_in_insertion_order(dense: CheckedCollection) -> None:
    assert dense.check_search(Search()) == dense.collection.get(include=[])["ids"]
    for limit, offset in [(7, 0), (7, 7), (50, 100), (5, 120)]:
        dense.check_search(Search().limit(limit, offset).select(K.SCORE))


def test_search_of_empty_collection_returns_empty_columns(
    create_collection: CollectionFactory,
) -> None:
    assert (
        create_collection().check_search(
            Search().select_all(), build_search(build_dense_knn(1))
        )
        == []
    )


@pytest.mark.parametrize(
    "where",
    [
        K("topic") == "tea",
        K("topic") != "tea",
        (K("rating") >= 2) & K("level").not_in([0, 3]),
        K("tags").contains("piano") | (K("index") < 5),
        K.DOCUMENT.contains("tea")
        & K.DOCUMENT.not_regex("^(tea|train)")
        & (K("level") > 0),
    ],
)
def test_filter_selects_metadata_and_documents(
    dense: CheckedCollection, where: Any
) -> None:
    assert dense.check_search(Search().where(where))


def test_filter_selects_ids(dense: CheckedCollection) -> None:
    ids = ["id-7", "missing", "id-3", "id-7"]
    assert len(dense.check_search(Search().where(K.ID.is_in(ids)))) == 2
    for where in (
        K.ID == "id-5",
        K.ID != "id-5",
        K.ID.not_in(ids),
        K.ID.is_in(ids) | (K("level") == 1),
    ):
        dense.check_search(
            Search().where(where), build_search(build_dense_knn(1)).where(where)
        )


# Rank expressions


@pytest.mark.parametrize("space", ["l2", "cosine", "ip"])
def test_dense_score_is_the_distance(
    create_collection: CollectionFactory, space: str
) -> None:
    checked, knn = create_collection(120, space=space), build_dense_knn(1, limit=10)
    ids = checked.check_search(build_search(knn))
    assert (
        ids
        == checked.collection.query(query_embeddings=[knn.query], n_results=10)["ids"][
            0
        ]
    )


def test_knn_limit_bounds_the_pages(dense: CheckedCollection) -> None:
    search = build_search(build_dense_knn(1, limit=25))
    assert [
        len(dense.check_search(search.limit(10, offset))) for offset in (0, 10, 20, 30)
    ] == [10, 10, 5, 0]
    assert len(dense.check_search(build_search(build_dense_knn(1, limit=1000)))) == 120


def test_filter_applies_before_knn_limit(dense: CheckedCollection) -> None:
    assert (
        len(
            dense.check_search(
                build_search(build_dense_knn(2, limit=8)).where(K("topic") == "tea")
            )
        )
        == 8
    )


def test_equal_scores_are_in_insertion_order(
    create_collection: CollectionFactory,
) -> None:
    checked = create_collection()
    checked.write_records("add", ids=list("dbeac"), embeddings=[[1.0, 0.0]] * 5)
    checked.write_records("upsert", ids=["d"], embeddings=[[0.0, 1.0]])
    assert checked.check_search(build_search(Knn(query=[0.0, 0.0], limit=3))) == list(
        "dbe"
    )
    assert checked.check_search(build_search(Knn(query=[1.0, 0.0]) * 0)) == list(
        "dbeac"
    )


RANK_EXPRESSIONS = {
    "sum": lambda first, second: first + second + 1.5,
    "sub": lambda first, second: first - second,
    "mul": lambda first, second: first * second * 0.5,
    "div": lambda first, second: first / second,
    "abs": lambda first, second: abs(first - second),
    "exp": lambda first, second: (-first / 8).exp(),
    "log": lambda first, second: (first + 1).log(),
    "max": lambda first, second: first.max(second).max(12),
    "min": lambda first, second: first.min(second).min(12),
}


@pytest.mark.parametrize("name", RANK_EXPRESSIONS)
def test_rank_operator_combines_scores(dense: CheckedCollection, name: str) -> None:
    rank = RANK_EXPRESSIONS[name](
        build_dense_knn(1, limit=70), build_dense_knn(2, limit=70)
    )
    assert dense.check_search(build_search(rank))


def test_return_rank_counts_filtered_records_from_zero(
    dense: CheckedCollection,
) -> None:
    search = build_search(build_dense_knn(1, limit=4, return_rank=True)).where(
        K("level") == 2
    )
    dense.check_search(search)
    assert dense.collection.search(search)["scores"] == [[0, 1, 2, 3]]


@pytest.mark.parametrize(
    "first_default, second_default, expected_ids",
    [(None, None, "b"), (50, None, "bc"), (None, 0, "ab"), (50, 70, "bca")],
)
def test_defaults_determine_the_candidates(
    create_collection: CollectionFactory,
    first_default: int | None,
    second_default: int | None,
    expected_ids: str,
) -> None:
    checked = create_collection()
    checked.write_records(
        "add", ids=list("abcd"), embeddings=[[0.0], [1.0], [2.0], [9.0]]
    )
    rank = Knn(query=[0.0], limit=2, default=first_default) + Knn(
        query=[2.0], limit=2, default=second_default
    )
    assert checked.check_search(build_search(rank)) == list(expected_ids)


def test_rank_without_knn_is_rejected(dense: CheckedCollection) -> None:
    with pytest.raises(InvalidArgumentError, match="selects no record"):
        dense.collection.search(build_search(Val(1) + Val(2)))


def test_non_finite_scores_are_ordered_and_null(
    create_collection: CollectionFactory,
) -> None:
    checked = create_collection()
    checked.write_records(
        "add", ids=list("abcd"), embeddings=[[0.0], [1.0], [2.0], [3.0]]
    )
    logarithm = (Knn(query=[0.0]) - 1).log()  # NaN, -infinity, ln 3, ln 8
    assert checked.check_search(build_search(logarithm)) == list("bcda")
    assert checked.check_search(build_search(-logarithm)) == list("dcba")
    assert checked.check_search(build_search(logarithm.max(2))) == list("abcd")


def test_rrf_fuses_dense_rankings(dense: CheckedCollection) -> None:
    ranks: list[Any] = [
        build_dense_knn(seed, limit=30, default=1000, return_rank=True)
        for seed in (1, 2, 3)
    ]
    assert len(dense.check_search(build_search(Rrf(ranks[:2])).limit(20))) == 20
    dense.check_search(
        build_search(Rrf(ranks, k=10, weights=[3, 2, 0.5], normalize=True))
    )


# Selection and the request


def test_select_returns_only_the_named_columns(dense: CheckedCollection) -> None:
    dense.write_records("add", ids=["embedding-only"], embeddings=[[0.0] * DIMENSION])
    search = Search().rank(Knn(query=[0.0] * DIMENSION, limit=5))
    assert dense.check_search(search.select_all())[0] == "embedding-only"
    for key in SPECIAL_KEYS:
        dense.check_search(search.select(key))


def test_select_projects_metadata_keys(dense: CheckedCollection) -> None:
    for keys in (
        ["topic"],
        ["tags", "rating", K.SCORE],
        ["absent"],
        ["topic", K.METADATA],
        [K.ID],
    ):
        dense.check_search(Search().limit(30).select(*keys))


def test_searches_of_one_request_are_independent(dense: CheckedCollection) -> None:
    dense.check_search(
        build_search(build_dense_knn(1)).where(K("level") == 1),
        Search().where(K("topic") == "absent").select_all(),
        Search().limit(3, 2).select(K.DOCUMENT, "index"),
        Search().rank(build_dense_knn(2, limit=5)),
    )


def test_every_read_level_returns_current_data(dense: CheckedCollection) -> None:
    search = build_search(build_dense_knn(1))
    for read_level in ReadLevel:
        dense.write_records("delete", ids=dense.check_search(search)[:1])
        dense.check_search(search, read_level=read_level)


def test_absent_request_fields_have_defaults(dense: CheckedCollection) -> None:
    """The JavaScript client omits filter, rank, group_by and read_level; the Rust client sends filter {}."""
    rank = {"$knn": {"query": build_dense_knn(1).query}}
    searches: list[Json] = [
        {},
        {"filter": {}, "rank": rank},
        {"limit": {"limit": 0}},
        {"limit": {"offset": 117}},
    ]
    for request_searches in (searches, []):
        response = dense.post_json("search", {"searches": request_searches})
        assert_response(
            dense.model, request_searches, response.raise_for_status().json()
        )


VALID_KNN = {"$knn": {"query": [0.5] * DIMENSION}}
MIN_SCORE = {"$min_k": {"keys": ["#score"], "k": 1}}
INVALID_SEARCHES = {
    "unknown operator": {"rank": {"$sqrt": VALID_KNN}},
    "two operators": {"rank": {**VALID_KNN, "$val": 1}},
    "missing operand": {"rank": {"$div": {"left": VALID_KNN}}},
    "empty operand list": {"rank": {"$sum": []}},
    "text query": {"rank": {"$knn": {"query": "tea"}}},
    "wrong dimension": {"rank": {"$knn": {"query": [1, 2]}}},
    "dense query on metadata key": {
        "rank": {"$knn": {"query": [0.5] * DIMENSION, "key": "topic"}}
    },
    "sparse query without index": {
        "rank": {"$knn": {"query": {"indices": [1], "values": [1]}, "key": "topic"}}
    },
    "negative offset": {"limit": {"offset": -1}},
    "unknown filter operator": {"filter": {"level": {"$near": 1}}},
    "group_by without rank": {"group_by": {"keys": ["topic"], "aggregate": MIN_SCORE}},
    "group_by without aggregate": {"rank": VALID_KNN, "group_by": {"keys": ["topic"]}},
    "group_by score": {
        "rank": VALID_KNN,
        "group_by": {"keys": ["#score"], "aggregate": MIN_SCORE},
    },
    "k of zero": {
        "rank": VALID_KNN,
        "group_by": {
            "keys": ["topic"],
            "aggregate": {"$max_k": {"keys": ["level"], "k": 0}},
        },
    },
}


@pytest.mark.parametrize("name", INVALID_SEARCHES)
def test_invalid_search_fails_the_request(
    create_collection: CollectionFactory, name: str
) -> None:
    assert_error(
        create_collection(3).post_json(
            "search", {"searches": [{}, INVALID_SEARCHES[name]]}
        ),
        400,
        422,
    )


# Grouping


def test_min_k_keeps_the_lowest_scores_of_each_group(dense: CheckedCollection) -> None:
    search = build_search(build_dense_knn(1, limit=120)).group_by(
        GroupBy(K("topic"), MinK(K.SCORE, k=2))
    )
    # The records without a topic form one more group.
    assert len(dense.check_search(search)) == 2 * (len(WORDS) + 1)


def test_aggregates_compare_metadata_keys_in_order(dense: CheckedCollection) -> None:
    """A missing value is lower than every other value."""
    search = build_search(build_dense_knn(1, limit=100))
    for aggregate in (
        MaxK([K("level"), K("rating")], k=3),
        MinK([K("rating"), K.SCORE], k=4),
    ):
        dense.check_search(search.group_by(GroupBy(K("topic"), aggregate)))


def test_limit_applies_after_grouping_by_several_keys(dense: CheckedCollection) -> None:
    group_by = GroupBy([K("topic"), K("level")], MinK(K.SCORE, k=1))
    assert (
        len(
            dense.check_search(
                build_search(build_dense_knn(2, limit=80))
                .group_by(group_by)
                .limit(12, 10)
            )
        )
        == 12
    )


# Sparse vectors


def test_sparse_vector_is_returned_without_an_index(
    create_collection: CollectionFactory,
) -> None:
    checked = create_collection()
    vectors = [
        SparseVector([0, 2**32 - 1], [0.1, -2], ["tea", "thé"]),
        SparseVector([7], [1]),
        SparseVector([], []),
    ]
    metadatas: list[Any] = [{"terms": vector, "level": 1} for vector in vectors]
    checked.write_records(
        "add", ids=list("abc"), embeddings=[[0.0], [1.0], [2.0]], metadatas=metadatas
    )
    checked.check_records()
    checked.check_search(
        Search().select("terms"),
        Search().where(K("terms") == 7),
        Search().where(K("terms") != 7),
    )
    result = checked.collection.query(query_embeddings=[[0.0]])
    # Without normalization, the comparison requires 0.1 to be printed as the shortest decimal.
    assert result["metadatas"] == [metadatas]


@pytest.mark.parametrize(
    "vector",
    [
        {"indices": [2, 1], "values": [1, 1]},
        {"indices": [1, 1], "values": [1, 1]},
        {"indices": [1, 2], "values": [1]},
        {"indices": [1], "values": [1], "tokens": []},
        {"indices": [-1], "values": [1]},
        {"indices": [2**32], "values": [1]},
        {"indices": [1], "values": [1e39]},
        {"#type": "matrix", "indices": [1], "values": [1]},
    ],
    ids=json.dumps,
)
def test_invalid_sparse_vector_is_rejected(
    create_collection: CollectionFactory, vector: Json
) -> None:
    checked = create_collection(3, bm25=False)
    body = {
        "ids": ["a", "b"],
        "embeddings": [[0] * DIMENSION] * 2,
        "metadatas": [None, {"terms": vector}],
    }
    assert_error(checked.post_json("upsert", body), 400, 422)
    checked.check_records()
    search = {"rank": {"$knn": {"query": vector, "key": "terms"}}}
    assert_error(checked.post_json("search", {"searches": [search]}), 400, 422)


def test_sparse_score_is_one_minus_dot_product(
    create_collection: CollectionFactory,
) -> None:
    checked = create_collection(120, bm25=False)
    assert len(checked.check_search(build_search(build_sparse_knn(1, limit=10)))) == 10
    # The JavaScript client omits #type in a query.
    query = {"indices": [0, 3], "values": [1, 0.5]}
    searches = [
        {
            "rank": {"$knn": {"query": query, "key": "terms"}},
            "select": {"keys": ["#score"]},
        }
    ]
    assert_response(
        checked.model,
        searches,
        checked.post_json("search", {"searches": searches}).json(),
    )


def test_sparse_knn_returns_only_records_that_share_an_index(
    hybrid: CheckedCollection,
) -> None:
    searches = [
        build_search(
            Knn(
                query=SparseVector(indices, [1.0] * len(indices)),
                key="terms",
                limit=120,
            )
        )
        for indices in ([30], [TERM_COUNT], [])
    ]
    assert 0 < len(hybrid.check_search(*searches)) < 30


def test_bm25_scales_the_query_by_idf(create_collection: CollectionFactory) -> None:
    checked = create_collection(bm25=True)
    metadatas = [
        {"terms": SparseVector([1], [2])},
        {"terms": SparseVector([1, 2], [1, 1])},
        {"level": 1},
    ]
    checked.write_records(
        "add", ids=list("abc"), embeddings=[[0.0]] * 3, metadatas=metadatas
    )
    search = build_search(Knn(query=SparseVector([1, 2], [1, 3]), key="terms"))
    assert checked.check_search(search) == ["b", "a"]
    # Of 3 records, 2 have index 1 and 1 has index 2.
    first_idf, second_idf = np.log(1 + 1.5 / 2.5), np.log(1 + 2.5 / 1.5)
    expected_scores = [1 - first_idf - 3 * second_idf, 1 - 2 * first_idf]
    assert checked.collection.search(search)["scores"][0] == pytest.approx(
        expected_scores, abs=1e-5
    )


def test_idf_does_not_depend_on_the_filter(hybrid: CheckedCollection) -> None:
    assert (
        len(
            hybrid.check_search(
                build_search(build_sparse_knn(2, limit=5)).where(K("level") == 1)
            )
        )
        == 5
    )


def test_update_replaces_keeps_or_removes_a_sparse_vector(
    hybrid: CheckedCollection,
) -> None:
    search = build_search(build_sparse_knn(1, limit=30))
    ids = hybrid.check_search(search)[:3]
    metadatas = [
        {"terms": SparseVector([TERM_COUNT], [1])},
        {"level": 9},
        {"terms": None},
    ]
    hybrid.write_records("update", ids=ids, metadatas=metadatas)
    assert set(ids).intersection(hybrid.check_search(search)) == {ids[1]}


class WordHashEmbeddingFunction(SparseEmbeddingFunction[Documents]):
    """Maps each word to its CRC-32. The client's own BM25 function needs two optional packages."""

    def __init__(self, seed: int) -> None:
        self.seed = seed

    def __call__(self, input: Documents) -> list[SparseVector]:
        index_lists = [
            sorted({zlib.crc32(word.encode(), self.seed) for word in text.split()})
            for text in input
        ]
        return [
            SparseVector(indices, [10 / (9 + len(indices))] * len(indices))
            for indices in index_lists
        ]

    @staticmethod
    def name() -> str:
        return "conformance_word_hash"

    @staticmethod
    def build_from_config(config: Json) -> "WordHashEmbeddingFunction":
        return WordHashEmbeddingFunction(config["seed"])

    def get_config(self) -> Json:
        return {"seed": self.seed}


def test_client_embeds_text_with_the_stored_function(
    create_collection: CollectionFactory, client: Any
) -> None:
    register_sparse_embedding_function(WordHashEmbeddingFunction)  # type: ignore[no-untyped-call]
    embed_texts = WordHashEmbeddingFunction(seed=7)
    config = SparseVectorIndexConfig(
        embedding_function=embed_texts, source_key="#document", bm25=True
    )
    checked = create_collection(schema=Schema().create_index(config, key="terms"))
    # The second handle has the embedding function only from the schema in the response.
    collection = client.get_collection(checked.collection.name, embedding_function=None)
    documents = [
        "drinks green tea every morning",
        "tea",
        "cycles to work",
        "paints the green fence",
        "the",
    ]
    columns: Json = {
        "ids": list("abcde"),
        "embeddings": [[0.0]] * 5,
        "documents": documents,
    }
    collection.add(**columns)
    checked.model.bm25_keys = ("terms",)
    checked.model.apply_write(
        "add",
        **columns,
        metadatas=[{"terms": vector} for vector in embed_texts(documents)],
    )
    response = collection.search(build_search(Knn(query="green tea", key="terms")))
    expected_search = build_search(
        Knn(query=embed_texts(["green tea"])[0], key="terms")
    )
    assert_response(checked.model, [expected_search.to_dict()], response)
    assert response["ids"] == [["a", "b", "d"]]


def test_hybrid_search_combines_segments_and_log_tail(
    hybrid: CheckedCollection,
) -> None:
    arguments = {"limit": 40, "default": 200, "return_rank": True}
    search = (
        Search()
        .rank(Rrf([build_dense_knn(1, **arguments), build_sparse_knn(1, **arguments)]))
        .select_all()
    )
    hybrid.check_search(search)
    hybrid.wait_until_flushed()
    hybrid.write_records("delete", ids=hybrid.check_search(search)[:5])
    hybrid.write_records("upsert", **generate_records(range(100, 140), seed=1))
    hybrid.check_search(search, build_search(build_sparse_knn(1)))


# Schema


def assert_filter_rejected(checked: CheckedCollection, **where: Json) -> None:
    for operation in ("get", "query", "delete"):
        vectors = (
            {"query_embeddings": [[0] * DIMENSION]} if operation == "query" else {}
        )
        response = checked.post_json(operation, {**where, **vectors})
        assert_error(response, 400)
        assert "schema disables" in response.text
    checked.check_records()


def test_disabled_index_rejects_filters_of_its_key_and_type(
    create_collection: CollectionFactory,
) -> None:
    checked = create_collection(
        20, schema=Schema().delete_index(IntInvertedIndexConfig(), key="level")
    )
    assert (
        checked.collection.schema.keys["level"].int_value.int_inverted_index.enabled
        is False
    )
    assert_filter_rejected(checked, where={"level": {"$ne": 1}})
    checked.collection.modify(configuration={"hnsw": {"ef_search": 50}})
    assert_filter_rejected(checked.create_fork(), where={"level": {"$in": [1]}})
    for where in ({"index": 3}, {"level": "text"}):
        assert checked.collection.get(where=where)["ids"] == checked.model.find_ids(
            where
        )


def test_key_overrides_a_disabled_default_index(
    create_collection: CollectionFactory,
) -> None:
    schema = (
        Schema()
        .delete_index(StringInvertedIndexConfig())
        .create_index(StringInvertedIndexConfig(), key="topic")
    )
    checked = create_collection(20, schema=schema)
    assert_filter_rejected(checked, where={"tags": {"$contains": "tea"}})
    assert checked.collection.get(where={"topic": "tea"})[
        "ids"
    ] == checked.model.find_ids({"topic": "tea"})


def test_disabled_full_text_index_rejects_document_filters(
    create_collection: CollectionFactory,
) -> None:
    checked = create_collection(
        20, schema=Schema().delete_index(FtsIndexConfig(), key="#document")
    )
    assert_filter_rejected(checked, where_document={"$contains": "tea"})
    with pytest.raises(InvalidArgumentError):
        checked.collection.search(Search().where(K.DOCUMENT.regex("tea")))


def build_sparse_index(**config: Any) -> Json:
    return {
        "sparse_vector": {"sparse_vector_index": {"enabled": True, "config": config}}
    }


ENABLED_INDEX = {"enabled": True, "config": {}}
INVALID_SCHEMAS = {
    "sparse index in defaults": {"defaults": build_sparse_index(), "keys": {}},
    "source_key without function": {
        "defaults": {},
        "keys": {"terms": build_sparse_index(source_key="#document")},
    },
    "reserved key": {
        "defaults": {},
        "keys": {"#terms": {"int": {"int_inverted_index": ENABLED_INDEX}}},
    },
    "full text on metadata": {
        "defaults": {},
        "keys": {"title": {"string": {"fts_index": ENABLED_INDEX}}},
    },
}


@pytest.mark.parametrize("name", INVALID_SCHEMAS)
def test_invalid_schema_is_rejected(
    client: Any, http_client: httpx.Client, name: str
) -> None:
    body = {"name": generate_name(), "schema": INVALID_SCHEMAS[name]}
    assert_error(
        http_client.post(
            f"/tenants/{client.tenant}/databases/{client.database}/collections",
            json=body,
        ),
        400,
    )


# Forks


def test_fork_copies_records_and_settings(
    create_collection: CollectionFactory, client: Any
) -> None:
    source = create_collection(
        60, bm25=True, space="cosine", metadata={"owner": "agent"}
    )
    fork = source.create_fork()
    assert (
        client.get_collection(fork.collection.name).id
        == fork.collection.id
        != source.collection.id
    )
    assert fork.collection.metadata == {"owner": "agent"}
    with pytest.raises(InvalidArgumentError):
        fork.collection.add(ids=["a"], embeddings=[[1.0]])
    fork.check_records()
    fork.check_search(
        build_search(build_dense_knn(1)), build_search(build_sparse_knn(1))
    )
