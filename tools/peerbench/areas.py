#!/usr/bin/env python3
"""Divides the samples of `perf script -F comm,ip,sym` on standard input by task, and by kind of work."""

import re
import sys
from collections import Counter

# A sample belongs to the first entry that matches any of its frames.
TASKS = {
    "objectstore": r"objectstore/server|net/http\.\(\*conn\)",
    "gc": r"runtime\.(gcBgMarkWorker|bgsweep|bgscavenge|gcAssistAlloc|gcDrain)",
    "compactor": r"internal/compactor|net/http\.|aws-sdk",
    "diskcache": r"cachesync|blobcache",
    "checkpoint": r"pebble/v2[./](?!vfs)|[cC]heckpoint",
    "wal": r"log/wal",
    "search": r"readTables",
    "fold": r"engine/table",
    "json": r"gateway/(payload|jsoncodec)",
    "view": r"query/(view|prefetch)",
    "logclient": r"logclient|shardclient",
    "raft": r"multiraft|lognode|state/shard",
    "rpc": r"platform/rpc",
    "query": r"internal/query",
    "http": r"internal/gateway|runPolls",
    "scheduler": r"runtime\.(schedule|mcall|sysmon|mstart)",
}
KINDS = {
    "pagezero": r"init_pages|clear_page|clear_huge",
    "fault": r"exc_page_fault",
    "send": r"sys_send",
    "receive": r"sys_recv",
    "file": r"vfs_|ext4_|sync_file_range",
    "kernel": r"do_syscall_64|asm_sysvec",
    "malloc": r"runtime\.mallocgc",
    "memmove": r"runtime\.memmove",
    "stackgrowth": r"runtime\.newstack",
    "aes": r"gcmAes",
}


def classify_sample(patterns: dict[str, str], sample: str) -> str:
    return next(
        (name for name, pattern in patterns.items() if re.search(pattern, sample)),
        "other",
    )


# Type arguments are removed, because they name packages that the frame does not belong to.
samples = Counter(
    re.sub(r"(?m)^\s+[0-9a-f]+ |\[.*", "", text)
    for text in sys.stdin.read().split("\n\n")
)
for title, patterns in (("task", TASKS), ("kind", KINDS)):
    counts: Counter[str] = Counter()
    for sample, count in samples.items():
        counts[classify_sample(patterns, sample)] += count
    print(
        f"% by {title}:",
        *(
            f"{name}={100 * count / samples.total():.1f}"
            for name, count in counts.most_common()
        ),
    )
