"""At max_stored_bytes, a patch that only removes a key gets 422, although docs/guide/api.md lets such updates continue.

--control removes the key with an update.
"""

import argparse

from harness.conditions import require, wait_until
from harness.runner import run_scenario
from harness.supervised_cluster import ONE_SERVER_FLAGS, start_supervised_cluster


def check_removal(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    with start_supervised_cluster(directory, options.port, ONE_SERVER_FLAGS) as cluster:
        admin = cluster.clients[0]
        key, database_path = admin.create_tenant("acme")
        client = admin.with_options(key=key)
        path = client.create_collection("notes", database_path)
        record = {
            "ids": ["a"],
            "embeddings": [[1.0]],
            "metadatas": [{"text": "x" * 10_000}],
        }
        client.require_success("POST", path + "/add", record)
        admin.require_success(
            "PATCH", "/api/v2/tenants/acme/quota", {"max_stored_bytes": 1000}
        )
        is_at_quota = wait_until(
            lambda: client.send_request("POST", path + "/upsert", record)[0] == 422,
            60,
            0.5,
        )
        require(is_at_quota, "status=422 for an upsert")
        route, fields = (
            ("update", {"metadatas": [{"text": None}]})
            if options.control
            else ("patch", {"metadata": {"text": None}})
        )
        status, reply = client.send_request(
            "POST", f"{path}/{route}", {"ids": ["a"], **fields}
        )
        require(status in (200, 422), f"status 200 or 422, got {status=} {reply}")
        return status == 422, f"{route}: {status=} {reply}"


run_scenario(check_removal)
