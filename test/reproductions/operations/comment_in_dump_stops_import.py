"""An import refuses a valid pg_dump file as several dumps, after it has written the rows.

Trigger: a comment on an index has a line that starts with CREATE TABLE. --control has another line.
"""

import argparse
from pathlib import Path

from harness.conditions import require
from harness.manual_cluster import ManualCluster
from harness.runner import run_scenario

DUMP_TEMPLATE = """--
-- PostgreSQL database dump
--

CREATE TABLE public.notes (
    id text NOT NULL,
    embedding real[]
);

COPY public.notes (id, embedding) FROM stdin;
a\t{1,2}
\\.

CREATE INDEX notes_id ON public.notes USING btree (id);

COMMENT ON INDEX public.notes_id IS 'Example:
%s
end';

--
-- PostgreSQL database dump complete
--
"""


def check_import(directory: str, options: argparse.Namespace) -> tuple[bool, str]:
    cluster = ManualCluster(directory, options.port)
    client, file_path = cluster.start_server(), Path(directory, "notes.sql")
    file_path.write_text(
        DUMP_TEMPLATE % ("text" if options.control else "CREATE TABLE x (")
    )
    cluster.environment["LOGVEC_KEY"] = cluster.admin_key
    exit_status, output = cluster.run_command(
        "import",
        str(file_path),
        "--format=pgdump",
        "--collection=notes",
        f"--endpoints=http://127.0.0.1:{client.port}",
    )
    require(exit_status == 0 or "dump" in output, f"import: {output}")
    return exit_status != 0, f"{exit_status=}, output={output.strip()[-200:]!r}"


run_scenario(check_import)
