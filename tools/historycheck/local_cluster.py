"""Control of a `logvec up` cluster and of the recorder.

Environment: LOGVEC_BINARY and HISTORY_BINARY name the two programs.
"""

from __future__ import annotations

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def log_event(message: str) -> None:
    print(f"{time.time():.3f} {message}", flush=True)


def get_thread_states(pid: int) -> set[str]:
    states = set()
    try:
        for task in os.listdir(f"/proc/{pid}/task"):
            states.add(
                Path(f"/proc/{pid}/task/{task}/stat")
                .read_text()
                .rpartition(")")[2]
                .split()[0]
            )
    except OSError:
        return {"R"} if os.path.exists(f"/proc/{pid}") else set()
    return states


class LocalCluster:
    """Has one node per process. A node's roles are in its "roles"."""

    def __init__(
        self,
        directory: Path,
        port: int,
        flags: list[str],
        uses_proxy: bool = False,
        uses_tmpfs: bool = False,
    ) -> None:
        directory.mkdir(parents=True)
        self.directory, self.data_directory, self.binary = (
            directory,
            directory / "data",
            os.environ["LOGVEC_BINARY"],
        )
        self.nodes: dict[str, dict[str, Any]] = {}
        with open(directory / "up.log", "w") as log_file:
            self.supervisor = subprocess.Popen(
                [
                    self.binary,
                    "up",
                    "--data-dir",
                    self.data_directory,
                    "--port",
                    str(port),
                    "--no-restart",
                    *flags,
                ],
                stdout=subprocess.DEVNULL,
                stderr=log_file,
            )
        atexit.register(self.stop_cluster)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        while not (self.data_directory / "cluster.json").exists():
            if self.supervisor.poll() is not None:
                sys.exit(f"logvec up exited: {(directory / 'up.log').read_text()}")
            time.sleep(0.1)
        description = json.loads((self.data_directory / "cluster.json").read_text())
        self.endpoints, self.admin_key = (
            description["endpoints"],
            description["admin_key"],
        )
        self.store_endpoint = description["object_store_endpoints"][0]
        processes: dict[str, dict[str, Any]] = {}
        for node in description["nodes"]:
            options = dict(
                word[2:].split("=", 1) for word in node["command"] if "=" in word
            )
            process = processes.setdefault(
                options["name"],
                {
                    **node,
                    "roles": set(),
                    "options": options,
                    "data_dir": options["data-dir"],
                },
            )
            process["roles"].add(node["role"])
        self.nodes = processes
        if not (uses_proxy or uses_tmpfs):
            return
        names = [name for name in self.nodes if not name.startswith("objectstore")]
        self.kill_nodes(*names)
        pairs = []
        for name in names:
            node = self.nodes[name]
            if uses_proxy and "listen" in node["options"]:
                node["port"] = int(node["options"]["listen"].split(":")[1])
                node["command"] += [
                    f"--listen=127.0.0.1:{node['port'] + 100}",
                    f"--advertise=127.0.0.1:{node['port']}",
                ]
                pairs.append(f"{node['port']}:{node['port'] + 100}")
            if uses_tmpfs:
                os.rename(node["data_dir"], directory / f"copy-{name}")
                os.mkdir(node["data_dir"])
                subprocess.run(
                    [
                        "mount",
                        "-t",
                        "tmpfs",
                        "-o",
                        "size=1500m",
                        "tmpfs",
                        node["data_dir"],
                    ],
                    check=True,
                )
                self.restore_disk(name)
        if pairs:
            self.proxy = subprocess.Popen(
                [os.environ["PROXY_BINARY"], *pairs],
                stdin=subprocess.PIPE,
                text=True,
                bufsize=1,
            )
        self.start_nodes(*names)

    def get_names(self, role: str) -> list[str]:
        return [name for name, node in self.nodes.items() if role in node["roles"]]

    def empty_disk(self, name: str) -> None:
        subprocess.run(
            ["find", self.nodes[name]["data_dir"], "-mindepth", "1", "-delete"],
            check=True,
        )

    def restore_disk(self, name: str) -> None:
        self.empty_disk(name)
        subprocess.run(
            [
                "cp",
                "-aT",
                self.directory / f"copy-{name}",
                self.nodes[name]["data_dir"],
            ],
            check=True,
        )
        shutil.rmtree(self.directory / f"copy-{name}")

    def fill_disk(self, name: str) -> None:
        """Shrink the tmpfs to its contents."""
        path = self.nodes[name]["data_dir"]
        subprocess.run(
            [
                "mount",
                "-o",
                f"remount,size={max(4096, shutil.disk_usage(path).used)}",
                path,
            ],
            stderr=subprocess.DEVNULL,
            check=False,
        )

    def free_disk(self, name: str) -> None:
        subprocess.run(
            ["mount", "-o", "remount,size=1500m", self.nodes[name]["data_dir"]],
            check=True,
        )

    def limit_traffic(
        self, name: str | None, directions: str = "in,out", bytes_per_second: int = 0
    ) -> None:
        node = self.nodes.get(name or "", {})
        assert self.proxy.stdin
        self.proxy.stdin.write(
            f"{node.get('pid', 0) * ('out' in directions)} {node.get('port', 0) * ('in' in directions)} {bytes_per_second}\n"
        )

    def signal_nodes(
        self, names: tuple[str, ...], signal_number: int, final_states: str = ""
    ) -> None:
        pids = [self.nodes[name]["pid"] for name in names if self.nodes[name]["pid"]]
        for pid in list(pids):
            try:
                # The ID of a node that has exited may already belong to another process.
                if (
                    str(self.data_directory.resolve()).encode()
                    not in Path(f"/proc/{pid}/cmdline").read_bytes()
                ):
                    raise ProcessLookupError
                os.kill(pid, signal_number)
            except (ProcessLookupError, FileNotFoundError):
                pids.remove(pid)
                log_event(f"UNEXPECTED EXIT of pid={pid}, one of {names}")
        while final_states and any(
            get_thread_states(pid) - set(final_states) for pid in pids
        ):
            time.sleep(0.002)

    def pause_nodes(self, *names: str) -> None:
        self.signal_nodes(names, signal.SIGSTOP, "TZ")

    def resume_nodes(self, *names: str) -> None:
        self.signal_nodes(names, signal.SIGCONT)

    def kill_nodes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        self.signal_nodes(names, signal_number, "Z")
        for name in names:
            self.nodes[name]["pid"] = None

    def start_nodes(self, *names: str) -> None:
        for name in names:
            with open(self.data_directory / f"logs/{name}.log", "a") as log_file:
                self.nodes[name]["pid"] = subprocess.Popen(
                    self.nodes[name]["command"], stdout=log_file, stderr=log_file
                ).pid

    def copy_disk(self, name: str) -> None:
        """Take a crash-consistent copy of the node's data directory."""
        shutil.rmtree(self.directory / f"copy-{name}", ignore_errors=True)
        self.pause_nodes(name)
        subprocess.run(
            ["cp", "-a", self.nodes[name]["data_dir"], self.directory / f"copy-{name}"],
            check=True,
        )
        self.resume_nodes(name)

    def is_ready(self, name: str) -> bool:
        try:
            OPENER.open(
                self.nodes[name]["metrics_url"].replace("/metrics", "/readyz"),
                timeout=2,
            ).close()
        except OSError:
            return False
        return True

    def run_process(
        self, arguments: list[str], timeout_seconds: int
    ) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [
                "timeout",
                str(timeout_seconds),
                self.binary,
                *arguments,
                "--data-dir",
                self.data_directory,
            ],
            capture_output=True,
            check=False,
            text=True,
        )

    def run_command(self, *arguments: str) -> str:
        result = self.run_process(list(arguments), 90)
        return result.stdout + result.stderr

    def start_recorder(self, flags: list[str]) -> None:
        with open(self.directory / "summary.json", "w") as summary_file:
            self.recorder = subprocess.Popen(
                [
                    os.environ["HISTORY_BINARY"],
                    "-endpoints",
                    ",".join(self.endpoints),
                    "-token",
                    self.admin_key,
                    "-history",
                    self.directory / "history.jsonl",
                    *flags,
                ],
                stdout=summary_file,
                stderr=subprocess.PIPE,
                text=True,
            )
        atexit.register(self.recorder.kill)
        assert self.recorder.stderr
        log_event(self.recorder.stderr.readline().strip())

    def wait_for_summary(self) -> dict[str, Any]:
        log_event(self.recorder.communicate()[1].strip())
        summary: dict[str, Any] = json.loads(
            (self.directory / "summary.json").read_text()
        )
        for direction in ("writes", "reads"):
            log_event(
                f"{direction}: { {key: value for key, value in summary[direction].items() if 'by_collection' not in key} }"
            )
        log_event(
            f"operations={summary['operation_count']} recall={summary['recall_at_10']} violations={summary['violations']}"
        )
        return summary

    def stop_cluster(self) -> None:
        self.kill_nodes(*self.nodes)
        self.supervisor.kill()
        self.supervisor.wait()
