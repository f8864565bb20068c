"""Starts a `logvec up` cluster in a temporary directory, and runs one scenario on it."""

from __future__ import annotations

import argparse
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
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import urlparse

COLLECTIONS_PATH = (
    "/api/v2/tenants/default_tenant/databases/default_database/collections"
)
NO_RESPONSE = 0


def get_thread_states(pid: int) -> set[str]:
    try:
        return {
            Path(f"/proc/{pid}/task/{task}/stat")
            .read_text()
            .rpartition(")")[2]
            .split()[0]
            for task in os.listdir(f"/proc/{pid}/task")
        }
    except OSError:
        return {"R"} if os.path.exists(f"/proc/{pid}") else set()


def wait_until(
    condition: Callable[[], Any], description: str, timeout: float = 90
) -> Any:
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout={timeout} s expired before: {description}")
        time.sleep(0.02)
    return result


class Cluster:
    """`nodes` maps each process's --name to its entry of cluster.json."""

    def __init__(self, port: int, flags: str) -> None:
        self.binary, self.port, self.flags = (
            os.environ["LOGVEC_BINARY"],
            port,
            flags.split(),
        )
        self.nodes: dict[str, dict[str, Any]] = {}
        self.mount_paths: list[str] = []

    def __enter__(self) -> Cluster:  # noqa: PYI034
        self.directory = Path(tempfile.mkdtemp(prefix="logvec-"))
        self.data_directory = self.directory / "data"
        self.supervisor = subprocess.Popen(
            [
                self.binary,
                "up",
                "--data-dir",
                self.data_directory,
                "--port",
                str(self.port),
                "--no-restart",
                *self.flags,
            ],
            stdout=subprocess.DEVNULL,
            stderr=open(self.directory / "up.log", "w"),
        )
        try:
            wait_until(
                lambda: (
                    (self.data_directory / "cluster.json").exists()
                    or self.supervisor.poll() is not None
                ),
                "cluster.json exists",
            )
            if self.supervisor.poll() is not None:
                raise RuntimeError(
                    f"logvec up exited: {(self.directory / 'up.log').read_text()}"
                )
            description = json.loads((self.data_directory / "cluster.json").read_text())
        except BaseException:
            self.__exit__()
            raise
        self.endpoints, self.admin_key = (
            description["endpoints"],
            description["admin_key"],
        )
        for node in description["nodes"]:
            options = dict(
                word[2:].split("=", 1) for word in node["command"][1:] if "=" in word
            )
            self.nodes.setdefault(options["name"], {**node, "options": options})
        return self

    def __exit__(self, *_: object) -> None:
        for name in self.nodes:
            self.kill_node(name)
        self.supervisor.kill()
        self.supervisor.wait()
        for path in self.mount_paths:
            subprocess.run(["umount", "--lazy", path])  # noqa: PLW1510
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_endpoint_index(self, name: str) -> int:
        return self.endpoints.index(
            "http://" + self.nodes[name]["options"]["http-listen"]
        )

    def pause_node(self, name: str) -> None:
        os.kill(self.nodes[name]["pid"], signal.SIGSTOP)
        wait_until(
            lambda: get_thread_states(self.nodes[name]["pid"]) <= {"T", "Z"},
            f"{name} is stopped",
        )

    def resume_node(self, name: str) -> None:
        os.kill(self.nodes[name]["pid"], signal.SIGCONT)

    def is_running(self, name: str) -> bool:
        return bool(
            self.nodes[name]["pid"]
            and get_thread_states(self.nodes[name]["pid"]) - {"Z"}
        )

    def kill_node(self, name: str) -> None:
        if self.is_running(name):
            os.kill(self.nodes[name]["pid"], signal.SIGKILL)
            wait_until(lambda: not self.is_running(name), f"{name} has exited")
        self.nodes[name]["pid"] = None

    def start_node(self, name: str) -> None:
        with open(self.get_log_path(name), "a") as log_file:
            self.nodes[name]["pid"] = subprocess.Popen(
                self.nodes[name]["command"], stdout=log_file, stderr=log_file
            ).pid

    def move_to_tmpfs(self, name: str, size_mib: int) -> None:
        """Give a stopped node a disk of its own. Requires enter_mount_namespace."""
        path = self.nodes[name]["data_dir"]
        os.rename(path, path + ".copy")
        os.mkdir(path)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", path],
            check=True,
        )
        self.mount_paths.append(path)
        shutil.copytree(path + ".copy", path, dirs_exist_ok=True)

    def restart_on_tmpfs(self, names: list[str], size_mib: int) -> None:
        """Apply move_to_tmpfs to running nodes, in a rolling restart."""
        wait_until(lambda: all(map(self.is_ready, names)), f"{names} are ready")
        for name in names:
            self.kill_node(name)
            self.move_to_tmpfs(name, size_mib)
            self.start_node(name)
            wait_until(lambda: all(map(self.is_ready, names)), f"{name} is ready")

    def get_log_path(self, name: str) -> Path:
        return self.data_directory / f"logs/{name}.log"

    def is_ready(self, name: str) -> bool:
        return (
            send_http_request(
                self.nodes[name]["metrics_url"], "GET", "/readyz", None, {}, 2
            )[0]
            == 200
        )

    def get_status(self) -> dict[str, Any]:
        return json.loads(
            subprocess.run(
                [
                    self.binary,
                    "cluster",
                    "status",
                    "--json",
                    "--data-dir",
                    self.data_directory,
                ],
                capture_output=True,
                text=True,
                timeout=60,
                check=True,
            ).stdout
        )

    def send_request(
        self,
        endpoint_index: int,
        method: str,
        path: str,
        body: Any = None,
        key: str | None = None,
        timeout: float = 30,
    ) -> tuple[int, Any]:
        return send_http_request(
            self.endpoints[endpoint_index],
            method,
            path,
            body,
            {"x-chroma-token": key or self.admin_key},
            timeout,
        )

    def require_success(
        self,
        endpoint_index: int,
        method: str,
        path: str,
        body: Any = None,
        key: str | None = None,
    ) -> Any:
        status, response = self.send_request(endpoint_index, method, path, body, key)
        if status // 100 != 2:
            raise RuntimeError(
                f"{method} {path} has status={status}, expected 2xx: {response}"
            )
        return response

    def create_collection(self, name: str) -> str:
        """Return the path of the new collection."""
        return f"{COLLECTIONS_PATH}/{self.require_success(0, 'POST', COLLECTIONS_PATH, {'name': name})['id']}"


def send_http_request(
    url: str, method: str, path: str, body: Any, headers: dict[str, str], timeout: float
) -> tuple[int, Any]:
    """Send one request on a new connection, and close it. The status is NO_RESPONSE after a timeout or a connection error."""
    connection = http.client.HTTPConnection(urlparse(url).netloc, timeout=timeout)
    try:
        connection.request(
            method,
            path,
            body
            if body is None or isinstance(body, bytes)
            else json.dumps(body).encode(),
            headers,
        )
        response = connection.getresponse()
        content = response.read()
        return response.status, json.loads(content) if "json" in response.getheader(
            "content-type", ""
        ) else content
    except (OSError, http.client.HTTPException) as error:
        return NO_RESPONSE, repr(error)
    finally:
        connection.close()


@contextmanager
def keep_disk_full(path: str) -> Iterator[None]:
    """Act as another program that takes all free space of the disk of path."""

    def append_until_stopped() -> None:
        with tempfile.TemporaryFile(dir=path, buffering=0) as file:
            while not is_stopped.is_set():
                try:
                    file.write(bytes(1 << 20))
                except OSError:
                    is_stopped.wait(0.02)

    is_stopped = threading.Event()
    thread = threading.Thread(target=append_until_stopped)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def enter_mount_namespace() -> None:
    """Run the script again under `unshare -rm`, so that its mounts are private."""
    if "HAS_PRIVATE_MOUNT_NAMESPACE" in os.environ:
        return
    if (
        not shutil.which("unshare")
        or subprocess.run(["unshare", "-rm", "true"]).returncode  # noqa: PLW1510
    ):
        print("`unshare -rm` is unavailable, so no tmpfs can be mounted")
        sys.exit(os.EX_UNAVAILABLE)
    os.execvpe(
        "unshare",
        ["unshare", "-rm", sys.executable, *sys.argv],
        {**os.environ, "HAS_PRIVATE_MOUNT_NAMESPACE": "1"},
    )


def run_scenario(
    description: str, scenario: Callable[[int, bool], tuple[bool, str]]
) -> None:
    """scenario(port, is_control) returns whether the bug showed, and the last line of output."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--port", type=int, required=True, help="first of 200 ports")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, message = scenario(arguments.port, arguments.control)
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        print(f"harness error: {error!r}")
        sys.exit(2)
    print(message)
    sys.exit(1 if has_bug else 0)
