# F46: a query node with a stalled cache disk does not exit

**Found by** an independent test of [the stored receipts](a24-rolled-back-majority.md) (`stalled_cache_disk_blocks_shutdown.py`). It is partly fixed.

**Symptom.** After one write, a node with a frozen cache file system still ran 40 s after SIGTERM.

**Cause.** The shutdown waited for the write of `receipts.json`.

**Fix.** It waits for 1 s (`TestStalledWriteOfReceiptsDoesNotBlockTheShutdown`).

**What remains.** The script still fails: Linux ends no process while one of its threads waits for a frozen file system. Only removing the file would
avoid that write. The file stays, because the silent loss that it prevents is worse.

The same test found two more costs of stored receipts, which `docs/internals/log.md` states. Both are explicit refusals after a real loss of writes:

- After a restore of the bucket and all log directories, a kept cache directory stops the log nodes until `commits/` is deleted (`consistent_restore_stops_log_nodes.py`).
- A query node that was stopped during an accepted loss gets 503 until a leader reaches the object store (`void_stored_receipt_refuses_query_node.py`).

## Tried: a write that cannot block

A small program wrote to an open file of a frozen ext4, and then got SIGKILL. It remained until the thaw with each of `pwritev2`, `RWF_NOWAIT`, `RWF_NOWAIT` with `O_DIRECT`,
`O_NONBLOCK`, and a store to a shared mapping (one run each, Linux 7.3). So none of them helps the receipts. A child process for those writes would remain in the node's place,
and the disk cache writes to the same file system. That was not built.
