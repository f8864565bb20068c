"""The official client never retries, so a slow compactor must pace it and refuse nothing.

LOGVEC_FULL_BACKLOG=1 uses the default backlog limit and 500,000 records, which takes about a minute.
"""

import os
from urllib.parse import urlsplit

import chromadb
import numpy
import pytest
from conftest import IS_EXTERNAL_SERVER, run_cluster

IS_FULL_SIZE = bool(os.environ.get("LOGVEC_FULL_BACKLOG"))
BACKLOG_LIMIT, COMPACTION_RATE = (250_000, 5000) if IS_FULL_SIZE else (10_000, 1000)
RECORD_COUNT, BATCH_SIZE, DIMENSION = 2 * BACKLOG_LIMIT, 1000, 384


@pytest.mark.skipif(IS_EXTERNAL_SERVER, reason="needs its own server flags")
def test_single_client_finishes_its_load():
    flags = [
        f"--compaction-rate={COMPACTION_RATE}",
        f"--max-backlog-records={BACKLOG_LIMIT}",
    ]
    with run_cluster([*flags, "--deletion-delay=2s"]) as cluster:
        address = urlsplit(cluster["endpoints"][0])
        client = chromadb.HttpClient(
            address.hostname,
            address.port,
            headers={"x-chroma-token": cluster["admin_key"]},
        )
        collection = client.create_collection("bulk", embedding_function=None)
        generator, backlogs = numpy.random.default_rng(1), []
        for start in range(0, RECORD_COUNT, BATCH_SIZE):
            collection.add(
                ids=[f"id{key}" for key in range(start, start + BATCH_SIZE)],
                embeddings=generator.standard_normal(
                    (BATCH_SIZE, DIMENSION), numpy.float32
                ),
            )
            backlogs.append(collection.get_indexing_status().num_unindexed_ops)
        print(f"largest backlog: {max(backlogs)}")
        assert collection.count() == RECORD_COUNT
        assert max(backlogs) <= BACKLOG_LIMIT
