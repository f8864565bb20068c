"""Run each program in examples/ against a cluster, and compare its output."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

import pytest

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
TIMEOUT_SECONDS = 300

# Runs sys.argv[2], and ends the process before it reaches any host but sys.argv[1].
# Libraries would catch an exception, so the hook exits.
RESTRICTED_RUNNER = """
import os, runpy, sys, urllib.parse
allowed_hosts = {urllib.parse.urlsplit(sys.argv[1]).hostname, "127.0.0.1", "::1"}
def check_host(event, arguments):
    if event == "socket.getaddrinfo" and arguments[0] not in allowed_hosts:
        print("the example resolves host", arguments[0], file=sys.stderr, flush=True)
        os._exit(1)
sys.addaudithook(check_host)
sys.path.insert(0, os.path.dirname(sys.argv[2]))
runpy.run_path(sys.argv[2], run_name="__main__")
"""

EXPECTED_LINES = {
    "logvec_client.py": [
        "found: ['The printer shows error E4012', 'Ann drinks green tea']",
        "recalls: 1",
        "after delete: 1",
    ],
    "python_client.py": [
        "found: [['Ann drinks green tea']]",
        "after update: [['Ann drinks water']]",
        "after delete: ['bob-drink']",
    ],
    "hybrid_search.py": [
        "keyword: [['printer']]",
        "hybrid: [['The printer shows error E4012', 'Ann drinks green tea']]",
        "latest: ['commute', 'drink']",
        "latest: ['printer']",
    ],
    "async_tenants.py": [
        "example-ann: [['Ann drinks tea']]",
        "example-bob: [['Bob drinks coffee']]",
    ],
    "change_embedding_model.py": [
        "equal at the swap: True",
        "documents are current: True",
        "embeddings are new: True",
    ],
    "two_agents.py": ["recalls: 40", "words: 20 20", "notes: 40 40"],
    "langchain_store.py": [
        "found: Ann drinks green tea (0.75)",
        "diverse: ['ann-drink', 'ann-commute']",
        "searched: Bob drinks black coffee",
        "after delete: ['bob-drink']",
    ],
    "llamaindex_store.py": [
        "found: ['Ann drinks green tea']",
        "after delete: ['Ann cycles to work']",
    ],
    "mem0_memory.py": [
        "found: Ann drinks green tea",
        "after update: Ann drinks water",
        "after delete, ann: []",
        "after delete, bob: ['Bob drinks black coffee']",
    ],
}
EXPECTED_LINES["mem0_chroma.py"] = EXPECTED_LINES["mem0_memory.py"]


def run_example(command, server, directory):
    environment = os.environ | {
        "LOGVEC_URL": server.endpoints[0],
        "LOGVEC_TOKEN": server.auth_headers.get("x-chroma-token", ""),
        "PYTHONPATH": str(EXAMPLES.parent / "clients" / "python"),
        "MEM0_DIR": str(directory),
    }
    result = subprocess.run(
        command,
        cwd=directory,
        env=environment,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
        check=False,
    )
    assert result.returncode == 0, result.stderr
    return result.stdout.splitlines()


@pytest.mark.parametrize("name", EXPECTED_LINES)
def test_python_example(server, tmp_path, name):
    arguments = [RESTRICTED_RUNNER, server.endpoints[0], EXAMPLES / name]
    lines = run_example([sys.executable, "-c", *arguments], server, tmp_path)
    assert lines == EXPECTED_LINES[name]


def test_mem0_sends_the_key_of_the_environment(server, tmp_path, monkeypatch):
    provider = "chromadb.auth.token_authn.TokenAuthClientProvider"
    key = server.auth_headers.get("x-chroma-token", "unused")
    monkeypatch.setenv("CHROMA_CLIENT_AUTH_PROVIDER", provider)
    monkeypatch.setenv("CHROMA_CLIENT_AUTH_CREDENTIALS", key)
    monkeypatch.setenv("MEM0_TELEMETRY", "false")
    endpoint, program = urlsplit(server.endpoints[0]), tmp_path / "connect.py"
    program.write_text(
        "from mem0.vector_stores.chroma import ChromaDB\n"
        f"store = ChromaDB('mem0-key', host={endpoint.hostname!r}, port={endpoint.port})\n"
        "print(store.collection.count())\n"
        "store.delete_col()\n"
    )
    command = [sys.executable, "-c", RESTRICTED_RUNNER, server.endpoints[0], program]
    assert run_example(command, server, tmp_path) == ["0"]


@pytest.mark.skipif(
    not (shutil.which("node") and shutil.which("npm")),
    reason="the JavaScript example needs node and npm in PATH",
)
def test_javascript_example(server, tmp_path):
    lines = run_example(["node", EXAMPLES / "javascript/client.js"], server, tmp_path)
    assert lines == ["found: Ann drinks green tea", "after delete: bob-drink"]
    command = ["node", EXAMPLES / "javascript/hybrid_search.js"]
    lines = run_example(command, server, tmp_path)
    assert lines == ["hybrid: printer,drink", "sparse: commute 0.5"]


@pytest.mark.parametrize("scope", [{}, {"database": "memories"}])
def test_mem0_uses_the_tenant_of_its_key(
    server, http_client, tmp_path, monkeypatch, scope
):
    """The environment is that of the sample in examples/README.md."""
    response = http_client.post("/tenants", json={"name": "mem0-tenant"})
    if response.status_code == 403:
        pytest.skip("the creation of a tenant needs the admin key")
    path = "/tenants/mem0-tenant"
    database = {"name": scope.get("database", "default_database")}
    http_client.post(f"{path}/databases", json=database).raise_for_status()
    key = http_client.post(f"{path}/keys", json=scope).json()["key"]
    text = (EXAMPLES / "README.md").read_text()
    for name, value in re.findall(r"^export (CHROMA_\w+)=(\S+)", text, re.MULTILINE):
        monkeypatch.setenv(name, value.replace("$KEY", key))
    monkeypatch.setenv("MEM0_TELEMETRY", "false")
    endpoint, program = urlsplit(server.endpoints[0]), tmp_path / "connect.py"
    program.write_text(
        "from mem0.vector_stores.chroma import ChromaDB\n"
        f"store = ChromaDB('mem0-key', host={endpoint.hostname!r}, port={endpoint.port})\n"
        "print(store.collection.tenant)\n"
    )
    command = [sys.executable, "-c", RESTRICTED_RUNNER, server.endpoints[0], program]
    assert run_example(command, server, tmp_path) == ["mem0-tenant"]
    http_client.delete(path, headers={"x-logvec-permanent": "true"})
