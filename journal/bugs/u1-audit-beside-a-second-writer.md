# U1: an audit of 20 million rows reported one wrong answer

**Examined by** an independent test of recorded requests, on `e462288`.

At 80,000 rows, the audit reported no wrong answer alone, 23 to 67 in four runs beside a writer of 50 records per second, and none with that writer's state file.
`bench bulk --state FILE --bulk-records 1`, as `tools/large/measure.sh` runs it, is itself such a writer. An audit of 1,800,567 keys without one was clean, with warm and with empty caches.

So a second writer suffices to explain the report. The original message is lost, so that is no proof for that run.
