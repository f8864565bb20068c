"""After a detected rollback, the latest disks stop the shards that had lost nothing.

Trigger: three log nodes run on earlier disks, where the intact shards elect leaders and record their empty entries.
They then get their latest disks, and commits/ is not deleted. --control never starts the earlier disks.
"""

import os
import shutil
import signal
import subprocess
import time

from operations_support import (
    Cluster,
    get_binary,
    require,
    run_scenario,
    start_nodes,
    wait_until,
)


def run_test(directory, options):
    cluster = Cluster(directory, options.port, get_binary())
    log_nodes = cluster.define_founders(
        "log", ["log-0", "log-1", "log-2"], "--shards=3"
    )
    cluster.set_seeds(log_nodes)
    query_node = cluster.define_node("query", "query-0")
    start_nodes([*log_nodes, query_node])
    api = cluster.get_api(query_node)
    path = api.create_collection("memories")
    api.call("POST", path + "/add", {"ids": ["deleted"], "embeddings": [[1, 2]]})
    time.sleep(4)  # The initial leader transfers end, so the other shards are idle.
    for node in log_nodes:
        node.process.send_signal(signal.SIGSTOP)
        os.waitpid(node.process.pid, os.WUNTRACED)
    for node in log_nodes:
        subprocess.run(
            ["cp", "-a", node.directory, node.directory + ".copy"], check=True
        )
    for node in log_nodes:
        node.process.send_signal(signal.SIGCONT)

    def is_delete_acknowledged():
        return api.send("POST", path + "/delete", {"ids": ["deleted"]})[0] == 200

    require(wait_until(is_delete_acknowledged, 120), "status=200 for delete")
    time.sleep(2)  # Several upload intervals of commit records.
    for node in log_nodes:
        node.process.kill()
    for node in log_nodes:
        node.stop()
    if not options.control:
        for node in log_nodes:
            os.rename(node.directory, node.directory + ".latest")
            os.rename(node.directory + ".copy", node.directory)
            node.start()
        time.sleep(8)
        for node in log_nodes:
            node.stop()
            shutil.rmtree(node.directory)
            os.rename(node.directory + ".latest", node.directory)
    for node in log_nodes:
        node.start()
    is_ready = bool(wait_until(lambda: all(node.is_ready() for node in log_nodes), 15))
    return not is_ready, f"expected is_ready=True on the latest disks; got {is_ready}"


if __name__ == "__main__":
    run_scenario(run_test)
