"""Each test with the fixture `connect` runs once per client, through its own proxy and in its own tenant."""

import logvec
import pytest
from client_adapters import CONSTRUCTORS
from extension_support import generate_name
from fault_proxy import FaultProxy


@pytest.fixture(scope="session", params=list(CONSTRUCTORS))
def create_client(request):
    with CONSTRUCTORS[request.param]() as constructor:
        yield constructor


@pytest.fixture
def admin_key(server):
    return server.auth_headers["x-chroma-token"]


@pytest.fixture
def admin(server, admin_key):
    """A client of a new tenant that bypasses the proxy."""
    url, tenant = server.endpoints[0], generate_name()
    with logvec.Client(url, admin_key, tenant=tenant, database="main") as client:
        client.create_tenant(tenant)
        client.create_database("main")
        yield client


@pytest.fixture
def proxy(server):
    with FaultProxy(server.endpoints[0]) as fault_proxy:
        yield fault_proxy


@pytest.fixture
def connect(create_client, proxy, admin, admin_key):
    clients = []

    def open_client(url=proxy.url, key=admin_key, **options):
        clients.append(
            create_client(url, key, tenant=admin.tenant, database="main", **options)
        )
        return clients[-1]

    yield open_client
    for client in clients:
        client.close()


@pytest.fixture
def notes(connect):
    """A collection with the records a, b and c, at the distances 0, 1 and 4 from [0]."""
    collection = connect().create_collection("notes")
    collection.add_records(
        ids=["a", "b", "c"],
        embeddings=[[0], [1], [2]],
        documents=["green tea", "black coffee", "error E4012"],
        metadatas=[
            {"user": "ann", "n": 1},
            {"user": "bob", "n": 2},
            {"user": "ann", "n": 3},
        ],
    )
    return collection
