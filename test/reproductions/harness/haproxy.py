"""HAProxy with the configuration of deploy/haproxy."""

import re
import shutil
from pathlib import Path

from harness.client import Client
from harness.conditions import require, require_program, wait_until
from harness.processes import REPOSITORY, Process, create_environment


def start_haproxy(
    ports_by_name: dict[str, int],
    admin_key: str,
    directory: str,
    port: int,
    **variables: str,
) -> tuple[Client, Process]:
    """Listen on port and port + 1. Only the server lines differ from deploy/haproxy."""
    require_program("haproxy")
    configuration_directory = Path(directory, "haproxy")
    shutil.copytree(REPOSITORY / "deploy/haproxy", configuration_directory)
    server_lines = "".join(
        f"    server {name} 127.0.0.1:{node_port}\n"
        for name, node_port in ports_by_name.items()
    )
    path = configuration_directory / "haproxy.cfg"
    text, list_count = re.subn(
        r"(    server server-. .*\n)+", server_lines, path.read_text()
    )
    require(list_count == 3 and "10.0.0." not in text, "all server lists are replaced")
    path.write_text(text)
    environment = create_environment(
        LOGVEC_ADMIN_KEY=admin_key,
        LOGVEC_PROXY_LISTEN=f"127.0.0.1:{port}",
        LOGVEC_PROXY_ROUTES_LISTEN=f"127.0.0.1:{port + 1}",
        **variables,
    )
    arguments = ["haproxy", "-C", str(configuration_directory), "-f", "haproxy.cfg"]
    process = Process(
        "haproxy", arguments, f"{directory}/haproxy.log", environment
    ).start()
    client = Client(port, admin_key)
    is_ready = wait_until(lambda: client.send_request("GET", "/readyz")[0] == 200, 30)
    require(is_ready, f"HAProxy is ready; output: {process.read_log()[-1000:]}")
    return client, process
