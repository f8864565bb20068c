"""The status page reports no problem while the object store is paused and a flush waits for it.

Trigger: the store gets SIGSTOP. --control pauses a server instead, which the page reports.
"""

import argparse
import base64
import urllib.request

from harness.conditions import require, wait_until
from harness.runner import run_scenario
from harness.supervised_cluster import ONE_SERVER_FLAGS, start_supervised_cluster

TIMEOUT_SECONDS = 20


def check_page(directory: str, options: argparse.Namespace) -> tuple[object, str]:
    flags = ONE_SERVER_FLAGS + " --servers=3 --flush-age=1s"
    with start_supervised_cluster(directory, options.port, flags) as cluster:
        credentials = base64.b64encode(f"admin:{cluster.admin_key}".encode()).decode()
        request = urllib.request.Request(
            f"http://127.0.0.1:{cluster.list_nodes('server')[0].metrics_port}/status",
            headers={"Authorization": "Basic " + credentials},
        )

        def has_problem() -> bool:
            with urllib.request.urlopen(request, timeout=30) as response:
                return b'class="problem"' in response.read()

        require(wait_until(lambda: not has_problem(), 30), "a page without a problem")
        client = cluster.clients[0]
        path = client.create_collection("notes")
        body = {"ids": ["a"], "embeddings": [[1]]}
        client.require_success("POST", path + "/add", body)
        node = cluster.list_nodes("server" if options.control else "objectstore")[-1]
        node.pause()
        is_reported = bool(wait_until(has_problem, TIMEOUT_SECONDS, 1))
        return not is_reported, f"within {TIMEOUT_SECONDS} s: {is_reported=}"


run_scenario(check_page)
