"""A replica cannot move to a restarted upgraded log node while a node of 49a45f1 leads its shard.

Trigger: one of four log nodes is upgraded and restarted once more, and the other node of its zone is killed.
--control omits that restart. --case selects another kind of move. Afterwards all nodes are upgraded and all
acknowledged records are read. Needs the operations_support.py of test/reproductions/operations.
"""

import itertools
import signal
import threading

from operations_support import (
    Cluster,
    get_binary,
    get_release_binary,
    require,
    run_scenario,
    start_nodes,
    wait_until,
)


def upgrade_node(node):
    node.stop()
    node.arguments[0] = get_binary()
    node.start().wait_until_ready()


def run_test(directory, options):
    cluster = Cluster(
        directory,
        options.port,
        get_release_binary("49a45f1"),
        LOGVEC_REPLACEMENT_DELAY="15s",
    )
    nodes = start_nodes(
        cluster.define_founders(
            "log", [f"log-{index}" for index in range(4)], "--shards=4"
        )
    )
    cluster.set_seeds(nodes[:3])
    api = cluster.get_api(start_nodes([cluster.define_node("query", "query-0")])[0])
    acknowledged = {
        api.create_collection(f"notes-{index}"): set() for index in range(12)
    }
    stopped, failures = threading.Event(), []

    def write_records():
        for index, path in enumerate(itertools.cycle(acknowledged)):
            if stopped.wait(0.01):
                return
            status, _ = api.send(
                "POST",
                path + "/upsert",
                {"ids": [str(index)], "embeddings": [[index, 1]]},
            )
            acknowledged[path].add(str(index)) if status == 200 else failures.append(
                status
            )

    writer = threading.Thread(target=write_records, daemon=True)
    writer.start()
    for _ in range(1 if options.control else 2):
        upgrade_node(nodes[0])
    removed = nodes.pop()
    if options.case == "add":
        nodes += start_nodes(
            [cluster.define_node("log", "log-4", "--zone=zone-0", binary=get_binary())]
        )
        require(
            cluster.run_command("cluster", "add", "log-4", timeout=45)[0] == 0,
            "cluster add",
        )
    if options.case == "drain":
        require(
            cluster.run_command("cluster", "drain", removed.name, timeout=45)[0] == 0,
            "cluster drain",
        )
    removed.stop(signal.SIGKILL)

    def is_replaced():
        shards = require(wait_until(cluster.get_status, 60), "cluster status")["shards"]
        return all(
            sorted(shard["replicas"] or []) == sorted(shard["target"])
            and removed.name not in shard["target"]
            for shard in shards
        )

    if not wait_until(is_replaced, 45, 1):
        return True, "expected no replica on the killed node after 45 s"
    nodes[0].stop(signal.SIGKILL)
    for node in nodes:
        upgrade_node(node)
    stopped.set()
    writer.join()
    missing_count = sum(
        len(ids - set(api.call("POST", path + "/get", {"include": []})["ids"]))
        for path, ids in acknowledged.items()
    )
    return (
        missing_count,
        f"missing_count={missing_count} of {sum(map(len, acknowledged.values()))}; failures={failures}",
    )


run_scenario(
    run_test,
    lambda parser: parser.add_argument(
        "--case", choices=["kill", "add", "drain"], default="kill"
    ),
)
