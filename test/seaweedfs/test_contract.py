"""Run the Go object store contract tests against SeaweedFS, an independent S3 server."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import time
from pathlib import Path

import httpx
import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
START_TIMEOUT_SECONDS = 180
SERVICES = ["master", "volume", "filer", "s3"]
IDENTITY = {
    "name": "test",
    "credentials": [{"accessKey": "access", "secretKey": "secret"}],
    "actions": ["Admin", "Read", "Write", "List"],
}


def find_free_ports(flags):
    with contextlib.ExitStack() as listeners:
        return {
            flag: listeners.enter_context(
                socket.create_server(("127.0.0.1", 0))
            ).getsockname()[1]
            for flag in flags
        }


def create_bucket(filer_url, s3_url):
    """Return whether the bucket exists, stores data and is served."""
    with (
        contextlib.suppress(httpx.TransportError),
        httpx.Client(trust_env=False) as client,
    ):
        upload = client.put(f"{filer_url}/buckets/logvec/probe", content=bytes(4096))
        return upload.is_success and client.get(f"{s3_url}/logvec").status_code == 403
    return False


@pytest.fixture
def s3_url(tmp_path):
    config_path, log_path = tmp_path / "s3.json", tmp_path / "weed.log"
    config_path.write_text(json.dumps({"identities": [IDENTITY]}))
    ports = find_free_ports(
        f"{service}.{name}" for service in SERVICES for name in ["port", "port.grpc"]
    )
    command = ["weed", "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-dir=."]
    command += ["-master.telemetry=false", "-master.volumeSizeLimitMB=64"]
    command += ["-volume.max=32", "-s3", "-s3.port.iceberg=0"]
    command += [f"-s3.config={config_path}"]
    command += [f"-{flag}={port}" for flag, port in ports.items()]
    filer_url, url = (
        f"http://127.0.0.1:{ports[f'{name}.port']}" for name in SERVICES[2:]
    )
    with log_path.open("w") as log:
        process = subprocess.Popen(command, cwd=tmp_path, stdout=log, stderr=log)
    try:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not create_bucket(filer_url, url):
            if process.poll() is not None or time.monotonic() > deadline:
                pytest.fail(f"SeaweedFS is not ready:\n{log_path.read_text()}")
            time.sleep(0.5)
        yield url
    finally:
        process.kill()
        process.wait()
        shutil.rmtree(tmp_path)


@pytest.mark.skipif(
    not shutil.which("weed"),
    reason="weed is not in PATH; `make test-s3` installs SeaweedFS if micromamba is",
)
def test_contract(s3_url):
    arguments = ["-count=1", "-v", "-run=^Test(Contract|External.*)$/external"]
    result = subprocess.run(
        ["go", "test", "./internal/storage/objectstore", *arguments],
        cwd=REPOSITORY,
        env=os.environ | {"LOGVEC_TEST_S3_ENDPOINT": s3_url},
        capture_output=True,
        text=True,
        check=False,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert "--- PASS: TestContract/external/blobs" in result.stdout
    assert "--- PASS: TestExternalVersionedBucket" in result.stdout
