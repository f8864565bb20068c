"""The JavaScript client cannot write or filter by most floats from 2^63 to 1e21.

Trigger: JSON.stringify(2 ** 64) is 18446744073709552000, an integer that no float64 equals.
--control sends the same float with an exponent.
"""

from cluster_support import run_script, start_cluster


def check_promise(arguments):
    amount = 2.0**64 if arguments.control else 18446744073709552000
    with start_cluster(arguments.port, "--servers", "1", "--shards", "2") as cluster:
        _, database_path = cluster.create_tenant("floats")
        collection_id = cluster.require_success(
            "POST", database_path + "/collections", {"name": "values"}
        )["id"]
        status, reply = cluster.send_request(
            "POST",
            f"{database_path}/collections/{collection_id}/add",
            {"ids": ["a"], "embeddings": [[1, 0]], "metadatas": [{"amount": amount}]},
        )
    if status not in (200, 201, 400):
        raise RuntimeError(f"add returned status={status} body={reply}")
    return status == 400, f"amount={amount}: status={status} {reply}"


if __name__ == "__main__":
    run_script(check_promise)
