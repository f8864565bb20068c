"""The comparable cases of time_search.py for PostgreSQL, through psql."""

import argparse
import os
import random
import re
import subprocess
from collections.abc import Callable, Iterator
from functools import partial
from multiprocessing import get_context

from search_data import (
    LEVEL_COUNT,
    ROWS_PER_USER,
    START_TIME,
    build_document,
    sample_words,
)

ROWS_PER_PARTITION = 625_000


def build_psql_command(url: str) -> list[str]:
    return [
        "psql",
        url,
        "--quiet",
        "--command=set client_min_messages = warning",
        "--file=-",
        "--set=ON_ERROR_STOP=1",
        f"--output={os.devnull}",
    ]


def run_statements(url: str, lines: list[str]) -> None:
    subprocess.run(
        build_psql_command(url), input="\n".join(lines), text=True, check=True
    )


def load_partition(options: argparse.Namespace, table: str, rows: range) -> None:
    random.seed(rows.start)
    name = f"{table}_{rows.start}"
    documents = (build_document().replace("\\", " ") for _ in rows)
    run_statements(
        options.url,
        [
            f"create table {name} (like {table} including all);",
            f"copy {name} (id, owner, level, time, body) from stdin;",
            *(
                f"{row}\t{row // ROWS_PER_USER}\t{row % LEVEL_COUNT}\t{START_TIME + row}\t{document} INV-{row:08d}"
                for row, document in zip(rows, documents)
            ),
            "\\.",
            f"create index on {name} using gin (words);",
            *(
                f"create index on {name} ({column});"
                for column in ("owner", "level", "time")
            ),
            f"vacuum analyze {name};",
            f"alter table {table} attach partition {name} for values from ({rows.start}) to ({rows.stop});",
        ],
    )


def load_table(options: argparse.Namespace) -> str:
    """Replace the table for options.row_count. Its partitions let PostgreSQL build indexes in parallel."""
    table = f"search_{options.row_count}"
    columns = "id int, owner int, level int, time bigint, body text, words tsvector generated always as (to_tsvector('english', body)) stored"
    run_statements(
        options.url,
        [
            f"drop table if exists {table};",
            f"create table {table} ({columns}) partition by range (id);",
        ],
    )
    starts = range(0, options.row_count, ROWS_PER_PARTITION)
    with get_context("fork").Pool(options.loaders) as pool:
        ranges = [
            range(start, min(start + ROWS_PER_PARTITION, options.row_count))
            for start in starts
        ]
        pool.map(partial(load_partition, options, table), ranges, chunksize=1)
    return table


def build_cases(table: str, row_count: int) -> dict[str, Callable[[], str]]:
    def search_text(
        words: list[str], condition: str = "true", operator: str = "|"
    ) -> str:
        terms = f" {operator} ".join(re.findall(r"[A-Za-z0-9]+", " ".join(words)))
        query = f"to_tsquery('english', '{terms}')"
        return f"select body from {table} where words @@ {query} and {condition} order by ts_rank(words, {query}) desc limit 10"

    def select_user() -> str:
        return f"owner = {random.randrange(row_count) // ROWS_PER_USER}"

    def select_fifth() -> str:
        return f"level = {random.randrange(LEVEL_COUNT)}"

    return {
        "search: any of 3 words": lambda: search_text(sample_words(3)),
        "search: any of 12 words": lambda: search_text(sample_words(12)),
        "search: all of 3 words": lambda: search_text(sample_words(3), operator="&"),
        "search: any of 6 words, one user": lambda: search_text(
            sample_words(6), select_user()
        ),
        "get: by number": lambda: (
            f"select body from {table} order by time desc limit 20"
        ),
        "get: by number, one user": lambda: (
            f"select body from {table} where {select_user()} order by time desc limit 20"
        ),
        "count: one user": lambda: (
            f"select count(*) from {table} where {select_user()}"
        ),
        "count: a fifth": lambda: (
            f"select count(*) from {table} where {select_fifth()}"
        ),
    }


def iterate_postgres_cases(
    options: argparse.Namespace,
) -> Iterator[tuple[str, Callable[[], float]]]:
    """Yield the name of each case, and a function that returns the milliseconds of one statement."""
    cases = build_cases(load_table(options), options.row_count)
    with subprocess.Popen(
        build_psql_command(options.url),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        bufsize=1,
    ) as session:

        def time_statement(build_statement: Callable[[], str]) -> float:
            assert session.stdin and session.stdout
            session.stdin.write(f"\\timing on\n{build_statement()};\n\\echo\n")
            timing, _ = session.stdout.readline(), session.stdout.readline()
            return float(timing.split()[1])

        for name, build_statement in cases.items():
            yield name, partial(time_statement, build_statement)
