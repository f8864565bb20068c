"""One query over several collections."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Unpack

from logvec.blocking import run_blocking
from logvec.collection import Collection, mark_records
from logvec.records import RECORD_COLUMNS, Record, Selector, parse_records


@dataclass(frozen=True)
class Match:
    collection: Collection
    record: Record
    distance: float


def query_collections(
    collections: Sequence[Collection],
    query: str | Sequence[float],
    result_count: int = 10,
    **selector: Unpack[Selector],
) -> list[Match]:
    """Return the nearest records of collections, which share a database, a space and a dimension.

    query is an embedding, or a text for the embedding function of the first collection.
    """
    if not collections:
        raise ValueError("expected at least one collection")
    first = collections[0]
    embeddings: Any = [query]
    if isinstance(query, str):
        embeddings = first._collection._embed([query], is_query=True)
    ids = [str(collection._collection.id) for collection in collections]
    body = {
        "collections": ids,
        "query_embeddings": embeddings,
        "n_results": result_count,
    }
    body |= {**selector, "include": [*RECORD_COLUMNS, "distances"]}
    result = run_blocking(first._routes._open_transport("").send_read("query", body))
    records = mark_records(
        parse_records({name: result[name][0] for name in ["ids", *RECORD_COLUMNS]})
    )
    return [
        Match(collections[ids.index(collection_id)], record, distance)
        for collection_id, record, distance in zip(
            result["collection_ids"][0], records, result["distances"][0], strict=True
        )
    ]
