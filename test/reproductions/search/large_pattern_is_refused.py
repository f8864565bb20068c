"""A valid pattern of 88 bytes gets 400, because it expands to more than 10,000 instructions.

--control has nine counted repetitions instead of eleven.
"""

from stress_support import Cluster, HarnessError, run_main, send_request


def run_scenario(arguments):
    flags = "--servers 1 --shards 1 --query-cache-bytes 512MiB --disk-cache-bytes 256MiB --wal-bytes 256MiB"
    with Cluster(arguments.port, flags.split()) as cluster:
        path = cluster.create_collection("records")
        cluster.call_or_fail(
            "POST",
            path + "/add",
            {
                "ids": ["a"],
                "embeddings": [[1.0]],
                "documents": [("a" * 1000 + "b") * 11],
            },
        )
        body = {
            "where_document": {"$regex": "a{1000}b" * (9 if arguments.control else 11)}
        }
        status, reply = send_request(cluster.endpoints[0], "POST", path + "/get", body)
        if status not in (200, 400):
            raise HarnessError(f"get: status={status} body={reply}")
        return status != 200 or reply["ids"] != [
            "a"
        ], f"expected ids=['a']; got status={status} body={str(reply)[-200:]}"


if __name__ == "__main__":
    run_main(run_scenario)
