#!/usr/bin/env python3
"""Prove that the checker works: record a real cluster through an HTTP proxy that falsifies a few responses.

Usage: plant_violations.py DIRECTORY PORT [PLANT...]. Exits with 0 if every planted violation is reported, and the control has none.
"""

import http.client
import http.server
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from local_cluster import LocalCluster

PLANT_COUNT, EXTENSION_PLANT_COUNT = 20, 200
# A repetition with a key settles a write whatever these plants do, so they skip keyed writes.
UNKEYED_PLANTS = {"applied_503", "late_abandoned_write"}
NO_RESPONSE = 0
Response = tuple[int, bytes]
# A Forward takes an optional function that modifies the decoded request.
Forward = Callable[..., Response]
Plant = Callable[[Forward], Response]
last_ids_by_cursor: dict[str | None, list[str]] = {}


def change_response(change: Callable[[Any], Any]) -> Plant:
    def plant(forward: Forward) -> Response:
        status, content = forward()
        response = json.loads(content)
        return (
            (status, content)
            if status != 200
            else (status, json.dumps(change(response) or response).encode())
        )

    return plant


def raise_scores(response: Any) -> None:
    response["scores"] = [[score + 0.01 for score in response["scores"][0]]]


def drop_nearest_rows(response: Any) -> None:
    for column in ("ids", "documents", "metadatas", "distances"):
        del response[column][0][:1]


def drop_first_change(response: Any) -> None:
    for column in ("ids", "documents", "metadatas", "embeddings"):
        del (response[column] or [])[:1]


def repeat_last_row(forward: Forward) -> Response:
    """Start each page of a scan with the last ID of the previous one."""
    request: dict[str, Any] = {}
    status, content = forward(request.update)
    if status != 200 or not (response := json.loads(content))["ids"]:
        return status, content
    response["ids"] = last_ids_by_cursor.get(request["cursor"], []) + response["ids"]
    last_ids_by_cursor[response["next_cursor"]] = response["ids"][-1:]
    return status, json.dumps(response).encode()


def change_request(change: Callable[[Any], Any]) -> Plant:
    return lambda forward: forward(change)


def deliver_late(forward: Forward) -> Response:
    """Close the client's connection, and deliver its request afterwards."""

    def forward_after_delay() -> None:
        time.sleep(0.5)
        forward()

    threading.Thread(target=forward_after_delay).start()
    return NO_RESPONSE, b""


def shift_expiry(seconds: float) -> Plant:
    def add_seconds(request: Any) -> None:
        request["metadatas"][0]["logvec:expires_at"] += seconds

    return change_request(add_seconds)


# name: (expected violation prefix, method, path suffix, body part, function of the call that forwards the request)
PLANTS: dict[str, tuple[str, str, str, bytes, Plant]] = {
    "control": ("", "", "", b"", lambda forward: forward()),
    "lost_small_write": (
        "not_linearizable_group",
        "POST",
        "/upsert",
        b"group-",
        lambda forward: (200, b"{}"),
    ),
    "lost_bulk_write": (
        "lane_mismatch",
        "POST",
        "/upsert",
        b'"lane"',
        lambda forward: (200, b"{}"),
    ),
    "resurrected_record": (
        "not_linearizable_group",
        "POST",
        "/delete",
        b'{"ids":["group-',
        lambda forward: (200, b"{}"),
    ),
    "applied_503": (
        "refused_write_visible",
        "POST",
        "/upsert",
        b"group-",
        lambda forward: (503, forward()[1]),
    ),
    "late_abandoned_write": (
        "not_linearizable_group",
        "POST",
        "/upsert",
        b"group-",
        deliver_late,
    ),
    "deleted_count": (
        "deleted_count",
        "POST",
        "/delete",
        b'"lane"',
        change_response(lambda response: {"deleted": response["deleted"] + 1}),
    ),
    "distance": (
        "distance_mismatch",
        "POST",
        "/query",
        b'["documents"',
        change_response(
            lambda response: response.update(
                distances=[[distance + 0.01 for distance in response["distances"][0]]]
            )
        ),
    ),
    "short_result": (
        "result_count",
        "POST",
        "/query",
        b'["documents"',
        change_response(drop_nearest_rows),
    ),
    "lost_rename": (
        "not_linearizable_catalog",
        "PUT",
        "",
        b"new_name",
        lambda forward: (200, b"{}"),
    ),
    "foreign_key": (
        "unexpected_status_use_foreign",
        "POST",
        "/query",
        b"[[1,2]]",
        lambda forward: (200, forward()[1]),
    ),
    "lost_swap": (
        "not_linearizable_family",
        "POST",
        "/swap_collections",
        b"",
        lambda forward: (200, b"{}"),
    ),
    "lost_purge": (
        "not_linearizable_family",
        "POST",
        "/purge",
        b"",
        lambda forward: (200, b"{}"),
    ),
    "lost_cancellation": (
        "keyed_outcome",
        "POST",
        "/cancel",
        b"",
        lambda forward: (200, b'{"applied":false}'),
    ),
    "lost_lineage_write": (
        "lineage_mismatch",
        "POST",
        "/upsert",
        b"lineage-",
        lambda forward: (200, b"{}"),
    ),
}
# These run with blocks and -extensions, which would leave the others too few requests.
EXTENSION_PLANTS: dict[str, tuple[str, str, str, bytes, Plant]] = {
    "extension_control": PLANTS["control"],
    "double_increment": (
        "not_linearizable_group",
        "POST",
        "/patch",
        b"",
        change_request(lambda request: request.update(increment={"counter": 2})),
    ),
    "ignored_condition": (
        "not_linearizable_group",
        "POST",
        "",
        b"if_versions",
        change_request(lambda request: request.pop("if_versions")),
    ),
    "ignored_read_token": (
        "not_linearizable_group",
        "POST",
        "/commit",
        b"",
        change_request(lambda request: request.update(read_token=None, read_ids=[])),
    ),
    "false_conflict": (
        "not_linearizable_group",
        "POST",
        "",
        b"if_versions",
        lambda forward: (409, b"{}"),
    ),
    "unrepeatable_read": (
        "snapshot_mismatch",
        "POST",
        "/conditional/get",
        b"read_token",
        change_request(lambda request: request.pop("read_token")),
    ),
    "ignored_count_filter": (
        "not_linearizable_group",
        "POST",
        "/count",
        b'{"label":',
        change_request(lambda request: request.pop("where")),
    ),
    "short_collections_query": (
        "not_linearizable_group",
        "POST",
        "/query",
        b'"collections"',
        change_request(lambda request: request.update(n_results=1)),
    ),
    "missing_group": (
        "invalid_groups",
        "POST",
        "/count",
        b"group_by",
        change_response(
            lambda response: response.update(groups=response["groups"][1:])
        ),
    ),
    "ignored_order": (
        "not_linearizable_group",
        "POST",
        "/get",
        b'"key":"label"',
        change_request(lambda request: request.pop("order_by")),
    ),
    "skipped_cursor_row": (
        "scan_mismatch",
        "POST",
        "/get",
        b'"key":"#id"',
        change_response(lambda response: response.update(ids=response["ids"][1:])),
    ),
    "repeated_cursor_row": (
        "unsorted_results",
        "POST",
        "/get",
        b'"key":"#id"',
        repeat_last_row,
    ),
    "early_expiry": ("early_expiry", "POST", "/add", b"expires_at", shift_expiry(-2)),
    "late_expiry": ("late_expiry", "POST", "/add", b"expires_at", shift_expiry(4)),
    "bm25_score": (
        "bm25_mismatch",
        "POST",
        "/search",
        b"$bm25",
        change_response(raise_scores),
    ),
    "knn_score": (
        "distance_mismatch",
        "POST",
        "/search",
        b"$knn",
        change_response(raise_scores),
    ),
    "feed_gap": (
        "lane_mismatch_changes",
        "POST",
        "/changes",
        b'["documents"',
        change_response(drop_first_change),
    ),
    "feed_without_deletions": (
        "lane_mismatch_changes",
        "POST",
        "/changes",
        b'["documents"',
        change_response(lambda response: response.update(deleted_ids=[])),
    ),
    "feed_without_expiry": (
        "expired_record_returned",
        "POST",
        "/changes",
        b'"include":[]',
        change_response(lambda response: response.update(deleted_ids=[])),
    ),
    "lineage_feed_gap": (
        "lineage_feed_mismatch",
        "POST",
        "/changes",
        b'["embeddings"',
        change_response(drop_first_change),
    ),
    "feed_repeats_id": (
        "invalid_feed_page",
        "POST",
        "/changes",
        b"",
        change_response(lambda response: response.update(deleted_ids=response["ids"])),
    ),
    "early_cursor_expiry": (
        "early_cursor_expiry",
        "POST",
        "/changes",
        b"cursor",
        lambda forward: (410, b"{}"),
    ),
    "status_500": (
        "unexpected_status",
        "POST",
        "/get",
        b"group-",
        lambda forward: (500, b"{}"),
    ),
}
PLANTS.update(EXTENSION_PLANTS)


def run_plant(cluster: LocalCluster, name: str, port: int) -> bool:
    expected, method, suffix, body_part, plant = PLANTS[name]
    planted_counts, has_extensions = [0], name in EXTENSION_PLANTS
    maximum_count = EXTENSION_PLANT_COUNT if has_extensions else PLANT_COUNT

    class Handler(http.server.BaseHTTPRequestHandler):
        def handle_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("content-length", 0)))

            def forward(change: Callable[[Any], Any] | None = None) -> Response:
                content = body
                if change:
                    change(request := json.loads(body))
                    content = json.dumps(request).encode()
                    self.headers.replace_header("content-length", str(len(content)))
                connection = http.client.HTTPConnection(
                    cluster.endpoints[0].removeprefix("http://")
                )
                connection.request(self.command, self.path, content, dict(self.headers))
                response = connection.getresponse()
                return response.status, response.read()

            is_planted = (
                self.command == method
                and self.path.endswith(suffix)
                and body_part in body
                and not (name in UNKEYED_PLANTS and "Idempotency-Key" in self.headers)
                and planted_counts[0] < maximum_count
            )
            planted_counts[0] += is_planted
            status, content = plant(forward) if is_planted else forward()
            if status == NO_RESPONSE:
                return
            self.wfile.write(
                f"HTTP/1.0 {status} X\r\nRetry-After: 1\r\nContent-Length: {len(content)}\r\n\r\n".encode()
                + content
            )

        do_GET = do_POST = do_PUT = do_DELETE = handle_request

    http.server.ThreadingHTTPServer.request_queue_size = 128
    threading.Thread(
        target=http.server.ThreadingHTTPServer(
            ("127.0.0.1", port), Handler
        ).serve_forever,
        daemon=True,
    ).start()
    # The proxy does not pass a client's close on, so no client may abandon a write.
    flags = f"-timeout-share 0 -endpoints 127.0.0.1:{port} -duration 15s -small-collections 1 -lanes 1x300 -abandoning-clients 0 -delay 30ms"
    flags += (
        " -clients 4 -large-collections 1 -blocks 10"
        if has_extensions
        else " -extensions=false -large-collections 0"
    )
    output = subprocess.run(
        [
            os.environ["HISTORY_BINARY"],
            *flags.split(),
            "-token",
            cluster.admin_key,
            "-history",
            cluster.directory / f"{name}.jsonl",
        ],
        capture_output=True,
        check=False,
        text=True,
    ).stdout
    summary = json.loads(output)
    is_correct = any(
        kind.startswith(expected) for kind in summary["violations"]
    ) == bool(expected)
    print(
        f"{'PASS' if is_correct else 'FAIL'} {name}: planted={planted_counts[0]} operations={summary['operation_count']} reported={list(summary['violations'])}",
        flush=True,
    )
    return is_correct


if __name__ == "__main__":
    first_port = int(sys.argv[2])
    local_cluster = LocalCluster(
        Path(sys.argv[1]).resolve(), first_port, ["--query-cache-bytes", "256MiB"]
    )
    with ThreadPoolExecutor(4) as executor:
        sys.exit(
            0
            if all(
                list(
                    executor.map(
                        lambda item: run_plant(
                            local_cluster, item[1], first_port + 100 + item[0]
                        ),
                        enumerate(sys.argv[3:] or PLANTS),
                    )
                )
            )
            else 1
        )
