"""Show each known issue of the README on real processes."""

import re
from pathlib import Path

import pytest

# The script, with its arguments, for each ID in the README's known issues.
KNOWN_ISSUES = {}
# Scripts of fixed bugs that no Go test repeats on real processes.
FIXED_COMMANDS = [
    "writes/large_delete_starves_beside_writes.py",
    "search/filter_verifies_large_metadata_per_condition.py",
    "search/second_search_round_exceeds_result_limit.py",
    "query/view_keeps_lost_history_after_log_rollback.py",
]


class BrokenPromiseError(Exception):
    """A script has shown its bug."""


def require_promise(script_results, command):
    status, output = script_results[command].result()
    # Python also exits with 1 after an uncaught exception.
    if status == 1 and not re.match(
        r"[\w.]*(Error|Exception)\b", output.splitlines()[-1]
    ):
        raise BrokenPromiseError(output[-2000:])
    assert status == 0, f"harness error, status={status}:\n{output[-8000:]}"


def mark_known_issue(issue_id):
    """Accept only the bug's own failure. It is not strict, because some bugs need a race."""
    mark = pytest.mark.xfail(
        raises=BrokenPromiseError, reason=f"known issue {issue_id}"
    )
    return pytest.param(KNOWN_ISSUES[issue_id], marks=mark, id=issue_id)


@pytest.mark.parametrize(
    "command", [*map(mark_known_issue, KNOWN_ISSUES), *FIXED_COMMANDS]
)
def test_promise_holds(script_results, command):
    require_promise(script_results, command)


def test_every_known_issue_has_a_script():
    readme = (Path(__file__).parents[2] / "README.md").read_text()
    assert set(re.findall(r"^\| ([A-F]\d+) \|", readme, re.MULTILINE)) == set(
        KNOWN_ISSUES
    )
