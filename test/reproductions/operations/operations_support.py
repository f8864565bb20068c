"""Process control, an HTTP client and an object store proxy for tests of cluster procedures."""

import argparse
import contextlib
import http.client
import http.server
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
from pathlib import Path
from typing import ClassVar

DATABASE_PATH = "/api/v2/tenants/default_tenant/databases/default_database"


class MissingPrerequisiteError(Exception):
    """The scenario cannot run on this machine."""


class HarnessError(Exception):
    """The scenario could not be set up, so it says nothing about the promise."""


def get_binary():
    return os.environ["LOGVEC_BINARY"]


def create_environment(**variables):
    environment = {
        key: value for key, value in os.environ.items() if not key.startswith("LOGVEC_")
    }
    return {**environment, "AWS_EC2_METADATA_DISABLED": "true", **variables}


def wait_until(condition, timeout, interval=0.05):
    """Returns the first true result of condition, or None after timeout seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(interval)
    return None


def require(result, description):
    if not result:
        raise HarnessError(f"not reached: {description}")
    return result


def send_request(
    port, method, path, body=None, key=None, timeout=30, is_permanent=False
):
    """Returns (status, decoded body). Status -1 is a refused connection, and 0 a request without a response."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        try:
            connection.connect()
        except OSError as error:
            return -1, str(error)
        headers = {
            "content-type": "application/json",
            **({"x-chroma-token": key} if key else {}),
            **({"x-logvec-permanent": "true"} if is_permanent else {}),
        }
        connection.request(
            method, path, None if body is None else json.dumps(body), headers
        )
        response = connection.getresponse()
        data = response.read()
        try:
            return response.status, json.loads(data)
        except ValueError:
            return response.status, data.decode(errors="replace")
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


class Api:
    def __init__(self, port, key):
        self.port, self.key = port, key

    def send(self, method, path, body=None, **options):
        return send_request(
            self.port,
            method,
            path if path.startswith("/api") else DATABASE_PATH + path,
            body,
            self.key,
            **options,
        )

    def call(self, method, path, body=None, **options):
        """Returns the reply. Repeats the request for 60 s after 429 or 503, which apply nothing."""
        deadline = time.monotonic() + 60
        status, reply = self.send(method, path, body, **options)
        while status in (429, 503) and time.monotonic() < deadline:
            time.sleep(0.2)
            status, reply = self.send(method, path, body, **options)
        if status not in (200, 201):
            raise HarnessError(
                f"{method} {path} on port={self.port}: status={status} {reply}"
            )
        return reply

    def wait_until_indexed(self, path):
        def is_indexed():
            return self.call("GET", path + "/indexing_status")["num_unindexed_ops"] == 0

        require(wait_until(is_indexed, 120), f"the flush of {path}")

    def create_collection(self, name, **fields):
        """Returns the path of the collection."""
        return (
            "/collections/"
            + self.call("POST", "/collections", {"name": name, **fields})["id"]
        )


class Process:
    """One logvec process, whose output is appended to log_path."""

    started: ClassVar = []

    def __init__(self, name, arguments, log_path, environment=None):
        self.name, self.arguments, self.log_path = name, arguments, log_path
        self.environment, self.process = environment or create_environment(), None

    def start(self):
        with open(self.log_path, "ab") as output:
            self.process = subprocess.Popen(
                self.arguments, stdout=output, stderr=output, env=self.environment
            )
        Process.started.append(self.process)
        return self

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def stop(self, signal_number=signal.SIGTERM):
        if self.is_running():
            self.process.send_signal(signal_number)
        return self.process.wait(120)

    def read_log(self):
        with open(self.log_path, errors="replace") as log:
            return log.read()

    def read_last_line(self):
        return (self.read_log().strip().splitlines() or [""])[-1]


class Node(Process):
    rpc_port = http_port = metrics_port = query_port = directory = None

    def is_ready(self):
        return send_request(self.metrics_port, "GET", "/readyz", timeout=2)[0] == 200

    def wait_until_ready(self, timeout=60):
        is_reached = wait_until(
            lambda: self.is_ready() or not self.is_running(), timeout
        )
        require(
            is_reached and self.is_running(),
            f"{self.name} is ready; last line: {self.read_last_line()}",
        )
        return self


class Cluster:
    """The procedure "Several hosts" of docs/operations/deployment.md, with one port range instead of one host per node."""

    def __init__(self, directory, port, binary, latency="none", **variables):
        self.directory, self.binary, self.store_port, self.next_port = (
            directory,
            binary,
            port,
            port + 4,
        )
        self.nodes, credentials = {}, os.path.join(directory, "credentials")
        os.makedirs(directory, exist_ok=True)
        self.environment = create_environment(
            LOGVEC_CREDENTIALS_DIR=credentials,
            LOGVEC_S3_ENDPOINTS=f"http://127.0.0.1:{port}",
            LOGVEC_PROCESSORS="2",
            LOGVEC_WAL_BYTES="256MiB",
            LOGVEC_QUERY_CACHE_BYTES="512MiB",
            LOGVEC_DISK_CACHE_BYTES="512MiB",
        )
        self.environment.update(variables)
        require(self.run_command("init")[0] == 0, "logvec init")
        with open(os.path.join(credentials, "admin-key")) as key_file:
            self.admin_key = key_file.read().strip()
        self.store = Node(
            "store",
            [
                binary,
                "objectstore",
                f"--listen=127.0.0.1:{port}",
                f"--metrics-listen=127.0.0.1:{port + 1}",
                f"--latency={latency}",
                "--data-dir=" + os.path.join(directory, "store"),
            ],
            os.path.join(directory, "store.log"),
            self.environment,
        )
        self.objects_directory = Path(directory, "store", "objects-v1")
        self.store.metrics_port = port + 1
        self.store.start().wait_until_ready()

    def define_node(self, role, name, *flags, binary=None):
        node = Node(
            name, None, os.path.join(self.directory, name + ".log"), self.environment
        )
        node.rpc_port, node.query_port, node.http_port, node.metrics_port = range(
            self.next_port, self.next_port + 4
        )
        self.next_port += 4
        node.directory = os.path.join(self.directory, name)
        node.arguments = [
            binary or self.binary,
            role,
            f"--name={name}",
            f"--data-dir={node.directory}",
            f"--metrics-listen=127.0.0.1:{node.metrics_port}",
            *flags,
        ]
        if role != "compactor":
            node.arguments.append(f"--listen=127.0.0.1:{node.rpc_port}")
        if role in ("query", "server"):
            node.arguments.append(f"--http-listen=127.0.0.1:{node.http_port}")
        if role == "server":
            node.arguments.append(f"--query-listen=127.0.0.1:{node.query_port}")
        self.nodes[name] = node
        return node

    def define_founders(self, role, names, *flags, zone_count=3):
        founders = [self.define_node(role, name, *flags) for name in names]
        entries = [
            f"{node.name}=127.0.0.1:{node.rpc_port}@zone-{index % zone_count}"
            for index, node in enumerate(founders)
        ]
        for node in founders:
            node.arguments.append("--initial-cluster=" + ",".join(entries))
        return founders

    def set_seeds(self, nodes):
        self.environment["LOGVEC_SEEDS"] = ",".join(
            f"127.0.0.1:{node.rpc_port}" for node in nodes
        )

    def run_command(self, *arguments, timeout=120):
        """Returns (exit status, output). The status is None after timeout seconds."""
        try:
            result = subprocess.run(
                [self.binary, *arguments],
                env=self.environment,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                check=False,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired as expired:
            return None, (expired.output or b"").decode()
        return result.returncode, result.stdout

    def get_status(self):
        exit_status, output = self.run_command("cluster", "status", "--json")
        return json.loads(output) if exit_status == 0 else None

    def read_metrics(self, node: Node) -> str:
        request = urllib.request.Request(
            f"http://127.0.0.1:{node.metrics_port}/metrics",
            headers={"Authorization": "Bearer " + self.admin_key},
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(request, timeout=60) as response:
            return response.read().decode()

    def start_server(self, *flags):
        """Starts one server with one shard and no backup schedule, and returns its Api."""
        servers = self.define_founders(
            "server", ["server-0"], "--shards=1", "--backup-interval=0", *flags
        )
        self.set_seeds(start_nodes(servers))
        return self.get_api(servers[0])

    def find_objects(self, text):
        """Returns the paths of the stored objects that contain text."""
        paths = set()
        for path in self.objects_directory.glob("k*"):
            with contextlib.suppress(FileNotFoundError):
                if text.encode() in path.read_bytes():
                    paths.add(path)
        return paths

    def get_api(self, node):
        return Api(node.http_port, self.admin_key)


def start_nodes(nodes):
    for node in nodes:
        node.start()
    for node in nodes:
        node.wait_until_ready()
    return nodes


def start_store_proxy(port, store_port, intercept):
    """Serves a proxy for the object store. intercept(request, forward) returns (status, headers, body), or None to close the connection."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, wbufsize = "HTTP/1.1", -1

        def handle_request(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))

            def forward():
                connection = http.client.HTTPConnection(
                    "127.0.0.1", store_port, timeout=30
                )
                connection.putrequest(
                    self.command, self.path, skip_host=True, skip_accept_encoding=True
                )
                for name, value in self.headers.items():
                    connection.putheader(name, value)
                connection.endheaders(body)
                response = connection.getresponse()
                result = response.status, response.getheaders(), response.read()
                connection.close()
                return result

            if (result := intercept(self, forward)) is None:
                self.close_connection = True
                return
            self.send_response_only(result[0])
            for name, value in result[1]:
                if name.lower() not in ("content-length", "transfer-encoding"):
                    self.send_header(name, value)
            self.send_header("content-length", str(len(result[2])))
            self.end_headers()
            self.wfile.write(result[2])

        do_GET = do_PUT = do_DELETE = handle_request

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

        def handle_error(self, request, client_address):
            """A client may close its connection at any time."""

    threading.Thread(
        target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True
    ).start()


def run_scenario(scenario, add_arguments=None):
    """Calls scenario(directory, options), which returns (is_bug, last line), and exits with 1, 0, or 2 for a harness error."""
    parser = argparse.ArgumentParser(
        description=sys.modules["__main__"].__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--port", type=int, default=22000, help="first of 200 ports")
    parser.add_argument("--control", action="store_true", help="leave out the trigger")
    parser.add_argument(
        "--keep", action="store_true", help="keep the temporary directory"
    )
    if add_arguments:
        add_arguments(parser)
    options, directory = (
        parser.parse_args(),
        tempfile.mkdtemp(prefix="logvec-operations-"),
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.stdout.reconfigure(line_buffering=True)
    try:
        is_bug, line = scenario(directory, options)
        exit_status = int(bool(is_bug))
    except MissingPrerequisiteError as error:
        exit_status, line = os.EX_UNAVAILABLE, str(error)
    except BaseException as error:  # noqa: BLE001
        traceback.print_exc()
        exit_status, line = 2, f"harness error: {error!r}"
    for process in Process.started:
        if process.poll() is None:
            process.kill()
        process.wait()
    if options.keep:
        print("directory:", directory)
    else:
        time.sleep(0.5)  # The children of `up` die after their parent.
        shutil.rmtree(directory, ignore_errors=True)
    print(line)
    os._exit(exit_status)
