"""Requests within the documented limits get 413, because of data that the server reads only internally.

Cases:
  patch   An increment of 60,000 records with 5 KB of metadata each. The limits are 100,000 records and 128 MiB written.
  search  A search for 10 IDs that groups 30,000 candidates with 10 KB of metadata each.
--control stores the same text as the document, and not in the metadata.
"""

import argparse

import numpy
from harness.client import RetryPolicy, encode_vectors
from harness.conditions import require
from harness.runner import run_scenario
from harness.supervised_cluster import start_supervised_cluster

FLAGS = "--query-cache-bytes=1GiB --disk-cache-bytes=1GiB --wal-bytes=1GiB --shards=1 --log-nodes=1 --query-nodes=1 --compactors=1 --flush-age=1s"
# The record count, the bytes of text per record, and the records per write.
SHAPES = {"patch": (60_000, 5_000, 2_000), "search": (30_000, 10_000, 1_000)}


def run_case(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    record_count, text_bytes, batch_size = SHAPES[options.case]
    generator = numpy.random.default_rng(1)
    with start_supervised_cluster(directory, options.port, FLAGS, 60) as cluster:
        client = cluster.clients[0]
        path, writer = (
            client.create_collection("records"),
            client.with_options(retry_policy=RetryPolicy(timeout=120)),
        )
        for start in range(0, record_count, batch_size):
            rows = range(start, start + batch_size)
            texts = ["z" * text_bytes] * batch_size
            writer.require_success(
                "POST",
                f"{path}/add",
                {
                    "ids": [str(row) for row in rows],
                    "embeddings": encode_vectors(
                        generator.normal(size=(batch_size, 8)).astype("f4")
                    ),
                    "metadatas": [
                        {
                            "source": row % 50,
                            "text": text[:1] if options.control else text,
                        }
                        for row, text in zip(rows, texts)
                    ],
                    "documents": texts if options.control else None,
                },
            )
        client.wait_until_indexed(path)
        route, body = {
            "patch": (
                "patch",
                {"where": {"source": {"$gte": 0}}, "increment": {"hits": 1}},
            ),
            "search": (
                "search",
                {
                    "searches": [
                        {
                            "rank": {
                                "$knn": {"query": [0.0] * 8, "limit": record_count}
                            },
                            "group_by": {
                                "keys": ["source"],
                                "aggregate": {"$min_k": {"keys": ["#score"], "k": 1}},
                            },
                            "limit": {"limit": 10},
                        }
                    ]
                },
            ),
        }[options.case]
        results = [
            client.send_request("POST", f"{path}/{route}", body) for _ in range(3)
        ]
        statuses = [status for status, _ in results]
        require(
            set(statuses) <= {200, 413, 429, 503, 504},
            f"status 200, 413 or a timeout: {results}",
        )
        return (
            413 in statuses,
            f"{options.case}: {statuses=} {str(results[-1][1])[:300]}",
        )


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--case", choices=SHAPES, default="patch")


if __name__ == "__main__":
    run_scenario(run_case, add_arguments)
