"""The package in clients/python."""

import time
from dataclasses import asdict
from types import MappingProxyType
from typing import Any

import chromadb
import httpx
import logvec
import numpy
import pytest
from chromadb.api.types import SparseEmbeddingFunction
from chromadb.base_types import SparseVector
from chromadb.utils.embedding_functions import register_sparse_embedding_function

pytestmark = pytest.mark.differs_from_chroma

WORDS = ["tea", "coffee"]


def open_collection(
    client: Any, lost_response_count: int, timeout_seconds: float
) -> logvec.Collection:
    """Return a collection whose first patches are applied, but lose their responses."""
    collection = client.create_collection("notes", embedding_function=None)
    collection.add(ids=["a"], embeddings=[[0.0]])
    losses = iter(range(lost_response_count))

    def drop_response(response: httpx.Response) -> None:
        if (
            response.request.url.path.endswith("/patch")
            and response.is_success
            and next(losses, None) is not None
        ):
            raise httpx.ReadError("the response is lost")

    client._server._session.event_hooks["response"].append(drop_response)
    return logvec.Collection(collection, timeout_seconds)


def test_write_with_lost_responses_is_applied_once(client: Any) -> None:
    notes = open_collection(client, lost_response_count=3, timeout_seconds=60)
    notes._transport.issue_time = (
        "1" * 32
    )  # It is unknown to the server, like an expired one.
    assert notes.patch_records(ids=["a"], increment={"hits": 1}) == 1
    [record] = notes.get_records()
    assert record.metadata == {"hits": 1}
    with pytest.raises(logvec.ConflictError):
        notes.delete_records(ids=["a"], if_versions=[record.version - 1])
    with pytest.raises(logvec.RequestError, match="dimension"):
        notes.add_records(ids=["b"], embeddings=[[1, 2]])


def test_write_after_an_idle_period_repeats_a_lost_request(client: Any) -> None:
    notes = open_collection(client, lost_response_count=0, timeout_seconds=60)
    notes._transport.issue_time = "1" * 32
    notes._transport.issue_receive_time = time.monotonic() - 600
    fail_first_patch(client, httpx.ReadError("the connection is lost"))
    assert notes.patch_records(ids=["a"], increment={"hits": 1}) == 1
    assert notes.get_records()[0].metadata == {"hits": 1}


def test_refused_connection_leaves_an_expired_issue_time_renewable(client: Any) -> None:
    notes = open_collection(client, lost_response_count=0, timeout_seconds=60)
    notes._transport.issue_time = "1" * 32
    fail_first_patch(client, httpx.ConnectError("the connection is refused"))
    assert notes.patch_records(ids=["a"], increment={"hits": 1}) == 1


def test_expired_issue_time_after_a_lost_request_is_an_unknown_outcome(
    client: Any,
) -> None:
    notes = open_collection(client, lost_response_count=0, timeout_seconds=60)
    notes._transport.issue_time = "1" * 32
    fail_first_patch(client, httpx.ReadError("the connection is lost"))
    with pytest.raises(logvec.UnknownOutcomeError, match="412"):
        notes.patch_records(ids=["a"], increment={"hits": 1})


def fail_first_patch(client: Any, error: httpx.TransportError) -> None:
    errors = [error]

    def raise_error(request: httpx.Request) -> None:
        if request.url.path.endswith("/patch") and errors:
            raise errors.pop()

    client._server._session.event_hooks["request"].append(raise_error)


def test_timeout_after_a_lost_response_is_an_unknown_outcome(client: Any) -> None:
    notes = open_collection(client, lost_response_count=1, timeout_seconds=0)
    with pytest.raises(logvec.UnknownOutcomeError):
        notes.patch_records(ids=["a"], increment={"hits": 1})


def replace_response(client: Any, route: str, status: int, body: str) -> None:
    """Replace the first successful response of route, whose request the server has executed."""
    replacements = iter([httpx.Response(status, text=body)])
    session = client._server._session
    send = session.send

    def send_and_replace(request: httpx.Request, **options: Any) -> httpx.Response:
        response = send(request, **options)
        if request.url.path.endswith(route) and response.is_success:
            return next(replacements, response)
        return response

    session.send = send_and_replace


@pytest.mark.parametrize(
    ("status", "body"),
    [
        (500, '{"error": "InternalError", "message": "a bug"}'),
        (520, "a proxy's error"),
        (400, '{"error": "Bad Request", "message": "a proxy has lost the node"}'),
        (400, "<html>Bad request</html>"),
        (302, ""),
        (200, "<html>Sign in</html>"),
    ],
)
def test_response_without_evidence_is_an_unknown_outcome(
    client: Any, status: int, body: str
) -> None:
    notes, other = (create_collection(client, name) for name in ("notes", "other"))
    replace_response(client, "/add", status, body)
    replace_response(client, "/swap_collections", status, body)
    with pytest.raises(logvec.UnknownOutcomeError):
        notes.add_records(ids=["a"], embeddings=[[1.0]])
    with pytest.raises(logvec.UnknownOutcomeError):
        notes.swap_names(other)
    assert client.get_collection("other").count() == 1


class WordCounts(chromadb.EmbeddingFunction[chromadb.Documents]):
    def __init__(self) -> None:
        pass

    def __call__(self, input: chromadb.Documents) -> Any:
        return [[float(text.count(word)) for word in WORDS] for text in input]


@register_sparse_embedding_function
class WordIndexes(SparseEmbeddingFunction[chromadb.Documents]):
    def __init__(self, first_index: int = 0) -> None:
        self.first_index = first_index

    def __call__(self, input: chromadb.Documents) -> list[SparseVector]:
        return [
            SparseVector([self.first_index + WORDS.index(text)], [1.0])
            for text in input
        ]

    @staticmethod
    def name() -> str:
        return "word_indexes"

    def get_config(self) -> dict[str, Any]:
        return {"first_index": self.first_index}

    @staticmethod
    def build_from_config(config: dict[str, Any]) -> "WordIndexes":
        return WordIndexes(**config)


def create_collection(client: Any, name: str, **options: Any) -> logvec.Collection:
    return logvec.Collection(
        client.create_collection(name, **{"embedding_function": None, **options})
    )


def create_sparse_schema(source_key: str, first_index: int = 0) -> chromadb.Schema:
    index = chromadb.SparseVectorIndexConfig(
        source_key=source_key, embedding_function=WordIndexes(first_index)
    )
    return chromadb.Schema().create_index(index, key="terms")


def read_fields(notes: logvec.Collection) -> dict[str, tuple[Any, ...]]:
    return {
        record.id: (record.embedding, record.document, record.uri, record.metadata)
        for record in notes.get_changes(include_embeddings=True).records
    }


def read_sparse_indexes(notes: logvec.Collection) -> list[list[int]]:
    return [record.metadata["terms"]["indices"] for record in notes.get_records()]


def test_transaction_commits_the_values_of_each_call(client: Any) -> None:
    notes = create_collection(client, "notes")
    notes.add_records(ids=["deleted", "kept"], embeddings=[[5.0], [6.0]])

    def write_records(transaction: logvec.Transaction) -> None:
        ids, embeddings, tags = ["deleted"], numpy.zeros((1, 1), "float32"), ["old"]
        transaction.delete_records(ids)
        for index, record_id in enumerate(["a", "b"]):
            ids[0], embeddings[0], tags[0] = record_id, index, record_id
            transaction.upsert_records(
                ids=ids, embeddings=embeddings, metadatas=[{"tags": tags}]
            )

    notes.run_transaction(write_records)
    assert read_fields(notes) == {
        "kept": ([6], None, None, {}),
        "a": ([0], None, None, {"tags": ["a"]}),
        "b": ([1], None, None, {"tags": ["b"]}),
    }


def test_new_document_gets_a_new_embedding(client: Any) -> None:
    notes = create_collection(client, "notes", embedding_function=WordCounts())
    notes.add_records(ids=["a"], documents=["tea"], uris=["file:a"])
    notes.update_records(ids=["a"], documents=["coffee"], embeddings=None)
    assert read_fields(notes) == {"a": ([0, 1], "coffee", "file:a", {})}


def test_new_source_text_gets_a_new_sparse_vector(client: Any) -> None:
    notes = create_collection(client, "notes", schema=create_sparse_schema("#document"))
    notes.add_records(ids=["a"], embeddings=[[1.0]], documents=["tea"])
    assert read_sparse_indexes(notes) == [[0]]
    notes.run_transaction(
        lambda transaction: transaction.upsert_records(
            ids=["a"], embeddings=[[1.0]], documents=["coffee"]
        )
    )
    assert read_sparse_indexes(notes) == [[1]]
    titled = create_collection(client, "titled", schema=create_sparse_schema("title"))
    titled.add_records(ids=["a"], embeddings=[[1.0]], metadatas=[{"title": "tea"}])
    titled.patch_records(ids=["a"], metadata={"title": "coffee"})
    assert read_sparse_indexes(titled) == [[1]]


def test_metadata_that_was_read_keeps_no_vector_of_a_replaced_text(client: Any) -> None:
    for source_key in ("#document", "title"):
        schema = create_sparse_schema(source_key)
        notes = create_collection(client, source_key.strip("#"), schema=schema)
        notes.add_records(
            ids=["a"],
            embeddings=[[1.0]],
            documents=["tea"],
            metadatas=[{"title": "tea"}],
        )
        [record] = notes.get_records()
        notes.update_records(
            ids=["a"],
            embeddings=[[1.0]],
            documents=["coffee"],
            metadatas=[record.metadata | {"title": "coffee"}],
        )
        assert read_sparse_indexes(notes) == [[1]]


def test_metadata_from_asdict_gets_the_vector_of_its_text(client: Any) -> None:
    notes = create_collection(client, "notes", schema=create_sparse_schema("#document"))
    notes.add_records(ids=["a"], embeddings=[[1.0]], documents=["tea"])
    metadatas = [asdict(record)["metadata"] for record in notes.get_records()]
    notes.update_records(ids=["a"], metadatas=metadatas)
    assert read_sparse_indexes(notes) == [[0]]
    notes.update_records(
        ids=["a"], embeddings=[[1.0]], documents=["coffee"], metadatas=metadatas
    )
    assert read_sparse_indexes(notes) == [[1]]


def test_base64_embedding_and_mixed_numbers_are_accepted(client: Any) -> None:
    notes = create_collection(client, "notes")
    notes.add_records(ids=["a"], embeddings=["AACAPw=="], metadatas=[{"n": [1, 0.5]}])
    assert read_fields(notes) == {"a": ([1], None, None, {"n": [1.0, 0.5]})}


def test_documented_argument_types_are_accepted(client: Any) -> None:
    notes = create_collection(client, "notes")
    metadata = {"count": numpy.int64(2), "terms": SparseVector([3], [1.0])}
    notes.upsert_records(
        ids=("a", "b"),
        embeddings=((1,), numpy.ones(1)),
        metadatas=(MappingProxyType(metadata), {}),
    )
    notes.upsert_records(ids=[], documents=[])
    page = notes.get_page([{"key": "#id"}], limit=1, cursor=None)
    assert page.records[0].metadata["count"] == 2 and page.next_cursor
    records = notes.run_transaction(lambda reader: reader.get_records(ids=None))
    assert [record.id for record in records] == ["a", "b"]
    with pytest.raises(ValueError, match="non-empty"):
        notes.delete_records(where_document={"$contains": ""})


def embed_as_seven(records: list[logvec.Record]) -> list[list[float]]:
    return [[7.0] for _ in records]


def test_copy_keeps_every_field_and_the_exemption_from_the_ttl(client: Any) -> None:
    settings = {"metadata": {"logvec:ttl_seconds": 3600}}
    source, target = (create_collection(client, n, **settings) for n in ("old", "new"))
    source.add_records(
        ids=["permanent", "expiring", "deleted"],
        embeddings=[[1.0, 2.0]] * 3,
        documents=[None, "", "text"],
        uris=["file:a", None, None],
        metadatas=[{"logvec:expires_at": None}, {"removed": 1, "score": 1.0}, None],
    )
    page = source.copy_changes(target, embed_as_seven)
    source.delete_records(ids=["deleted"])
    source.update_records(ids=["expiring"], metadatas=[{"removed": None}])
    assert not source.copy_changes(target, embed_as_seven, page.next_cursor).has_more
    expected = {key: ([7], *fields[1:]) for key, fields in read_fields(source).items()}
    copied = read_fields(target)
    assert copied == expected
    assert copied["permanent"] == ([7], None, "file:a", {"logvec:expires_at": False})
    assert type(copied["expiring"][3]["score"]) is float
    with pytest.raises(ValueError, match="needs an empty collection"):
        source.copy_changes(target, embed_as_seven)
    with pytest.raises(ValueError, match="would never expire"):
        source.copy_changes(create_collection(client, "no-ttl"), embed_as_seven)


def test_copy_keeps_literal_keys_without_effect(client: Any) -> None:
    settings = {"metadata": {"logvec:ttl_seconds": 3600}}
    source, target = (create_collection(client, n, **settings) for n in ("old", "new"))
    source.add_records(
        ids=["absent", "past", "text", "other", "expiring"],
        embeddings=[[7.0]] * 5,
        metadatas=[
            {"logvec:literal:expires_at": None},
            {"logvec:literal:expires_at": 1},
            {"logvec:literal:expires_at": "never"},
            {"logvec:literal:other": 1, "logvec:literal:literal:expires_at": 2},
            {"logvec:expires_at": 4e9},
        ],
    )
    source.copy_changes(target, embed_as_seven)
    assert read_fields(target) == read_fields(source)
    assert target.get_changes().literal_expiry_ids == {"past", "text"}


def test_copy_applies_the_sparse_function_of_the_target(client: Any) -> None:
    source, target = (
        create_collection(client, name, schema=create_sparse_schema("#document", index))
        for name, index in [("old", 0), ("new", 10)]
    )
    source.add_records(ids=["a"], embeddings=[[1.0]], documents=["coffee"])
    source.copy_changes(target, embed_as_seven)
    assert read_sparse_indexes(target) == [[11]]


def test_copy_compares_sparse_functions_that_it_cannot_build(client: Any) -> None:
    source, target = (
        create_collection(client, name, schema=create_sparse_schema("#document", index))
        for name, index in [("old", 0), ("new", 10)]
    )
    source.add_records(ids=["a"], embeddings=[[1.0]], documents=["coffee"])
    schema = source._collection._model.serialized_schema or {}
    index = schema["keys"]["terms"]["sparse_vector"]["sparse_vector_index"]
    index["config"]["embedding_function"]["name"] = "unregistered"
    source.copy_changes(target, embed_as_seven)
    assert read_sparse_indexes(target) == [[11]]
    source.delete_records(ids=["a"])
    with pytest.raises(ValueError, match="cannot build"):
        target.copy_changes(source, embed_as_seven)


def test_update_of_one_record_without_lists_replaces_its_sparse_vector(
    client: Any,
) -> None:
    notes = create_collection(client, "notes", schema=create_sparse_schema("#document"))
    notes.add_records(ids=["a"], embeddings=[[1.0]], documents=["coffee"])
    [record] = notes.get_records()
    columns: Any = {"ids": "a", "documents": "tea", "metadatas": record.metadata}
    notes.update_records(embeddings=[[1.0]], **columns)
    assert read_sparse_indexes(notes) == [[0]]


def test_empty_text_in_where_selects_nothing_for_a_write(client: Any) -> None:
    where = {"$or": [{"k": 1}, {"#document": {"$contains": ""}}]}
    with pytest.raises(ValueError, match="non-empty"):
        create_collection(client, "notes").delete_records(where=where)


def test_integer_beside_a_float_is_not_rounded(client: Any) -> None:
    with pytest.raises(ValueError, match="would round"):
        create_collection(client, "notes").add_records(
            ids=["a"], embeddings=[[1.0]], metadatas=[{"k": [2**53 + 1, 0.5]}]
        )


@pytest.mark.parametrize("failure", [httpx.ReadTimeout("delayed"), KeyboardInterrupt()])
def test_abandoned_write_cannot_follow_the_next_one(
    client: Any, failure: BaseException
) -> None:
    collection = client.create_collection("notes", embedding_function=None)
    session, delayed_requests = client._server._session, []

    def delay_upsert(request: httpx.Request) -> None:
        if request.url.path.endswith("/upsert") and not delayed_requests:
            delayed_requests.append(request)
            raise failure

    session.event_hooks["request"].append(delay_upsert)
    with pytest.raises((logvec.UnknownOutcomeError, KeyboardInterrupt)):
        logvec.Collection(collection, 0).upsert_records(ids=["a"], embeddings=[[1.0]])
    logvec.Collection(collection).delete_records(ids=["a"])
    assert not session.send(delayed_requests[0]).is_success
    assert collection.count() == 0


def delay_first_add(client: Any) -> list[httpx.Request]:
    """Let the first add time out unsent. Return a list that receives its request."""
    delayed_requests: list[httpx.Request] = []

    def delay_add(request: httpx.Request) -> None:
        if request.url.path.endswith("/add") and not delayed_requests:
            delayed_requests.append(request)
            raise httpx.ReadTimeout("delayed")

    client._server._session.event_hooks["request"].append(delay_add)
    return delayed_requests


def test_abandoned_write_cannot_follow_a_write_of_chromadb(client: Any) -> None:
    collection = client.create_collection("notes", embedding_function=None)
    delayed_requests = delay_first_add(client)
    with pytest.raises(logvec.UnknownOutcomeError):
        logvec.Collection(collection, 0).add_records(ids=["a"], embeddings=[[1.0]])
    collection.delete(ids=["a"])
    assert not client._server._session.send(delayed_requests[0]).is_success
    assert collection.count() == 0


def test_repeated_copy_cancels_the_abandoned_first_page(client: Any) -> None:
    source, target = (create_collection(client, name) for name in ("old", "new"))
    source.add_records(ids=["a"], embeddings=[[1.0]])
    delayed_requests = delay_first_add(client)
    with pytest.raises(logvec.UnknownOutcomeError):
        source.copy_changes(logvec.Collection(target._collection, 0), embed_as_seven)
    source.delete_records(ids=["a"])
    source.copy_changes(target, embed_as_seven)
    assert not client._server._session.send(delayed_requests[0]).is_success
    assert target.count_records() == 0


@pytest.mark.parametrize(("key_count", "value_bytes"), [(5000, 1), (18, 1_000_000)])
def test_copy_keeps_metadata_above_the_limits_of_one_write(
    client: Any, key_count: int, value_bytes: int
) -> None:
    settings = {"metadata": {"logvec:ttl_seconds": 3600}}
    source, target = (create_collection(client, n, **settings) for n in ("old", "new"))
    for first_index in (0, 1):
        indexes = range(first_index, key_count, 2)
        metadata = {f"key{index}": "x" * value_bytes for index in indexes}
        source.upsert_records(
            ids=["large", "small"],
            embeddings=[[7.0]] * 2,
            documents=["text", None],
            uris=["file:a", None],
            metadatas=[metadata | {"logvec:literal:expires_at": None}, None],
        )
    source.copy_changes(target, embed_as_seven)
    copied, expected = read_fields(target), read_fields(source)
    # pytest would compute a difference of megabytes.
    is_equal = copied == expected
    assert is_equal and len(copied["large"][3]) == key_count


def test_documented_swap_leaves_a_collection_key_that_works(
    client: Any, http_client: httpx.Client
) -> None:
    source, target = (create_collection(client, name) for name in ("live", "next"))
    source.add_records(ids=["a"], embeddings=[[1.0]])
    tenant_path, keys = f"/tenants/{client.tenant}", []
    for name in ("live", "next"):
        scope = {"database": client.database, "collection": name}
        response = http_client.post(f"{tenant_path}/keys", json=scope)
        if response.status_code == 403:
            pytest.skip("the creation of a key needs the admin key")
        keys.append({"x-chroma-token": response.raise_for_status().json()["key"]})
    source.copy_changes(target, embed_as_seven)
    source.swap_names(target)
    client.delete_collection("next")
    path = f"{tenant_path}/databases/{client.database}/collections"
    found = http_client.get(f"{path}/live", headers=keys[1]).raise_for_status().json()
    assert http_client.get(f"{path}/{found['id']}/count", headers=keys[1]).json() == 1
    late_write = http_client.post(
        f"{path}/{source._collection.id}/upsert",
        json={"ids": ["b"], "embeddings": [[1.0]]},
        headers=keys[0],
    )
    assert late_write.status_code == 404


def test_swap_exchanges_the_current_names(client: Any) -> None:
    names = ["live", "second", "third"]
    first, second, third = (
        create_collection(client, name, metadata={"created_as": name}) for name in names
    )
    first.swap_names(second)
    second.swap_names(third)
    created_names = [
        client.get_collection(name).metadata["created_as"] for name in names
    ]
    assert created_names == ["third", "live", "second"]
