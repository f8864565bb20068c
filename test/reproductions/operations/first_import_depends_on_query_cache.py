"""An import without --merge needs its collection in a query node's caches, so it fails where plain upserts succeed.

Trigger: the collection's IDs exceed --disk-cache-bytes. --control sets --merge, whose upserts are unconditional.
"""

import argparse
import subprocess
import time
from pathlib import Path

from harness.processes import create_environment, get_binary
from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster


def check_import(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    path = Path(directory, "notes.jsonl")
    with path.open("w") as file:
        for index in range(options.record_count):
            embedding = f"[{index % 977},{index % 13},1,2]"
            file.write(f'{{"id":"{index:0100}","embedding":{embedding}}}\n')
    flags = (
        "--no-restart --servers=1 --shards=1 --object-latency=none --wal-bytes=256MiB "
        f"--query-cache-bytes={options.query_cache} --disk-cache-bytes={options.disk_cache}"
    )
    with start_supervised_cluster(directory, options.port, flags) as cluster:
        command = [get_binary(), "import", str(path), "--collection=notes"]
        command += ["--retry-timeout=10s", f"--data-dir={cluster.directory}"]
        start_time = time.monotonic()
        run = subprocess.run(
            command + ["--merge"] * options.control,
            capture_output=True,
            text=True,
            env=create_environment(),
            timeout=400,
            check=False,
        )
        seconds = round(time.monotonic() - start_time)
        output = (run.stderr + run.stdout)[-450:].strip()
        return run.returncode, f"exit_status={run.returncode} {seconds=} {output=}"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--record-count", type=int, default=400_000)
    parser.add_argument("--query-cache", default="64MiB")
    parser.add_argument("--disk-cache", default="16MiB")


run_scenario(check_import, add_arguments)
