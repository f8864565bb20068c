"""Run the reproduction scripts, each on its own cluster.

A script exits with 1 if it shows its bug, with 0 if the promise holds, and with 2 after a
harness error. EX_UNAVAILABLE skips its test, with the last line of output as the reason.
It imports the package harness, and takes the binary from LOGVEC_BINARY, and its first port from --port.
"""

import concurrent.futures
import contextlib
import os
import queue
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
# No other test suite runs at the same time.
FIRST_PORT, PORTS_PER_SCRIPT = 9000, 200
# The scripts' slot counts and pool sizes assume this many cores. They leave them mostly idle.
CORES_PER_SCRIPT, MAX_JOB_COUNT = 8, 8
TIMEOUT_SECONDS, PORT_TIMEOUT_SECONDS = 900, 30


def wait_for_free_ports(first_port):
    """Wait for the previous script's nodes, which can outlive it, to release their ports."""
    deadline = time.monotonic() + PORT_TIMEOUT_SECONDS
    for port in range(first_port, first_port + PORTS_PER_SCRIPT):
        while time.monotonic() < deadline:
            with (
                contextlib.suppress(OSError),
                socket.create_server(("127.0.0.1", port)),
            ):
                break
            time.sleep(0.2)


def run_script(command, job_index):
    """Return the exit status and the output of command, a script with its arguments."""
    script, *arguments = command.split()
    cores = sorted(os.sched_getaffinity(0))
    cpu_list = {
        str(cores[(job_index * CORES_PER_SCRIPT + offset) % len(cores)])
        for offset in range(CORES_PER_SCRIPT)
    }
    first_port = FIRST_PORT + job_index * PORTS_PER_SCRIPT
    wait_for_free_ports(first_port)
    arguments += ["--port", str(first_port)]
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen(
            ["taskset", "-c", ",".join(cpu_list), sys.executable, "-u"]
            + [DIRECTORY / script, *arguments],
            stdout=output,
            stderr=output,
            env={
                "LOGVEC_BINARY": str(DIRECTORY.parents[1] / "bin" / "logvec"),
                **os.environ,
                "PYTHONPATH": f"{DIRECTORY}:{DIRECTORY.parents[1]}/clients/python",
                "ANONYMIZED_TELEMETRY": "False",
                "AWS_EC2_METADATA_DISABLED": "true",
            },
            start_new_session=True,
        )
        try:
            process.wait(TIMEOUT_SECONDS)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        output.seek(0)
        return process.returncode, output.read()


@pytest.fixture(scope="session")
def script_results(request):
    """Start the scripts of all selected tests, and yield a future for each command."""
    if sys.platform != "linux":
        pytest.skip("the reproduction scripts need Linux")
    job_count = min(MAX_JOB_COUNT, max(1, len(os.sched_getaffinity(0)) // 4))
    job_indexes = queue.Queue()
    for job_index in range(job_count):
        job_indexes.put(job_index)

    def run_job(command):
        job_index = job_indexes.get()
        try:
            return run_script(command, job_index)
        finally:
            job_indexes.put(job_index)

    commands = [
        item.callspec.params["command"]
        for item in request.session.items
        if "script_results" in item.fixturenames
    ]
    executor = concurrent.futures.ThreadPoolExecutor(job_count)
    yield {command: executor.submit(run_job, command) for command in commands}
    executor.shutdown(cancel_futures=True)
