"""Faults within the documented fault model."""

import collections
import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from local_cluster import LocalCluster, get_thread_states, log_event


class FaultInjector:
    """Each inject_* method causes one fault and ends it."""

    def __init__(self, cluster: LocalCluster, maximum_pause_seconds: float) -> None:
        self.cluster, self.maximum_pause_seconds = cluster, maximum_pause_seconds
        self.targets: list[str] = []

    def select_node(self, role: str) -> str:
        names = self.cluster.get_names(role)
        # Faults of the cache must not also damage a log node's state.
        names = [
            name
            for name in names
            if role == "log" or "log" not in self.cluster.nodes[name]["roles"]
        ] or names
        self.targets.append(
            random.choice([name for name in names if name not in self.targets] or names)
        )
        return self.targets[-1]

    def select_minority(self) -> list[str]:
        return [self.select_node("log")]

    def select_duration(self) -> float:
        return min(
            self.maximum_pause_seconds,
            random.choices([1, 2, 4, 8, 12, 20, 60], [8, 8, 6, 3, 3, 2, 1])[0],
        )

    def pause_for(self, names: list[str], seconds: float) -> None:
        log_event(f"  pause {names} for {seconds:.1f} s")
        self.cluster.pause_nodes(*names)
        time.sleep(seconds)
        self.cluster.resume_nodes(*names)

    def damage_files(self, name: str, pattern: str) -> None:
        paths = sorted(
            path
            for path in Path(self.cluster.nodes[name]["data_dir"]).glob(pattern)
            if path.is_file() and path.stat().st_size
        )
        is_truncation = random.random() < 0.4
        if name.startswith("log") and paths:
            paths = [random.choice([paths[-1], random.choice(paths)])]
        for path in paths:
            content = bytearray(path.read_bytes())
            used_length = max(1, len(content.rstrip(b"\0")))
            if is_truncation:
                del content[random.randrange(used_length) :]
            else:
                for _ in range(
                    1 if name.startswith("log") else 1 + used_length // 20000
                ):
                    content[random.randrange(used_length)] ^= 1 << random.randrange(8)
            path.write_bytes(content)
        log_event(
            f"  {'truncated' if is_truncation else 'bit-flipped'} {len(paths)} files of {name}: {[path.name for path in paths[:1]]}"
        )

    def crash_nodes(
        self, names: list[str], change_disk: Callable[[str], None] = lambda name: None
    ) -> None:
        # One process can have several of the selected roles.
        names = list(dict.fromkeys(names))
        log_event(f"  kill {names}")
        self.cluster.kill_nodes(*names)
        for name in names:
            change_disk(name)
        time.sleep(random.choice([0, 0.3, 1, 3, 6]))
        self.cluster.start_nodes(*random.sample(names, len(names)))

    def inject_kill_log(self) -> None:
        self.crash_nodes(self.select_minority())

    def inject_kill_query(self) -> None:
        self.crash_nodes([self.select_node("query")])

    def inject_kill_compactor(self) -> None:
        self.crash_nodes([self.select_node("compactor")])

    def inject_kill_store(self) -> None:
        self.crash_nodes(["objectstore-0"])

    def inject_kill_all(self) -> None:
        self.crash_nodes(list(self.cluster.nodes))

    def inject_kill_two_nodes(self) -> None:
        name = self.select_node("log")
        self.crash_nodes(
            [
                name,
                random.choice([other for other in self.cluster.nodes if other != name]),
            ]
        )

    def inject_pause_log(self) -> None:
        self.pause_for(self.select_minority(), self.select_duration())

    def inject_pause_majority(self) -> None:
        minority = self.select_minority()
        self.pause_for(
            [name for name in self.cluster.get_names("log") if name not in minority],
            random.choice([2, 9.3, 9.7, 10, 11]),
        )

    def inject_pause_query(self) -> None:
        self.pause_for([self.select_node("query")], self.select_duration())

    def inject_pause_log_and_query(self) -> None:
        self.pause_for(
            [self.select_node("log"), self.select_node("query")], self.select_duration()
        )

    def inject_pause_store(self) -> None:
        self.pause_for(["objectstore-0"], self.select_duration())

    def set_store_faults(self, rate: float) -> None:
        """Use the fault injection of the local object store, with the credentials that `logvec up` has generated."""
        user = ":".join(
            (self.cluster.data_directory / f"credentials/s3-{name}-key")
            .read_text()
            .strip()
            for name in ("access", "secret")
        )
        body = json.dumps(
            {"error_rate": rate, "lost_reply_rate": rate, "cut_upload_rate": rate}
        )
        subprocess.run(
            [
                "curl",
                "-fsS",
                "--noproxy",
                "*",
                "-X",
                "PUT",
                "--aws-sigv4",
                "aws:amz:us-east-1:s3",
                "--user",
                user,
                "-d",
                body,
                "-H",
                "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                f"{self.cluster.store_endpoint}/logvec/.faults",
            ],
            check=True,
        )

    def inject_store_errors_and_kill_log(self) -> None:
        self.set_store_faults(random.choice([0.05, 0.3]))
        time.sleep(4)
        self.inject_kill_log()
        time.sleep(2)
        self.set_store_faults(0)

    def inject_empty_log(self) -> None:
        self.crash_nodes(self.select_minority(), self.cluster.empty_disk)

    def inject_empty_caches(self) -> None:
        self.crash_nodes(
            [self.select_node("query"), self.select_node("compactor")],
            self.cluster.empty_disk,
        )

    def restore_older_copies(self, names: list[str]) -> None:
        for name in set(names):
            self.cluster.copy_disk(name)
        time.sleep(random.choice([0.1, 0.5, 2, 7]))
        self.crash_nodes(names, self.cluster.restore_disk)

    def inject_rollback_log(self) -> None:
        self.restore_older_copies(self.select_minority())

    def inject_rollback_caches(self) -> None:
        self.restore_older_copies(
            [self.select_node("query"), self.select_node("compactor")]
        )

    def inject_rollback_log_and_kill_all(self) -> None:
        target = self.select_node("log")
        self.cluster.copy_disk(target)
        time.sleep(2)
        self.crash_nodes(
            list(self.cluster.nodes),
            lambda name: self.cluster.restore_disk(name) if name == target else None,
        )

    def inject_damage_wal(self) -> None:
        self.crash_nodes(
            self.select_minority(),
            lambda name: self.damage_files(name, "state/wal/*.wal"),
        )

    def inject_damage_checkpoint(self) -> None:
        self.crash_nodes(
            self.select_minority(),
            lambda name: self.damage_files(
                name, "state/checkpoint/" + random.choice(["*.sst", "MANIFEST*", "*"])
            ),
        )

    def inject_damage_two_checkpoints(self) -> None:
        self.crash_nodes(
            [self.select_node("log"), self.select_node("log")],
            lambda name: self.damage_files(name, "state/checkpoint/*.sst"),
        )

    def inject_damage_caches(self) -> None:
        self.crash_nodes(
            [self.select_node("query"), self.select_node("compactor")],
            lambda name: self.damage_files(
                name, random.choice(["**/*", "**/*.ranges"])
            ),
        )

    def inject_damage_running_log(self) -> None:
        """The final restart verifies the whole disk, so that undetected damage does not accumulate on a majority."""
        name = self.select_node("log")
        self.cluster.pause_nodes(name)
        for _ in range(10):
            self.damage_files(
                name,
                random.choice(
                    ["state/wal/*.wal", "state/wal/*.wal", "state/checkpoint/*.sst"]
                ),
            )
        self.cluster.resume_nodes(name)
        self.inject_kill_query()
        time.sleep(5)
        self.crash_nodes([name])

    def inject_log_fault_during_store_pause(self) -> None:
        self.cluster.pause_nodes("objectstore-0")
        time.sleep(random.choice([0, 0.5, 2]))
        random.choice(
            [
                self.inject_kill_log,
                self.inject_rollback_log,
                self.inject_empty_log,
                self.inject_damage_wal,
            ]
        )()
        time.sleep(2)
        self.cluster.resume_nodes("objectstore-0")

    def inject_nothing(self) -> None:
        time.sleep(4)

    def inject_restart_log(self) -> None:
        name = self.select_node("log")
        self.cluster.kill_nodes(name, signal_number=signal.SIGTERM)
        self.cluster.start_nodes(name)

    def inject_pause_compactor(self) -> None:
        self.pause_for([self.select_node("compactor")], random.choice([6, 12]))

    def inject_pause_two_logs(self) -> None:
        self.pause_for(
            [self.select_node("log"), self.select_node("log")],
            random.choice([3, 9.5, 11]),
        )

    def inject_stall_log(self) -> None:
        name = self.select_node("log")
        for _ in range(8):
            self.cluster.pause_nodes(name)
            time.sleep(random.uniform(0.2, 0.9))
            self.cluster.resume_nodes(name)
            time.sleep(random.uniform(0.02, 0.2))

    def inject_lose_log(self) -> None:
        """The node stays down beyond --replacement-delay, and returns with its old disk or an empty one."""
        name = self.select_node("log")
        self.cluster.kill_nodes(name)
        time.sleep(
            int(self.cluster.nodes[name]["options"]["replacement-delay"].rstrip("s"))
            + random.choice([1, 3, 12])
        )
        log_event(
            "  "
            + next(
                (
                    line
                    for line in self.cluster.run_command(
                        "cluster", "status"
                    ).splitlines()
                    if line.startswith(name + " ")
                ),
                "",
            )
        )
        if random.random() < 0.6:
            self.cluster.empty_disk(name)
        self.cluster.start_nodes(name)

    def inject_restore_old_disk(self) -> None:
        """Swap a node's disk with a copy from an earlier call, which predates other faults and membership changes."""
        for name in self.cluster.get_names("log"):
            if not (self.cluster.directory / f"old-{name}").exists():
                self.cluster.copy_disk(name)
                os.rename(
                    self.cluster.directory / f"copy-{name}",
                    self.cluster.directory / f"old-{name}",
                )
        name = self.select_node("log")
        old_path, copy_path = (
            self.cluster.directory / f"old-{name}",
            self.cluster.directory / f"copy-{name}",
        )

        def swap_disk(_: str) -> None:
            os.rename(old_path, copy_path)
            subprocess.run(
                [
                    "cp",
                    "-a",
                    random.choice([self.cluster.nodes[name]["data_dir"], copy_path]),
                    old_path,
                ],
                check=True,
            )
            self.cluster.restore_disk(name)

        self.targets += list(self.cluster.nodes) if random.random() < 0.25 else []
        self.crash_nodes(
            list(set(self.targets)),
            lambda other: swap_disk(name) if other == name else None,
        )

    def inject_replace_log(self) -> None:
        """The node is lost permanently. A successor with a new name starts at its addresses, before or after --replacement-delay."""
        name = self.select_node("log")
        node, successor = (
            self.cluster.nodes[name],
            f"{name[:5]}-{random.randrange(10**4)}",
        )
        self.cluster.kill_nodes(name)
        self.cluster.empty_disk(name)
        shutil.rmtree(self.cluster.directory / f"old-{name}", ignore_errors=True)
        replacement_time = (
            time.monotonic() + int(node["options"]["replacement-delay"].rstrip("s")) + 5
        )
        time.sleep(random.choice([2, replacement_time - time.monotonic()]))
        seeds = ",".join(
            self.cluster.nodes[other]["options"]["listen"]
            for other in self.cluster.get_names("log")
            if other != name
        )
        node["command"] = [
            word
            for word in node["command"]
            if not word.startswith(
                (
                    "--name=",
                    "--initial-cluster=",
                    "--seeds=",
                    "--shards=",
                    "--replication-factor=",
                )
            )
        ]
        node["command"] += [f"--name={successor}", f"--seeds={seeds}"]
        self.cluster.nodes[successor], self.targets = (
            self.cluster.nodes.pop(name),
            [successor],
        )
        log_event(f"  {successor} replaces {name}")
        self.cluster.start_nodes(successor)
        time.sleep(max(0, replacement_time - time.monotonic()))
        if not self.wait_for_recovery() and random.random() < 0.5:
            log_event(
                "  " + self.cluster.run_command("cluster", "remove", name).strip()
            )

    def inject_drain_log(self) -> None:
        name = self.select_node("log")
        for command in ("drain", "add"):
            log_event(
                f"  {command} {name}: {self.cluster.run_command('cluster', command, name).strip()[-100:]}"
            )

    def inject_abort_snapshots(self) -> None:
        """An emptied node receives snapshots while the other nodes lose their leaderships in turn."""
        name = self.select_node("log")
        self.crash_nodes([name], self.cluster.empty_disk)
        if hasattr(self.cluster, "proxy"):
            self.cluster.limit_traffic(name, "in", 1_500_000)
        for _ in range(6):
            time.sleep(random.uniform(0.3, 1.5))
            self.pause_for([self.select_node("log")], 1.2)
        if hasattr(self.cluster, "proxy"):
            self.cluster.limit_traffic(None)

    def fill_disks(self, names: list[str]) -> None:
        for _ in range(random.choice([20, 60])):
            for name in names:
                self.cluster.fill_disk(name)
            time.sleep(0.2)
        for name in names:
            self.cluster.free_disk(name)

    def inject_full_log(self) -> None:
        self.fill_disks([self.select_node("log")])

    def inject_full_logs(self) -> None:
        self.fill_disks(
            [
                self.select_node("log")
                for _ in self.cluster.get_names("log")[random.randrange(2) :]
            ]
        )

    def inject_full_caches(self) -> None:
        self.fill_disks([self.select_node("query"), self.select_node("compactor")])

    def cut_node(self, name: str) -> None:
        directions = random.choice(["in,out", "in,out", "in", "out"])
        log_event(f"  cut {name} {directions}")
        self.cluster.limit_traffic(name, directions)
        time.sleep(max(3, self.select_duration()))
        self.cluster.limit_traffic(None)

    def inject_cut_log(self) -> None:
        self.cut_node(self.select_node("log"))

    def inject_cut_query(self) -> None:
        self.cut_node(self.select_node("query"))

    def is_recovered(self) -> bool:
        if not all(
            map(
                self.cluster.is_ready,
                self.cluster.get_names("log") + self.cluster.get_names("query"),
            )
        ):
            return False
        try:
            status = json.loads(self.cluster.run_command("cluster", "status", "--json"))
        except ValueError:
            return False
        return all(
            shard.get("leader")
            and len(shard["replicas"] or []) == status["replication_factor"]
            and not shard.get("learners")
            and sorted(shard["replicas"]) == sorted(shard["target"])
            for shard in status["shards"]
        )

    def wait_for_recovery(self) -> str | None:
        """Return an error message, or None after 1.5 s with every replica present."""
        start_time = last_failure_time = time.monotonic()
        while time.monotonic() - last_failure_time < 1.5:
            time.sleep(0.3)
            if exited := [
                name
                for name, node in self.cluster.nodes.items()
                if get_thread_states(node["pid"]) <= {"Z"}
            ]:
                return f"{exited} exited without a signal"
            if not self.is_recovered():
                last_failure_time = time.monotonic()
            if last_failure_time - start_time > 90:
                return f"no recovery within 90 s: {self.cluster.run_command('cluster', 'status')}"
        log_event(f"  recovered after {last_failure_time - start_time:.1f} s")
        return None

    def run_schedule(
        self, duration_seconds: float, kinds: list[str]
    ) -> tuple[collections.Counter[str], str | None]:
        counts: collections.Counter[str] = collections.Counter()
        pending: list[str] = []
        error: str | None = None
        end_time = time.monotonic() + duration_seconds
        with open(
            self.cluster.directory / "faults.jsonl", "w", buffering=1
        ) as fault_file:
            while (
                time.monotonic() < end_time
                and not error
                and self.cluster.recorder.poll() is None
            ):
                pending = pending or random.sample(kinds, len(kinds))
                kind, self.targets, start_time = pending.pop(), [], time.time()
                log_event(f"fault {kind}")
                getattr(self, f"inject_{kind}")()
                counts[kind] += 1
                fault_end_time, error = time.time(), self.wait_for_recovery()
                endpoints = [
                    self.cluster.endpoints.index("http://" + address)
                    for name in self.targets
                    if (
                        address := self.cluster.nodes[name]["options"].get(
                            "http-listen"
                        )
                    )
                ]
                print(
                    json.dumps(
                        {
                            "kind": kind,
                            "targets": self.targets,
                            "endpoints": endpoints,
                            "start": start_time,
                            "end": fault_end_time,
                            "recovered": time.time(),
                        }
                    ),
                    file=fault_file,
                )
        return counts, error
