"""Starts a local logvec cluster as separate processes, and sends requests to it."""

import argparse
import base64
import collections
import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse

DATABASE_PATH = "/api/v2/tenants/default_tenant/databases/default_database"
os.environ.setdefault("AWS_EC2_METADATA_DISABLED", "true")


class HarnessError(Exception):
    """A failure of the script's own setup."""


def wait_until(predicate, timeout_seconds, interval_seconds=0.25):
    """Returns the first true result of predicate, or its last result after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        result = predicate()
        if result or time.monotonic() >= deadline:
            return result
        time.sleep(interval_seconds)


def send_request(endpoint, method, path, body=None, timeout_seconds=60):
    """Returns (status, decoded body). The status is 0 after a connection error."""
    address = urllib.parse.urlparse(endpoint)
    connection = http.client.HTTPConnection(
        address.hostname, address.port, timeout=timeout_seconds
    )
    try:
        encoded = (
            body
            if body is None or isinstance(body, bytes)
            else json.dumps(body).encode()
        )
        connection.request(method, path, encoded, {"content-type": "application/json"})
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


def encode_vectors(vectors):
    """Returns the base64 form of each row of a float32 numpy array."""
    return [base64.b64encode(row.tobytes()).decode() for row in vectors]


def is_process_running(process_id):
    try:
        with open(f"/proc/{process_id}/stat") as stat_file:
            return stat_file.read().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


class SharedLinkProxy:
    """Forwards 127.0.0.1:port to 127.0.0.1:target_port. All connections share bytes_per_second fairly in each direction, as on one link."""

    def __init__(self, port, target_port, bytes_per_second):
        self.target_port, self.bytes_per_second = target_port, bytes_per_second
        self.lock, self.next_send_times, self.byte_counts = (
            threading.Lock(),
            {"to_server": 0, "to_client": 0},
            {"to_server": 0, "to_client": 0},
        )
        self.connection_count, self.listener = 0, socket.socket()
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.listener.setsockopt(
            socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10
        )  # The proxy must not add a large buffer.
        self.listener.bind(("127.0.0.1", port))
        self.listener.listen(1024)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client, server = self.listener.accept()[0], socket.socket()
                server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
                if server.connect_ex(("127.0.0.1", self.target_port)) != 0:
                    client.close()
                    continue
                self.connection_count += 1
                for source, destination, direction in (
                    (client, server, "to_server"),
                    (server, client, "to_client"),
                ):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(
                        target=self.copy_bytes,
                        args=(source, destination, direction),
                        daemon=True,
                    ).start()

    def copy_bytes(self, source, destination, direction):
        with contextlib.suppress(OSError):
            while data := source.recv(
                int(min(256 << 10, self.bytes_per_second / 1000))
            ):
                with self.lock:
                    send_time = (
                        max(self.next_send_times[direction], time.monotonic() - 0.01)
                        + len(data) / self.bytes_per_second
                    )
                    self.next_send_times[direction] = send_time
                    self.byte_counts[direction] += len(data)
                if (delay := send_time - time.monotonic()) > 0:
                    time.sleep(delay)
                destination.sendall(data)
        for open_socket in (source, destination):
            with contextlib.suppress(OSError):
                open_socket.shutdown(socket.SHUT_RDWR)


class Cluster:
    """Runs `logvec up --no-restart --no-auth` in a temporary directory. user_id runs the nodes as that user."""

    def __init__(self, port, flags, binary=None, user_id=None):
        self.binary = binary or os.environ["LOGVEC_BINARY"]
        self.port, self.flags, self.user_id = port, flags, user_id
        self.restarted_processes, self.supervisor, self.nodes = [], None, {}

    def start_process(self, command, log_path):
        credentials = (
            {}
            if self.user_id is None
            else {"user": self.user_id, "group": self.user_id, "extra_groups": []}
        )
        with open(log_path, "ab") as log_file:
            return subprocess.Popen(
                command,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                cwd=self.root_directory,
                **credentials,
            )

    def __enter__(self):
        self.root_directory = tempfile.mkdtemp(prefix="logvec-")
        try:
            if self.user_id is not None:
                os.chown(self.root_directory, self.user_id, self.user_id)
            self.data_directory = os.path.join(self.root_directory, "data")
            command = [
                self.binary,
                "up",
                "--data-dir",
                self.data_directory,
                "--port",
                str(self.port),
                "--no-restart",
                "--no-auth",
                *self.flags,
            ]
            self.supervisor = self.start_process(
                command, os.path.join(self.root_directory, "up.log")
            )
            description_path = os.path.join(self.data_directory, "cluster.json")
            wait_until(
                lambda: (
                    os.path.exists(description_path)
                    or self.supervisor.poll() is not None
                ),
                90,
            )
            if not os.path.exists(description_path):
                with open(os.path.join(self.root_directory, "up.log")) as log_file:
                    raise HarnessError(
                        "logvec up did not become ready: " + log_file.read()[-1000:]
                    )
            with open(description_path) as description_file:
                self.description = json.load(description_file)
            self.endpoints = self.description["endpoints"]
            self.nodes = {node["name"]: node for node in self.description["nodes"]}
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.restarted_processes:
            process.kill()
            process.wait()
        if self.supervisor is not None:
            self.supervisor.kill()  # Its children get SIGKILL from the kernel.
            self.supervisor.wait()
        wait_until(
            lambda: (
                not any(is_process_running(node["pid"]) for node in self.nodes.values())
            ),
            20,
        )
        time.sleep(1.5)  # The last threads release the ports.
        if os.environ.get("LOGVEC_KEEP_DATA"):
            print("kept", self.root_directory)
        else:
            shutil.rmtree(self.root_directory, ignore_errors=True)

    def list_node_names(self, role):
        return sorted(
            {node["name"] for node in self.description["nodes"] if node["role"] == role}
        )

    def signal_node(self, name, signal_number):
        if is_process_running(self.nodes[name]["pid"]):
            os.kill(self.nodes[name]["pid"], signal_number)

    def stop_node(self, name, signal_number=signal.SIGKILL):
        self.signal_node(name, signal_number)
        if not wait_until(
            lambda: not is_process_running(self.nodes[name]["pid"]), 30, 0.05
        ):
            raise HarnessError(f"node={name} did not exit")
        time.sleep(0.3)  # The last thread releases the directory lock and the ports.

    def start_node(self, name, extra_flags=(), should_wait=True):
        node = self.nodes[name]
        process = self.start_process(
            [*node["command"], *extra_flags], self.get_log_path(name)
        )
        self.restarted_processes.append(process)
        for (
            role_entry
        ) in self.nodes.values():  # The roles of a server share one process.
            if role_entry["command"] == node["command"]:
                role_entry["pid"] = process.pid
        diagnostics_endpoint = node["metrics_url"].removesuffix("/metrics")
        if should_wait and not wait_until(
            lambda: (
                send_request(diagnostics_endpoint, "GET", "/readyz", timeout_seconds=5)[
                    0
                ]
                == 200
            ),
            60,
        ):
            raise HarnessError(
                f"node={name} did not become ready: {self.read_log(name)[-600:]}"
            )

    def get_log_path(self, name):
        process_name = next(
            flag for flag in self.nodes[name]["command"] if flag.startswith("--name=")
        ).removeprefix("--name=")
        return os.path.join(self.data_directory, "logs", process_name + ".log")

    def read_log(self, name):
        with open(self.get_log_path(name), errors="replace") as log_file:
            return log_file.read()

    def read_metrics(self, name, pattern):
        """Returns the samples of one node whose series match the regular expression pattern."""
        status, text = send_request(
            self.nodes[name]["metrics_url"], "GET", "/metrics", timeout_seconds=10
        )
        samples = (
            line.rsplit(" ", 1)
            for line in (text if status == 200 else "").splitlines()
            if not line.startswith("#")
        )
        return {
            series: float(value)
            for series, value in samples
            if re.search(pattern, series)
        }

    def sum_metric(self, role, pattern):
        return sum(
            sum(self.read_metrics(name, pattern).values())
            for name in self.list_node_names(role)
        )

    def create_collection(self, name, space="l2"):
        status, body = send_request(
            self.endpoints[0],
            "POST",
            DATABASE_PATH + "/collections",
            {"name": name, "configuration": {"hnsw": {"space": space}}},
        )
        if status != 200:
            raise HarnessError(
                f"create collection name={name}: status={status} body={body}"
            )
        return f"{DATABASE_PATH}/collections/{body['id']}"

    def call_or_fail(self, method, path, body=None, endpoint_index=0):
        status, reply = send_request(self.endpoints[endpoint_index], method, path, body)
        if status not in (200, 201):
            raise HarnessError(
                f"{method} {path}: status={status} body={str(reply)[:400]}"
            )
        return reply

    def route_log_nodes_through_proxies(self, bytes_per_second):
        """Restarts all nodes with proxy addresses for the log nodes, and returns the proxies."""
        addresses = {
            address: f"127.0.0.1:{self.port + 150 + index}"
            for index, address in enumerate(self.description["seeds"])
        }
        proxies = [
            SharedLinkProxy(
                int(proxy.split(":")[1]), int(address.split(":")[1]), bytes_per_second
            )
            for address, proxy in addresses.items()
        ]
        names = [
            name
            for role in ("log", "query", "compactor")
            for name in self.list_node_names(role)
        ]
        for name in reversed(names):
            self.stop_node(
                name,
                signal.SIGKILL if self.nodes[name]["role"] == "log" else signal.SIGTERM,
            )
        for name in names:
            command = self.nodes[name]["command"]
            for address, proxy in addresses.items():
                command[:] = [
                    flag.replace(address, proxy)
                    if flag.startswith(("--initial-cluster=", "--seeds="))
                    else flag
                    for flag in command
                ]
            self.start_node(name, should_wait=self.nodes[name]["role"] != "log")
        time.sleep(3)
        return proxies

    def route_store_through_proxy(self, roles, bytes_per_second):
        """Restarts the nodes of roles with a proxy address for the object store, and returns the proxy."""
        endpoint = self.description["object_store_endpoints"][0]
        proxy = SharedLinkProxy(
            self.port + 170, urllib.parse.urlparse(endpoint).port, bytes_per_second
        )
        for name in [name for role in roles for name in self.list_node_names(role)]:
            self.stop_node(name, signal.SIGTERM)
            command = self.nodes[name]["command"]
            command[:] = [
                flag.replace(endpoint, f"http://127.0.0.1:{self.port + 170}")
                for flag in command
            ]
            self.start_node(name)
        return proxy

    def list_log_statuses(self):
        """Returns the log nodes of `logvec cluster status --json`, or an empty list after an error."""
        result = subprocess.run(
            [
                self.binary,
                "cluster",
                "status",
                "--json",
                "--data-dir",
                self.data_directory,
            ],
            capture_output=True,
            timeout=60,
            check=False,
        )
        return (
            [
                node
                for node in json.loads(result.stdout)["nodes"]
                if node["role"] == "log"
            ]
            if result.returncode == 0
            else []
        )

    def stall_nodes(self, names, duration_seconds):
        """Lets the nodes run for 20 ms in every 170 ms, like saturated machines."""
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            for signal_number, delay_seconds in (
                (signal.SIGSTOP, 0.15),
                (signal.SIGCONT, 0.02),
            ):
                for name in names:
                    self.signal_node(name, signal_number)
                time.sleep(delay_seconds)

    def list_job_failures(self):
        return [
            line
            for name in self.list_node_names("compactor")
            for line in self.read_log(name).splitlines()
            if "job failed" in line
        ]

    def get_backlog(self, path):
        """Returns num_unindexed_ops, or None after an error."""
        status, reply = send_request(
            self.endpoints[0], "GET", path + "/indexing_status"
        )
        return reply["num_unindexed_ops"] if status == 200 else None

    def create_tenant_collection(self, tenant_name, collection_name="records"):
        """Creates the tenant and its database if they are missing, and returns the path of a new collection."""
        send_request(
            self.endpoints[0], "POST", "/api/v2/tenants", {"name": tenant_name}
        )
        send_request(
            self.endpoints[0],
            "POST",
            f"/api/v2/tenants/{tenant_name}/databases",
            {"name": "main"},
        )
        collections_path = f"/api/v2/tenants/{tenant_name}/databases/main/collections"
        return (
            collections_path
            + "/"
            + self.call_or_fail("POST", collections_path, {"name": collection_name})[
                "id"
            ]
        )


def read_anonymous_mebibytes(process_id):
    try:
        with open(f"/proc/{process_id}/status") as status_file:
            return next(
                (
                    int(line.split()[1]) >> 10
                    for line in status_file
                    if line.startswith("RssAnon")
                ),
                0,
            )
    except OSError:
        return 0


class MemoryMonitor:
    """Samples RssAnon of every node. Like an OOM killer, it kills a node above limit_mebibytes, and the largest if all exceed 12 GiB."""

    def __init__(self, cluster, limit_mebibytes=8192):
        self.cluster, self.limit_mebibytes = cluster, limit_mebibytes
        self.current, self.peaks, self.killed_names = {}, {}, []
        threading.Thread(target=self.sample_memory, daemon=True).start()

    def sample_memory(self):
        while self.cluster.supervisor.poll() is None:
            names = {node["pid"]: name for name, node in self.cluster.nodes.items()}
            self.current = {
                name: read_anonymous_mebibytes(process_id)
                for process_id, name in names.items()
            }
            self.peaks = {
                name: max(size, self.peaks.get(name, 0))
                for name, size in self.current.items()
            }
            largest_name = max(self.current, key=self.current.get)
            if (
                self.current[largest_name] > self.limit_mebibytes
                or sum(self.current.values()) > 12 << 10
            ):
                self.killed_names.append(largest_name)
                self.cluster.stop_node(largest_name)
            time.sleep(0.05)

    def get_peak(self, name_prefix):
        return max(
            size for name, size in self.peaks.items() if name.startswith(name_prefix)
        )


class NeighborLoad:
    """Another tenant that alternates small upserts and queries, and counts the statuses."""

    def __init__(self, cluster):
        self.endpoint, self.path = (
            cluster.endpoints[0],
            cluster.create_tenant_collection("neighbor"),
        )
        self.status_counts, self.max_seconds, self.first_error, self.stop_event = (
            collections.Counter(),
            0,
            None,
            threading.Event(),
        )
        self.thread = threading.Thread(target=self.send_requests, daemon=True)
        self.thread.start()

    def send_requests(self):
        while not self.stop_event.wait(0.05):
            for route, body in (
                ("/upsert", {"ids": ["a"], "embeddings": [[1, 2]]}),
                ("/query", {"query_embeddings": [[1, 2]]}),
            ):
                start_time = time.monotonic()
                status, reply = send_request(
                    self.endpoint, "POST", self.path + route, body
                )
                self.status_counts[status] += 1
                self.max_seconds = max(self.max_seconds, time.monotonic() - start_time)
                if status != 200:
                    self.first_error = self.first_error or reply

    def stop_and_summarize(self):
        self.stop_event.set()
        self.thread.join()
        return f"other tenant: statuses={dict(self.status_counts)} max_seconds={self.max_seconds:.2f} first_error={self.first_error}"


def run_main(run_scenario):
    """Exits with 1 if run_scenario(arguments) returns (True, summary), 0 for (False, summary), and 2 after an exception."""
    parser = argparse.ArgumentParser()
    parser.add_argument("--port", type=int, default=22000)
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    try:
        has_bug, summary = run_scenario(arguments)
    except BaseException as error:  # noqa: BLE001
        traceback.print_exc()
        print(f"harness error: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(1 if has_bug else 0)
