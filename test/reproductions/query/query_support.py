"""Cluster control and a minimal HTTP client for the scripts in this directory."""

import argparse
import base64
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request

import numpy

COLLECTIONS_PATH = (
    "/api/v2/tenants/default_tenant/databases/default_database/collections"
)
UNPRIVILEGED_ID = 65534


class HarnessError(Exception):
    pass


def wait_until(condition, timeout, description, interval=0.1):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        value = condition()
        if value:
            return value
        time.sleep(interval)
    raise HarnessError(f"timeout={timeout}s while waiting for {description}")


def encode_vectors(vectors):
    return [
        base64.b64encode(row.tobytes()).decode()
        for row in numpy.asarray(vectors, dtype="<f4")
    ]


class Client:
    """Keeps one connection per thread and endpoint. A transport error is status 0."""

    def __init__(self, endpoints, key):
        self.endpoints, self.key, self.local = endpoints, key, threading.local()

    def send_request(self, method, path, body=None, node=0, timeout=60):
        connections = self.local.__dict__.setdefault("connections", {})
        connection = connections.get(node)
        try:
            if connection is None:
                connection = connections[node] = http.client.HTTPConnection(
                    self.endpoints[node].split("//")[-1], timeout=timeout
                )
            if connection.sock:
                connection.sock.settimeout(timeout)
            connection.request(
                method,
                path,
                None if body is None else json.dumps(body).encode(),
                {"x-chroma-token": self.key, "content-type": "application/json"},
            )
            response = connection.getresponse()
            data = response.read()
            return response.status, json.loads(data) if data else None
        except (OSError, http.client.HTTPException) as error:
            connections.pop(node).close()
            return 0, repr(error)

    def call_collection(self, collection_id, operation, body=None, node=0, timeout=60):
        return self.send_request(
            "GET" if body is None else "POST",
            f"{COLLECTIONS_PATH}/{collection_id}/{operation}",
            body,
            node,
            timeout,
        )

    def require_success(self, collection_id, operation, body=None, node=0):
        for _ in range(30):
            status, reply = self.call_collection(collection_id, operation, body, node)
            if status not in (429, 503):
                break
            time.sleep(0.5)
        if status not in (200, 201):
            raise HarnessError(f"{operation}: status={status} reply={reply}")
        return reply

    def create_collection(self, name, metadata=None):
        status, reply = self.send_request(
            "POST", COLLECTIONS_PATH, {"name": name, "metadata": metadata}
        )
        if status != 200:
            raise HarnessError(f"create collection: status={status} reply={reply}")
        return reply["id"]

    def wait_for_indexing(self, collection_id, timeout=120):
        wait_until(
            lambda: (
                self.require_success(collection_id, "indexing_status")[
                    "num_unindexed_ops"
                ]
                == 0
            ),
            timeout,
            "num_unindexed_ops=0",
            0.3,
        )


class Cluster:
    """Runs `logvec up` in a temporary directory. With is_unprivileged, root starts it as UNPRIVILEGED_ID, so that file modes apply."""

    def __init__(self, port, *flags, is_unprivileged=False):
        self.port, self.flags = port, [str(flag) for flag in flags]
        self.user_id = (
            UNPRIVILEGED_ID if is_unprivileged and os.geteuid() == 0 else None
        )

    def __enter__(self):
        self.directory = tempfile.mkdtemp(prefix="logvec-query-")
        self.data_directory = os.path.join(self.directory, "data")
        self.output = open(os.path.join(self.directory, "up.log"), "w")
        binary = os.environ["LOGVEC_BINARY"]
        if self.user_id:
            binary = shutil.copy(binary, os.path.join(self.directory, "logvec"))
            os.chmod(binary, 0o755)
            os.chown(self.directory, self.user_id, self.user_id)
        self.process = subprocess.Popen(
            [
                binary,
                "up",
                "--data-dir",
                self.data_directory,
                "--port",
                str(self.port),
                *self.flags,
            ],
            stdout=self.output,
            stderr=subprocess.STDOUT,
            user=self.user_id,
            group=self.user_id,
            env={**os.environ, "AWS_EC2_METADATA_DISABLED": "true"},
        )
        try:
            wait_until(
                lambda: (
                    self.process.poll() is not None
                    or os.path.exists(os.path.join(self.data_directory, "cluster.json"))
                ),
                90,
                "cluster.json",
            )
            if self.process.poll() is not None:
                raise HarnessError(
                    "logvec up exited: " + open(self.output.name).read()[-2000:]
                )
            description = self.read_description()
        except BaseException:
            self.__exit__()
            raise
        self.client = Client(description["endpoints"], description["admin_key"])
        return self

    def __exit__(self, *_):
        self.process.kill()  # On Linux the nodes exit with their parent.
        self.process.wait()
        self.output.close()
        time.sleep(1)
        if log_directory := os.environ.get("LOGVEC_KEEP_LOGS"):
            shutil.copytree(
                os.path.join(self.data_directory, "logs"),
                log_directory,
                dirs_exist_ok=True,
            )
            shutil.copy(self.output.name, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def read_description(self):
        with open(os.path.join(self.data_directory, "cluster.json")) as file:
            return json.load(file)

    def list_nodes(self, role):
        return [
            node for node in self.read_description()["nodes"] if node["role"] == role
        ]

    def read_metrics(self, node):
        request = urllib.request.Request(
            node["metrics_url"], headers={"Authorization": "Bearer " + self.client.key}
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            request, timeout=10
        ) as response:
            lines = response.read().decode().splitlines()
        return {
            line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
            for line in lines
            if line and line[0] != "#"
        }

    def read_logs(self):
        directory = os.path.join(self.data_directory, "logs")
        return {
            name: open(os.path.join(directory, name), errors="replace").read()
            for name in sorted(os.listdir(directory))
        }


def run_script(check, add_arguments=None):
    """check(arguments) returns (is_broken, summary). The exit status is 1 if broken, 0 if not, and 2 after a harness error."""
    parser = argparse.ArgumentParser(
        description=sys.modules["__main__"].__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--port", type=int, default=16000)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    if add_arguments:
        add_arguments(parser)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_broken, summary = check(arguments)
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(("FAIL: " if is_broken else "PASS: ") + summary)
    sys.exit(int(is_broken))
