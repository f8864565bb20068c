"""The other routes of time_search.py: all whose time could depend on the size of a collection."""

import random
import uuid
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, Protocol

from search_data import Json, build_records, build_vector, sample_user


class Sender(Protocol):
    def __call__(
        self, path: str, body: Json | None, method: str | None = None
    ) -> tuple[float, Any]:
        """Send a request below the database's path. Return its milliseconds and its response."""


def iterate_route_cases(
    send: Sender, path: str, row_count: int, dimension: int
) -> Iterator[tuple[str, Callable[[], float]]]:
    """Yield the name of each case, and a function that times one request and then restores the collection at path."""
    collection_id = path.rpartition("/")[2]
    name = send(f"/collections/by-id/{collection_id}", None)[1]["name"]
    small_ids = []
    for index in range(63):
        small = send(
            "/collections",
            {"name": f"small-{dimension}-{index}", "get_or_create": True},
        )[1]
        send(
            f"/collections/{small['id']}/upsert",
            build_records(list(range(100)), dimension),
        )
        small_ids.append(small["id"])

    def sample_rows() -> list[int]:
        return random.sample(range(row_count), 4)

    def sample_ids() -> list[str]:
        return [f"id-{row}" for row in sample_rows()]

    def build_query(**fields: Any) -> Json:
        return {"query_embeddings": [build_vector(dimension)], **fields}

    def time_route(route: str, body: Json | None = None) -> float:
        return send(f"{path}/{route}", body)[0]

    def add_and_delete(timed_index: int, is_by_filter: bool = False) -> float:
        records = build_records([2 * row_count + row for row in range(4)], dimension)
        selector = (
            {"where": {"user": records["metadatas"][0]["user"]}}
            if is_by_filter
            else {"ids": records["ids"]}
        )
        return (time_route("add", records), time_route("delete", selector))[timed_index]

    def upsert_with_versions() -> float:
        rows = sorted(sample_rows())
        records = build_records(rows, dimension)
        read = send(f"{path}/get", {"ids": records["ids"], "include": ["versions"]})[1]
        versions = dict(zip(read["ids"], read["versions"]))
        return time_route(
            "upsert",
            records | {"if_versions": [versions[key] for key in records["ids"]]},
        )

    def commit_transaction() -> float:
        records = build_records(sample_rows(), dimension)
        token = send(f"{path}/conditional/get", {"ids": records["ids"]})[1][
            "read_token"
        ]
        operations = [{"operation": "upsert", "payload": records}]
        return time_route(
            "conditional/commit",
            {"read_token": token, "read_ids": records["ids"], "operations": operations},
        )

    def cycle_fork(timed_route: str) -> float:
        fork_name, other_name, times = (
            f"fork-{uuid.uuid4().hex}",
            f"small-{dimension}-0",
            {},
        )
        times["fork"], fork = send(f"{path}/fork", {"new_name": fork_name})
        times["delete"] = send(f"/collections/{fork_name}", None, "DELETE")[0]
        times["restore"], fork = send(f"/deleted_collections/{fork['id']}/restore", {})
        for _ in range(2):
            times["swap"] = send(
                "/swap_collections", {"names": [fork_name, other_name]}
            )[0]
        send(f"/collections/{fork_name}", None, "DELETE")
        times["purge"] = send(f"/deleted_collections/{fork['id']}/purge", {})[0]
        return times[timed_route]

    cases: dict[str, Callable[[], float]] = {
        "query": lambda: time_route("query", build_query()),
        "query, one user": lambda: time_route(
            "query", build_query(where=sample_user(row_count))
        ),
        "D/query, with 3 others": lambda: send(
            "/query", build_query(collections=[collection_id, *small_ids[:3]])
        )[0],
        "D/query, with 63 others": lambda: send(
            "/query", build_query(collections=[collection_id, *small_ids])
        )[0],
        "get, 4 IDs": lambda: time_route("get", {"ids": sample_ids()}),
        "get, 100 at an offset": lambda: time_route(
            "get", {"limit": 100, "offset": random.randrange(row_count)}
        ),
        "GET count": partial(time_route, "count"),
        "changes, first 100": partial(time_route, "changes", {"limit": 100}),
        "conditional/get": lambda: time_route("conditional/get", {"ids": sample_ids()}),
        "indexing_status": partial(time_route, "indexing_status"),
        "issue_time": partial(time_route, "issue_time", {}),
        "fork_count": partial(time_route, "fork_count"),
        "get collection": lambda: send(f"/collections/{name}", None)[0],
        "update collection": lambda: send(
            path, {"new_metadata": {"number": random.random()}}, "PUT"
        )[0],
        "add": partial(add_and_delete, 0),
        "upsert": lambda: time_route("upsert", build_records(sample_rows(), dimension)),
        "upsert with if_versions": upsert_with_versions,
        "update": lambda: time_route(
            "update", {"ids": sample_ids(), "metadatas": [{"seen": 1}] * 4}
        ),
        "patch": lambda: time_route(
            "patch", {"ids": sample_ids(), "increment": {"hits": 1}}
        ),
        "conditional/commit": commit_transaction,
        "delete by IDs": partial(add_and_delete, 1),
        "delete by filter": partial(add_and_delete, 1, is_by_filter=True),
    }
    for route in ("fork", "delete", "restore", "swap", "purge"):
        cases[f"{route} collection"] = partial(cycle_fork, route)
    for case_name, time_request in cases.items():
        yield f"route: {case_name}", time_request
