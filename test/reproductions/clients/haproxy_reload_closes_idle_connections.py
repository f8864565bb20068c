"""A reload of the shipped HAProxy fails the next request on a kept-alive connection, which chromadb does not repeat.

Trigger: the process gets the soft stop of a reload between two requests. --control omits the signal.
"""

import argparse
import signal
import time

from harness.client import NO_RESPONSE, Client
from harness.conditions import require, wait_until
from harness.haproxy import start_haproxy
from harness.manual_cluster import ManualCluster
from harness.runner import run_scenario


def check_reload(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory + "/cluster", options.port)
    node_client, proxy_port = cluster.start_server(), options.port + 90
    path = node_client.create_collection("notes") + "/upsert"
    nodes = {"server-0": node_client.port}
    proxy = start_haproxy(nodes, cluster.admin_key, directory, proxy_port)[1]
    client = Client(proxy_port, cluster.admin_key, is_persistent=True)
    body = {"ids": ["a"], "embeddings": [[1.0]]}
    client.post_until_accepted(path, body, 60)
    if not options.control:
        proxy.send_signal(signal.SIGUSR1)
        is_stopping = wait_until(
            lambda: Client(proxy_port).send_request("GET", "/")[0] == NO_RESPONSE, 60
        )
        require(is_stopping, "HAProxy has closed its listener")
    time.sleep(1)
    status, reply = client.send_request("POST", path, body)
    if not options.control:
        proxy.wait_for_exit()
    return status != 200, f"{status=} {reply=} on the kept-alive connection"


run_scenario(check_reload)
