"""Slot moves in the background of a run."""

import random
import threading

from local_cluster import LocalCluster, log_event


class Resharder:
    """Sets a random shard count from 1 to maximum_shard_count, whenever the previous one is reached or its command times out."""

    def __init__(self, cluster: LocalCluster, maximum_shard_count: int) -> None:
        self.cluster, self.maximum_shard_count = cluster, maximum_shard_count
        self.shard_count = 0
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.run_commands, daemon=True)
        self.thread.start()

    def run_reshard(self, timeout_seconds: int) -> bool:
        result = self.cluster.run_process(
            ["cluster", "reshard", "--shards", str(self.shard_count)], timeout_seconds
        )
        last_lines = (result.stdout + result.stderr).splitlines()[-1:]
        log_event(f"reshard {self.shard_count}: {result.returncode} {last_lines}")
        return result.returncode == 0

    def run_commands(self) -> None:
        while not self.stop_event.wait(0.2):
            self.shard_count = random.randint(1, self.maximum_shard_count)
            self.run_reshard(random.choice([3, 10, 30]))

    def stop_commands(self) -> None:
        self.stop_event.set()
        self.thread.join()

    def finish_moves(self) -> str | None:
        """Return an error message unless the last shard count is reached."""
        if self.run_reshard(120):
            return None
        return f"shard_count={self.shard_count} was not reached within 120 s"
