"""A restored tenant has the records_written of a deleted tenant of the same name.

Trigger: tenants delete their collections. A proxy then delays the upload of a backup's first
checkpoint, while six tenants are deleted and created again. Three others are replaced before the backup, and with
--control all are. The backup has pinned its checkpoints before that upload, so each tenant has one valid state.
"""

import argparse
import concurrent.futures
import threading
import time

from harness.conditions import require, wait_until
from harness.manual_cluster import ManualCluster
from harness.node import start_nodes
from harness.runner import run_scenario
from harness.store_proxy import StoreRequest, StoreResponse, start_store_proxy

TENANT_NAMES = [f"tenant-{index}" for index in range(9)]


def run_test(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    upload_started, upload_allowed = threading.Event(), threading.Event()

    def delay_checkpoint(request: StoreRequest) -> StoreResponse:
        if request.command == "PUT" and "/checkpoints/" in request.path:
            upload_started.set()
            upload_allowed.wait(60)
        return request.forward_to_store()

    cluster = ManualCluster(
        directory,
        options.port,
        LOGVEC_S3_ENDPOINTS=f"http://127.0.0.1:{options.port + 2}",
    )
    start_store_proxy(options.port + 2, options.port, delay_checkpoint)
    flags = ["--shards=3", "--backup-interval=0"]  # Only one backup uploads.
    servers = start_nodes(cluster.define_founders("server", ["server-0"], *flags))
    cluster.set_seeds(servers)
    client, executor = (
        cluster.create_client(servers[0]),
        concurrent.futures.ThreadPoolExecutor(16),
    )
    for name in TENANT_NAMES:
        client.require_success("POST", "/api/v2/tenants", {"name": name})
        client.require_success(
            "POST", f"/api/v2/tenants/{name}/databases", {"name": "main"}
        )
        path = f"/api/v2/tenants/{name}/databases/main/collections"
        for index in range(6):
            client.require_success(
                "POST",
                f"{path}/{client.require_success('POST', path, {'name': f'notes-{index}'})['id']}/add",
                {"ids": ["a"], "embeddings": [[1, 2]]},
            )
            client.require_success("DELETE", f"{path}/notes-{index}")
    time.sleep(3)  # The data shards drop the collections.

    def recreate_tenant(name):
        require(
            wait_until(
                lambda: (
                    client.send_request("DELETE", f"/api/v2/tenants/{name}")[0]
                    in (200, 404)
                ),
                30,
            ),
            "the deletion",
        )
        client.require_success("POST", "/api/v2/tenants", {"name": name})

    def read_tenants(client):
        """Return the database count and records_written. Only a first tenant has a database."""
        return [
            (
                len(client.require_success("GET", f"{path}/databases")),
                client.require_success("GET", f"{path}/usage")["records_written"],
            )
            for path in (f"/api/v2/tenants/{name}" for name in TENANT_NAMES)
        ]

    first_tenants = read_tenants(client)
    early_count = len(TENANT_NAMES) if options.control else 3
    list(executor.map(recreate_tenant, TENANT_NAMES[:early_count]))
    backup = executor.submit(cluster.run_command, "backup", "create")
    require(upload_started.wait(60), "the first checkpoint")
    list(executor.map(recreate_tenant, TENANT_NAMES[early_count:]))
    time.sleep(2)
    upload_allowed.set()
    require(backup.result()[0] == 0, f"backup create: {backup.result()}")
    second_tenants = read_tenants(client)
    require(first_tenants == [(1, 6)] * len(TENANT_NAMES), f"{first_tenants=}")
    require(second_tenants == [(0, 0)] * len(TENANT_NAMES), f"{second_tenants=}")
    result = cluster.run_command(
        "restore",
        "--backup=latest",
        f"--from-s3-endpoints=http://127.0.0.1:{options.port}",
        "--s3-prefix=restored/",
    )
    require(result[0] == 0, f"restore: {result}")
    servers[0].stop()
    del cluster.environment["LOGVEC_SEEDS"]
    (restored,) = start_nodes(
        cluster.define_founders(
            "server", ["restored-0"], "--shards=3", "--s3-prefix=restored/"
        )
    )
    time.sleep(3)
    actual = read_tenants(cluster.create_client(restored))
    expected = second_tenants[:early_count] + first_tenants[early_count:]
    return actual != expected, f"{expected=}; got {actual=}"


if __name__ == "__main__":
    run_scenario(run_test)
