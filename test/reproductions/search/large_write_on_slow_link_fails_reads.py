"""Reads get 503 while a large unflushed write crosses a slow link from the log node.

Trigger: a restarted query node reads a write of 16 MB at 1 MB/s. --control uses 100 MB/s.
"""

from stress_support import Cluster, HarnessError, run_main, send_request, wait_until

RECORD_COUNTS, DOCUMENT_BYTES = {"large": 640, "probe": 1}, 25_000


def run_scenario(arguments):
    flags = "--log-nodes 1 --query-nodes 1 --compactors 0 --shards 1 --query-cache-bytes 1GiB --disk-cache-bytes 256MiB --wal-bytes 512MiB"
    with Cluster(arguments.port, flags.split()) as cluster:
        paths = {name: cluster.create_collection(name) for name in RECORD_COUNTS}
        for name, record_count in RECORD_COUNTS.items():
            body = {
                "ids": list(map(str, range(record_count))),
                "embeddings": [[1, 2]] * record_count,
                "documents": ["d" * DOCUMENT_BYTES] * record_count,
            }
            cluster.call_or_fail("POST", paths[name] + "/add", body)
        cluster.route_log_nodes_through_proxies(100e6 if arguments.control else 1e6)

        def get_count_status(name):
            return send_request(cluster.endpoints[0], "GET", paths[name] + "/count")[0]

        if not wait_until(lambda: get_count_status("probe") == 200, 60):
            raise HarnessError("no count succeeded within 60 s of the restart")
        status = get_count_status("large")
        return status != 200, f"expected status=200 for the count; got status={status}"


if __name__ == "__main__":
    run_main(run_scenario)
