"""Provide the server for the conformance tests and the examples.

Environment:
    LOGVEC_URL     base URL of a running server, without the /api/v2 suffix.
    LOGVEC_TOKEN   API key for LOGVEC_URL; optional.
    LOGVEC_BINARY  used if LOGVEC_URL is unset; the default is bin/logvec. The tests
                   then run once per entry of FLAG_SETS, each on a temporary cluster.
"""

import contextlib
import json
import os
import random
import re
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import pytest
from extension_support import (  # noqa: F401
    PARTITION_ROW_COUNT,
    client,
    collection,
    database,
    http_client,
)

DEFAULT_BINARY = Path(__file__).resolve().parents[1] / "bin" / "logvec"
FLAG_SETS = {
    "default": [],
    "flush-age-50ms": ["--flush-age", "50ms"],
    "partitions": ["--flush-age", "50ms", "--partition-rows", str(PARTITION_ROW_COUNT)],
}
# `logvec up` uses this many consecutive ports.
PORT_COUNT = 100
# Below the ephemeral ports, and below those of the Go tests, which run at the same time.
# Each worker of pytest-xdist has its own clusters, on a disjoint subset.
WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
WORKER_COUNT = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
BASE_PORTS = range(10000, 18000, PORT_COUNT)[WORKER_INDEX::WORKER_COUNT]
START_TIMEOUT_SECONDS = 120
STOP_TIMEOUT_SECONDS = 60
IS_EXTERNAL_SERVER = bool(os.environ.get("LOGVEC_URL"))


class Server(NamedTuple):
    endpoints: list[str]
    auth_headers: dict[str, str]
    is_partitioned: bool = False
    metrics_urls: tuple[str, ...] = ()


def pytest_configure(config):
    config.addinivalue_line(
        "markers",
        "differs_from_chroma: single-node Chroma returns a wrong result (see docs/guide/api.md)",
    )
    config.addinivalue_line(
        "markers", "waits_for_flush: takes a minute with the default --flush-age"
    )
    config.addinivalue_line(
        "markers", "reads_partitions: also runs on collections that have split"
    )


def find_free_base_port():
    for base_port in random.sample(BASE_PORTS, len(BASE_PORTS)):
        with contextlib.suppress(OSError):
            for port in range(base_port, base_port + PORT_COUNT):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port
    pytest.fail(f"no {PORT_COUNT} consecutive free ports in {BASE_PORTS}")


def wait_for_cluster(process, cluster_path, log_path):
    """Return the content of cluster_path, which `logvec up` writes when it is ready."""
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not cluster_path.exists():
        if process.poll() is not None or time.monotonic() > deadline:
            pytest.fail(
                f"logvec up is not ready, exit_code={process.returncode}:\n"
                f"{log_path.read_text()}"
            )
        time.sleep(0.1)
    return json.loads(cluster_path.read_text())


def require_no_exit(process, log_path):
    """Report the exit of the supervisor or of a node, with the end of that node's log."""
    output = log_path.read_text()
    node_log_paths = re.findall(r'msg="node exited".* log=(\S+)', output)
    if process.poll() is not None or node_log_paths:
        node_logs = [Path(path).read_text()[-8000:] for path in node_log_paths]
        pytest.fail("\n".join([f"exit_code={process.returncode}", output, *node_logs]))


def stop_cluster(process):
    process.terminate()
    try:
        process.wait(STOP_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        raise


@contextlib.contextmanager
def run_cluster(flags):
    """Run `logvec up` with flags in a temporary directory, and yield its cluster.json."""
    binary = os.environ.get("LOGVEC_BINARY", DEFAULT_BINARY)
    with tempfile.TemporaryDirectory(prefix="logvec-conformance-") as directory:
        data_directory, log_path = Path(directory, "data"), Path(directory, "up.log")
        # --no-restart turns the crash of a node into test failures.
        command = [binary, "up", "--data-dir", data_directory, "--no-restart", *flags]
        command += ["--port", str(find_free_base_port())]
        with log_path.open("w") as log_file:
            process = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, start_new_session=True
            )
        try:
            yield wait_for_cluster(process, data_directory / "cluster.json", log_path)
            require_no_exit(process, log_path)
        finally:
            stop_cluster(process)


@pytest.fixture(
    scope="session", params=["external"] if IS_EXTERNAL_SERVER else list(FLAG_SETS)
)
def server(request):
    if IS_EXTERNAL_SERVER:
        token = os.environ.get("LOGVEC_TOKEN")
        headers = {"x-chroma-token": token} if token else {}
        yield Server([os.environ["LOGVEC_URL"].rstrip("/")], headers)
        return
    with run_cluster(FLAG_SETS[request.param]) as cluster:
        headers = {"x-chroma-token": cluster["admin_key"]}
        urls = tuple(
            node["metrics_url"]
            for node in cluster["nodes"]
            if node["role"] in ("query", "server")
        )
        yield Server(cluster["endpoints"], headers, request.param == "partitions", urls)


def is_deselected(item):
    """A test that waits for a flush needs a cluster that flushes at once. Only marked tests run on partitions."""
    flag_set = item.callspec.params.get("server") if hasattr(item, "callspec") else None
    # The flags of a cluster make no difference to a client library.
    if item.path.parent.name == "clients":
        return flag_set not in (None, "default", "external")
    if flag_set == "partitions":
        return not item.get_closest_marker("reads_partitions")
    return flag_set == "default" and bool(item.get_closest_marker("waits_for_flush"))


def pytest_collection_modifyitems(config, items):
    config.hook.pytest_deselected(items=list(filter(is_deselected, items)))
    items[:] = [item for item in items if not is_deselected(item)]
