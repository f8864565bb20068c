"""docs/guide/api.md says that listings take `limit`, and the listing of keys refuses it.

The script passes once either changes. --control lists the databases.
"""

import argparse

from harness.conditions import require
from harness.manual_cluster import ManualCluster
from harness.processes import REPOSITORY
from harness.runner import run_scenario

STATEMENT = "Listings are ordered by name, and take `limit` and `offset`."


def check_limit(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    client = ManualCluster(directory, options.port).start_server()
    client.create_tenant("acme")
    route = "databases" if options.control else "keys"
    status, reply = client.send_request("GET", f"/api/v2/tenants/acme/{route}?limit=1")
    require(status in (200, 400), f"status 200 or 400, got {status=} {reply}")
    is_documented = STATEMENT in (REPOSITORY / "docs/guide/api.md").read_text()
    return (
        is_documented and status == 400,
        f"{route}?limit=1: {status=}, {is_documented=}",
    )


run_scenario(check_limit)
