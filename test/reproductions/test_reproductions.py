"""Show each known issue on real processes."""

import os
import re
from pathlib import Path

import pytest

# The script, with its arguments, for the first ID of each row of docs/known-issues.md. The slowest start first.
KNOWN_ISSUES = {
    "E16": "search/uncached_flush_holds_inherited_vectors.py",
    "F1": "operations/damaged_segment_blocks_purge_of_other_collections.py",
    "Q12": "operations/one_missing_server_stops_all_cells.py",
    "A24": "operations/rollback_without_receipt_is_undetected.py",
    "B12": "search/large_write_on_slow_link_fails_reads.py",
    "F16": "writes/logged_filter_blocks_writes.py",
    "M33": "clients/stopping_haproxy_routes_to_paused_node.py",
    "E17": "clients/handshakes_delay_clients_of_same_address.py",
    "A37": "operations/latest_disks_lose_last_write.py",
    "F46": "writes/stalled_cache_disk_blocks_shutdown.py",
    "B17": "writes/lagging_full_disk_stops_election.py",
    "B65": "writes/interrupted_deletion_stops_listings.py",
    "R10": "search/many_query_vectors_always_get_429.py",
    "Q17": "writes/grown_record_exceeds_memory_budget.py",
    "E22": "search/large_scans_exceed_half_of_processors.py",
    "M20": "clients/python_modify_of_spann_collection_raises.py --created-as-hnsw",
    "F47": "clients/javascript_large_floats_are_refused.py",
    "M8": "operations/truncated_export_imports_part.py",
    "A1": "writes/late_request_resurrects_deleted_record.py",
}
# Scripts of fixed bugs that no Go test repeats on real processes.
FIXED_COMMANDS = [
    "network/stalled_upload_cancels_other_flushes.py",
    "network/slow_link_keeps_indexed_flush.py",
    "search/saturated_link_stops_large_flushes.py",
    "network/gradually_distant_leader_is_never_relieved.py",
    "operations/draining_node_is_ready_with_unconfirmed_replicas.py",
    "operations/narrow_link_delays_handover.py",
    "operations/drain_puts_majority_into_one_zone.py",
    "clients/haproxy_reload_closes_idle_connections.py",
    "clients/python_client_dot_segment_deletes_parent.py",
    "clients/deletes_by_filter_fail_beside_paced_load.py",
    "operations/inaccessible_manifest_keeps_other_backups.py",
    "operations/killed_export_keeps_deleted_data.py",
    "operations/restore_keeps_usage_of_recreated_tenant.py",
    "operations/export_from_full_store_fails_on_deletion.py",
    "operations/rollback_in_store_outage_is_undetected.py",
    "operations/accepted_rollback_damages_backup.py",
    "operations/operator_ends_wait_for_commit_records.py",
    "operations/running_import_overwrites_later_write.py",
    "operations/rollout_ignores_further_log_nodes.py",
    "clients/python_modify_of_spann_collection_raises.py",
    "clients/javascript_large_floats_are_refused.py --node",
    "operations/two_damaged_checkpoints.py",
    "query/view_keeps_lost_history_after_log_rollback.py",
    "operations/rollback_without_receipt_is_undetected.py --commit-record-sync",
    "operations/latest_disks_lose_last_write.py --case emptied",
    "operations/latest_disks_lose_last_write.py --case sequential",
    "operations/latest_disks_lose_last_write.py --case moved-first",
    "operations/latest_disks_lose_last_write.py --case moved-last",
    "operations/latest_disks_lose_last_write.py --case moved-together",
    "search/filter_verifies_large_metadata_per_condition.py",
    "search/second_search_round_exceeds_result_limit.py",
    "writes/late_keyed_request_resurrects_deleted_record.py",
    # It starts last, because its delete can miss the request's deadline on saturated cores.
    "writes/large_delete_starves_beside_writes.py",
]


class BrokenPromiseError(Exception):
    """A script has shown its bug."""


def require_promise(script_results, command):
    status, output = script_results[command].result()
    if status == os.EX_UNAVAILABLE:
        pytest.skip(output.splitlines()[-1])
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


@pytest.mark.parametrize("command", [*map(mark_known_issue, KNOWN_ISSUES)])
def test_known_issue(script_results, command):
    require_promise(script_results, command)


@pytest.mark.parametrize("command", FIXED_COMMANDS)
def test_promise_holds(script_results, command):
    require_promise(script_results, command)


def test_every_known_issue_has_a_script():
    text = (Path(__file__).parents[2] / "docs/known-issues.md").read_text()
    rows = re.findall(r"^\| ([A-Z]\d+)[ ,](.*)", text, re.MULTILINE)
    tested_ids = [issue_id for issue_id, row in rows if "`TestKnownIssue" not in row]
    assert sorted(tested_ids) == sorted(KNOWN_ISSUES)
