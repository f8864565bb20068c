"""What is specific to the Python clients: threads, event loops, forks and NumPy."""

import asyncio
import enum
import json
import os
import pickle
import subprocess
import sys
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import logvec
import numpy
import pytest
from logvec.encoding import encode_json

PACKAGE_DIRECTORY = Path(__file__).parents[2] / "clients" / "python"


def test_concurrent_tenants_send_only_their_keys(proxy):
    proxy.handle_proxied_request = lambda request: (
        200,
        f'"{request.headers["x-chroma-token"]}"'.encode(),
    )
    tenants = [f"tenant-{index % 20}" for index in range(200)]
    expected_keys = [f"key-of-{tenant}" for tenant in tenants]
    with logvec.Client(proxy.url, "first") as client, ThreadPoolExecutor(16) as pool:
        clients = pool.map(client.for_tenant, tenants, expected_keys)
        assert list(pool.map(logvec.Client.get_tenant, clients)) == expected_keys

    async def send_requests():
        async with logvec.AsyncClient(proxy.url, "first") as client:
            clients = map(client.for_tenant, tenants, expected_keys)
            return await asyncio.gather(*(each.get_tenant() for each in clients))

    assert asyncio.run(send_requests()) == expected_keys
    for request in proxy.requests:
        assert (
            request.headers["x-chroma-token"]
            == "key-of-" + request.target.rpartition("/")[2]
        )


@pytest.mark.parametrize("awaits_task", [True, False])
def test_cancelled_task_leaves_no_write_that_can_follow_the_next(
    proxy, admin, admin_key, awaits_task
):
    is_held, release = threading.Event(), threading.Event()

    def delay_request(request):
        proxy.hold_request(request)
        is_held.set()
        release.wait()

    async def write_records():
        async with logvec.AsyncClient(
            proxy.url, admin_key, tenant=admin.tenant, database="main"
        ) as client:
            notes = await client.create_collection("notes")
            task = asyncio.create_task(notes.add_records(ids=["a"], embeddings=[[1]]))
            await asyncio.to_thread(is_held.wait, 30)
            task.cancel()
            if awaits_task:
                await asyncio.wait([task])
            await notes.delete_records(ids=["a"])

    proxy.inject_faults("/add", delay_request)
    asyncio.run(write_records())
    release.set()
    assert proxy.held_requests
    proxy.deliver_held_requests()
    assert admin.get_collection("notes").count_records() == 0


def test_clients_work_in_any_event_loop(server, admin, admin_key):
    client = logvec.AsyncClient(server.endpoints[0], admin_key, tenant=admin.tenant)

    async def get_tenants():
        return await client.get_tenant(), admin.get_tenant()

    for _ in range(2):
        assert asyncio.run(get_tenants()) == (admin.get_tenant(),) * 2
    asyncio.run(client.close())
    with pytest.raises(RuntimeError, match="closed"):
        asyncio.run(client.get_tenant())


def test_forked_process_opens_its_own_connection(proxy, admin_key):
    with logvec.Client(proxy.url, admin_key) as client:
        client.get_tenant()
        if (process_id := os.fork()) == 0:
            try:
                client.get_tenant()
            finally:
                os._exit(0)
        os.waitpid(process_id, 0)
        client.get_tenant()
    assert (len(proxy.requests), proxy.connection_count) == (3, 2)


def test_numpy_values_and_rank_nodes(admin):
    notes = admin.create_collection("notes")
    embeddings = numpy.array([[0, 9, 1], [2, 9, 3]], "float32")[:, ::2]
    notes.add_records(
        ids=("a", "b"),
        embeddings=embeddings,
        documents=["tea", "tea"],
        metadatas=[{"n": numpy.int64(n)} for n in (1, 20)],
    )
    for vector in (
        embeddings[1],
        embeddings[1].astype(">f4"),
        embeddings[1].astype("float64"),
    ):
        assert notes.query_records(vector, 1, include_embeddings=True)[0].embedding == [
            2,
            3,
        ]
        assert notes.search_records(vector=vector)[0].id == "b"
    rank = (
        1
        + (2 * logvec.Knn([0, 1]) - logvec.Key("n").log().exp()) / 2
        + 0 * abs(-logvec.Bm25("tea"))
    )
    assert {
        each.id: each.score for each in notes.search_records(rank=rank)
    } == pytest.approx({"b": -1, "a": 0.5})
    for value in (datetime(2030, 1, 1), numpy.datetime64("2030-01-01", "ns")):
        with pytest.raises(ValueError, match="time zone"):
            notes.update_records(ids=["a"], metadatas=[{"time": value}])
    with pytest.raises(ValueError, match="JSON"):
        notes.update_records(ids=["a"], metadatas=[{"n": numpy.float32("nan")}])
    with pytest.raises(logvec.RequestError, match="status=400") as caught:
        notes.update_records(ids=["a"], metadatas=[{"n": 2**64 + 1}])
    assert pickle.loads(pickle.dumps(caught.value)).status == 400


def test_encoding_does_not_depend_on_a_null_in_the_body():
    values = [uuid.UUID(int=1), enum.Enum("Color", {"RED": "red"}).RED]
    for extra in ([], [None]):
        content = encode_json({"values": values + extra})
        assert json.loads(content)["values"] == [str(values[0]), "red", *extra]


def test_clients_need_neither_chromadb_nor_numpy():
    program = (
        "import sys; sys.modules.update(chromadb=None, httpx=None, numpy=None); import logvec\n"
        "logvec.Client('http://127.0.0.1'), logvec.AsyncClient('http://127.0.0.1')\n"
        "from logvec import *; print('imported'); logvec.Collection"
    )
    result = subprocess.run(
        [sys.executable, "-c", program],
        cwd=PACKAGE_DIRECTORY,
        capture_output=True,
        text=True,
        timeout=60,
        check=False,
    )
    assert result.stdout == "imported\n"
    assert "install the extra logvec[chromadb]" in result.stderr.splitlines()[-1]
