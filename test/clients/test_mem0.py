"""logvec.mem0 under the real mem0, with a fake language model."""

import asyncio
import json
import os
import random
import tempfile
import zlib

import pytest

# mem0 reads these when it is imported.
MEM0_DIRECTORY = tempfile.TemporaryDirectory()
os.environ.update(MEM0_TELEMETRY="false", MEM0_DIR=MEM0_DIRECTORY.name)

from langchain_core.embeddings import Embeddings
from langchain_core.language_models import FakeListChatModel
from logvec.mem0 import LogvecStore
from mem0 import AsyncMemory, Memory

ANN = {"user_id": "ann"}


class SimilarEmbeddings(Embeddings):
    """All vectors are close, so only keywords can decide an order."""

    def embed_query(self, text):
        return [1.0, zlib.crc32(text.encode()) / 2**32 / 100]

    def embed_documents(self, texts):
        return list(map(self.embed_query, texts))


def create_config(responses=(), **store_config):
    return {
        "vector_store": {"provider": "logvec", "config": store_config},
        "embedder": {"provider": "langchain", "config": {"model": SimilarEmbeddings()}},
        "llm": {
            "provider": "langchain",
            "config": {"model": FakeListChatModel(responses=list(responses))},
        },
        "history_db_path": ":memory:",
    }


def list_texts(response):
    return [entry["memory"] for entry in response["results"]]


@pytest.fixture
def store(admin):
    return LogvecStore(client=admin)


def test_extracted_memories_are_found_by_keyword(admin):
    facts = [f"Ann likes topic{index}" for index in range(20)]
    reply = json.dumps({"memory": [{"text": fact} for fact in facts]})
    memory = Memory.from_config(create_config([reply], client=admin))
    memory.add("a conversation", **ANN)
    memory.add("Bob likes topic7", user_id="bob", infer=False)
    for index, fact in enumerate(facts):
        [found] = memory.search(f"topic{index}", filters=ANN, top_k=1)["results"]
        assert found["memory"] == fact
    memory.update(found["id"], "Ann prefers water")
    assert list_texts(memory.search("water", filters=ANN, top_k=1)) == [
        "Ann prefers water"
    ]
    assert memory.vector_store.keyword_search("topic19") == []
    assert memory.entity_store.collection.name == "mem0_entities"
    memory.delete_all(**ANN)
    assert [each.payload["user_id"] for each in memory.vector_store.list()[0]] == [
        "bob"
    ]
    memory.reset()
    assert memory.vector_store.list() == [[]]


def test_async_memory_connects_by_url(server, admin, admin_key):
    config = create_config(
        url=server.endpoints[0], api_key=admin_key, tenant=admin.tenant, database="main"
    )

    async def add_and_list():
        memory = AsyncMemory.from_config(config)
        await memory.reset()
        for text in ("first", "second"):
            await memory.add(text, infer=False, metadata={"tags": []}, **ANN)
        return await memory.get_all(filters=ANN)

    assert list_texts(asyncio.run(add_and_list())) == ["second", "first"]
    assert admin.get_collection("mem0").count_records() == 2
    with pytest.raises(ValueError, match="either client"):
        Memory.from_config(create_config(client=admin, tenant="other"))


def test_payloads_round_trip_and_an_update_replaces_them(store):
    payload = {
        "data": "text",
        "nested": {"a": {"b": [1, None]}, "c": 1.0},
        "empty": [],
        "none": None,
        "mixed": [1, "a", 0.5],
        "numbers": [1, 0.5],
        "large": 2**70,
        "#id": 1,
        "": 2,
        "mem0:json": "x",
        "logvec:ttl_seconds": 1,
        "tags": ["a"],
    }
    store.insert([[1, 0]], [payload], ["a"])
    assert json.dumps(store.get("a").payload, sort_keys=True) == json.dumps(
        payload, sort_keys=True
    )
    store.update("a", vector=[0, 1])
    assert [(each.payload, each.score) for each in store.search("", [0, 1])] == [
        (payload, 1)
    ]
    store.update("a", payload={"tags": []})
    assert store.get("a").payload == {"tags": []}
    assert store.list({"nested.c": 1}) == [[]]
    store.update("absent", [1, 0], payload)
    assert store.get("absent") is None


def test_times_are_compared_as_instants(store):
    times = [
        "2027-01-10T18:00:00+03:00",
        "2027-01-10T16:00:00.5Z",
        "2027-01-10T16:00:00Z",
    ]
    store.insert(
        [[1]] * 3, [{"created_at": time} for time in times], ["early", "late", "middle"]
    )
    assert [each.id for each in store.list()[0]] == ["late", "middle", "early"]
    assert [
        each.id
        for each in store.list({"created_at": {"gt": times[2], "lt": "2027-01-11"}})[0]
    ] == ["late"]


def evaluate_filters(filters, payload):
    """The reference for the filters of generate_filters."""

    def evaluate_clause(key, condition):
        if key in ("AND", "OR", "NOT"):
            results = [evaluate_filters(each, payload) for each in condition]
            return {"AND": all(results), "OR": any(results), "NOT": not any(results)}[
                key
            ]
        value = payload.get("a", {}).get("b") if key == "a.b" else payload.get(key)
        if condition == "*":
            return value is not None
        [(operator, operand)] = condition.items()
        elements = value if isinstance(value, list) else [value]
        operands = operand if operator in ("in", "nin") else [operand]
        is_member = any(element in operands for element in elements)
        return is_member == (operator in ("eq", "in"))

    return all(evaluate_clause(*item) for item in filters.items())


def generate_filters(generator, depth):
    filters = {}
    for key in generator.sample(
        ["k", "a.b", *["AND", "OR", "NOT"][: 3 * depth]], generator.randint(1, 2)
    ):
        values = generator.sample([1, 2, "x"], generator.randint(0, 2))
        conditions = ["*", {"in": values}, {"nin": values}, {"eq": 1}, {"ne": "x"}]
        filters[key] = (
            [
                generate_filters(generator, depth - 1)
                for _ in range(generator.randint(0, 2))
            ]
            if key.isupper()
            else generator.choice(conditions)
        )
    return filters


def test_random_filters_match_a_reference(store):
    values = [1, 2, "x", [1, 2], ["x"], [1, "x"], [2, None, {}], [], None]
    payloads = [{}, *({"k": k, "a": {"b": b}} for k in values for b in values)]
    store.insert([[1]] * len(payloads), payloads, list(map(str, range(len(payloads)))))
    generator = random.Random(1)
    for _ in range(150):
        filters = generate_filters(generator, 2)
        assert {int(each.id) for each in store.list(filters)[0]} == {
            index
            for index, payload in enumerate(payloads)
            if evaluate_filters(filters, payload)
        }, filters


@pytest.mark.parametrize(
    "filters",
    [
        {"k": {"contains": "a"}},
        {"k": {"icontains": "a"}},
        {"NOT": [{"k": {"gt": 1}}]},
        {"k": None},
        {"k": {}},
        {"OR": {"k": 1}},
    ],
)
def test_unsupported_filter_is_refused(store, filters):
    with pytest.raises(ValueError, match="filter"):
        store.list(filters)


def test_backfill_keeps_concurrent_writes(admin):
    # The provider chroma stores the payload as metadata, in the space l2.
    collection, ids = (
        admin.create_collection("mem0"),
        [f"id{index}" for index in range(150)],
    )
    metadatas = [{"data": name, "created_at": "2027-01-10T16:00:00Z"} for name in ids]
    collection.add_records(ids=ids, embeddings=[[1]] * 150, metadatas=metadatas)
    store = LogvecStore(client=admin)
    get_page = store.collection.get_page

    def get_page_and_write(**options):
        page = get_page(**options)
        if options["cursor"] is None:
            collection.update_records(ids=["id1"], metadatas=[{"data": "changed"}])
            collection.delete_records(ids=["id2"])
        return page

    store.collection.get_page = get_page_and_write
    assert (store.backfill_documents(), store.backfill_documents()) == (149, 0)
    assert {each.id for each in store.keyword_search("changed id1 id2 id149")} == {
        "id1",
        "id149",
    }
    assert store.get("id1").payload == metadatas[1] | {"data": "changed"}
    assert len(store.list({"created_at": {"gte": "2027-01-10"}})[0]) == 149
    assert store.search("", [2], 1)[0].score == 0.5
