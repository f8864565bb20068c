"""A query within the limits of docs/guide/api.md gets 429 at every attempt, on an idle cluster.

Trigger: 4,096 query vectors with n_results=100, on 100,000 random rows and a server with one processor.
--control sends 8 vectors.
"""

import argparse

import numpy
from harness.client import encode_vectors
from harness.conditions import require
from harness.manual_cluster import ManualCluster
from harness.runner import run_scenario

ROW_COUNT, BATCH_LENGTH, DIMENSION, ATTEMPT_COUNT = 100_000, 10_000, 128, 2


def check_query(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    generator = numpy.random.default_rng(1)
    client = ManualCluster(directory, options.port, LOGVEC_PROCESSORS="1").start_server(
        "--flush-age=1s"
    )
    path = client.create_collection("notes")
    for start in range(0, ROW_COUNT, BATCH_LENGTH):
        ids = [str(row) for row in range(start, start + BATCH_LENGTH)]
        vectors = encode_vectors(generator.normal(size=(BATCH_LENGTH, DIMENSION)))
        client.require_success(
            "POST", path + "/add", {"ids": ids, "embeddings": vectors}
        )
    client.wait_until_indexed(path)
    vectors = encode_vectors(
        generator.normal(size=(8 if options.control else 4096, DIMENSION))
    )
    body = {"query_embeddings": vectors[:1], "n_results": 100, "include": ["distances"]}
    client.require_success("POST", path + "/query", body)
    results = [
        client.send_request(
            "POST", path + "/query", {**body, "query_embeddings": vectors}
        )
        for _ in range(ATTEMPT_COUNT)
    ]
    statuses = [status for status, _ in results]
    line = f"{statuses=} {str(results[-1][1])[:250]}"
    require(set(statuses) <= {200, 429, 503}, f"status 200, 429 or 503: {line}")
    return 200 not in statuses, line


run_scenario(check_query)
