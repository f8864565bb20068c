"""A rollback returns a deleted tenant with its keys, because the deletion does not wait for api-keys/revoked.

Trigger: the object store refuses writes of that object while a tenant is deleted. The log's disk then returns to an
earlier copy, and the loss is accepted. --control lets the store take the write.
"""

import argparse
import threading
import time

from harness.conditions import wait_until
from harness.manual_cluster import ManualCluster
from harness.rollback import copy_directories, restore_directories
from harness.runner import run_scenario
from harness.store_proxy import StoreRequest, StoreResponse, start_store_proxy


def check_key(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    is_refusing = threading.Event()

    def refuse_revocations(request: StoreRequest) -> StoreResponse:
        if (
            is_refusing.is_set()
            and request.command == "PUT"
            and "api-keys/revoked" in request.path
        ):
            return 503, [], b""
        return request.forward_to_store()

    cluster = ManualCluster(directory, options.port)
    start_store_proxy(options.port + 2, options.port, refuse_revocations)
    admin = cluster.start_server(f"--s3-endpoints=http://127.0.0.1:{options.port + 2}")
    key, database_path = admin.create_tenant("acme")
    path = admin.create_collection("notes", database_path)
    servers = [cluster.nodes["server-0"]]
    copy_directories(servers)
    if not options.control:
        is_refusing.set()
    deletion_status = admin.send_request("DELETE", "/api/v2/tenants/acme")[0]
    if deletion_status != 200:
        return False, f"the deletion was not acknowledged: {deletion_status=}"
    time.sleep(4)
    restore_directories(cluster, servers)
    is_refusing.clear()
    time.sleep(4)
    client = admin.with_options(key=key)
    is_accepted = wait_until(
        lambda: client.send_request("GET", path + "/count")[0] == 200, 10, 0.5
    )
    return bool(
        is_accepted
    ), f"the deleted tenant's key reads its collection: {bool(is_accepted)}"


run_scenario(check_key)
