# One simulation for all operations

## Problem

The simulation had 13 scenarios. Nine of them combined one feature with the faults, and CI ran from 2 to 32 seeds of each. A fork never met an upgrade,
a keyed write never met a tenant's restore, and a new feature needed a further scenario. Most severe bugs of the earlier releases were where two features met.
Only the machine of the collections checked invariants.

## Design

| Choice | Alternative | Why |
|---|---|---|
| Each seed draws each of 22 operations with its own probability, times 0.5, 1 or 1.5 | All operations in every seed | Each would be too rare to reach its races, and a seed would cost several times as much |
| Ten operations take their steps on the same two or three modelled collections | The former clients side by side, each with its own collection | Those would meet only in the shard. Now one collection is written with keys, expires, is forked, moved and restored, against one list of rows |
| Concurrent clients stay as operations with their own checks | One model for them too | An exact model needs a single writer. Conflicts need the linearizability check |
| A recovery ends a period, and another follows | A separate test | Every operation then meets restores and accepted losses. The history starts anew in each period, because it cannot return to an earlier instant |
| A mutation names the operations that reach it | The random draw | Most are then found within 20 seeds |
| Three tests stay separate | Operations | They require that every request succeeds in time, which overlapping faults exclude |

A seed takes 4.5 s of CPU time on a moderately busy machine, and about 6 s on a saturated one, against 2.3 s before. The profile is flat. The invariants take 4%.

## Invariants

The simulation compares the whole state of five machines with their invariants after each command. A planted mutation for each of the four new ones fails within six seeds.
No unmutated seed violated one.

Four checks also run in production. A violation there stops every replica at the same entry, so each needs a short argument that no request can cause it. That stands beside the check.
The fuzz tests apply arbitrary command bodies, and for the catalog and the tenants also sequences of the commands that requests cause. Every unit test on `statemachinetest` runs these checks too.

Two candidates stayed out of production. The sizes of the recycle bin's indexes agree only if the imported entries of a restored tenant have distinct orders, which is not proven after an accepted loss.
A wrong usage figure is no reason to stop a shard's collections.

## Findings

| Failure | Rate | Cause |
|---|---|---|
| An expired record was returned after 2.05 s | 1 of 2,000 | The product: [the first clock reading after a reboot](expiry.md) lagged by up to 1 s. It is fixed |
| A backlog never ended | 7 of 1,500 | The product: an idle collection repeated its expiry after each 32nd of the purge age. It was known, and needs a purge age of minutes, which no scenario had. [Its fix](expiry.md) ended these failures |
| A backlog never ended, after that fix | 1 of 4,000 | The product: a slice that fitted in no node's memory changed its owner every 2 s, and each load logged an expiry. A standby counted as warm after any load, but an owner only with its views in memory. A scripted test had 29 to 59 assignments in 20 of 20 runs, and at most 6 after the fix |
| A backlog or an unreferenced object at every poll | 3 of 1,000 | The product: [a standby logged an expiry every 2 s](expiry.md#a-standby-repeated-the-expiry). The check briefly tolerated that state. The product is fixed, and the check requires an idle cluster again |
| The slot map differed from the shards | 9 of 120 | The simulation ordered moves before the system shard had recorded any slots |
| A model's tenant was gone after an accepted loss | 2 of 800 | The model: the cluster repeats a lost deletion of a tenant, as documented |
| An older binary was refused | 1 of 800 | The simulation: the node to be downgraded still sent heartbeats during its graceful shutdown, so the finalization was right |
| The catalog and a shard differed in a space | 1 of 2,000 | The check: the marker collections of a tenant's restore have no configuration |
| A damaged table stayed on a disk | 1 of 4,000 | Probably the check: the oldest table file need not be live, and no scrub reads such a file. A probe found files that stayed for over 11 s without being live in 1 of 100 seeds with backups, as an abandoned pin of a backup causes for 30 s. The failed run itself did not repeat |

The first list of operations for the mutations included wrong clocks, which disable the client that detects `expiry_before_append`. That mutation survived until the lists were separated.

## Runs

| Code | Seeds | Failures |
|---|--:|---|
| The first version | 120 | 9, by the slot map |
| With announced moves | 800 | 4: two tenants, the older binary and a backlog |
| With the invariants | 700 | 6 backlogs |
| With the fix of the idle expiry | 2,000 | 2: the space and the late expiry |
| With the fix of the clock | 4,000 | 2: the damaged table and the changing owner |
| With the check of live tables | 400 | None |
| With the fix of the changing owner | 1,000 | 3: a standby's repeated expiries |
| With a check that tolerated those, since removed | 400 | None, in 127 s on 32 cores that had other load |

The aim was 10,000 seeds without a failure, and it is not met. Each run of a few thousand seeds has found something new, so further causes are likely.
In the run of 4,000, the rarest combination of a fault and a move occurred in 73 seeds.

## How often each pair met

Two operations meet if both have an effect within one second of virtual time, in one period. The table counts seeds, of the 4,000 above. The diagonal counts those with any effect of the operation.
A recovery's effect is its backup or its copy of the disks. The lower rows are the kinds of faults.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 | 20 | 21 | 22 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 accept-loss | 460 | 71 | 28 | 16 | 0 | 81 | 48 | 24 | 58 | 113 | 61 | 244 | 24 | 136 | 0 | 67 | 48 | 58 | 18 | 89 | 37 | 58 |
| 2 attributes | 71 | 1176 | 222 | 120 | 124 | 649 | 332 | 135 | 705 | 679 | 556 | 833 | 99 | 824 | 68 | 540 | 571 | 450 | 227 | 605 | 354 | 341 |
| 3 backup | 28 | 222 | 729 | 56 | 53 | 353 | 193 | 54 | 415 | 397 | 287 | 497 | 76 | 473 | 12 | 244 | 292 | 274 | 130 | 349 | 106 | 132 |
| 4 bulk-load | 16 | 120 | 56 | 305 | 26 | 171 | 84 | 32 | 168 | 181 | 140 | 222 | 26 | 212 | 35 | 123 | 300 | 128 | 57 | 161 | 76 | 110 |
| 5 cluster-restore | 0 | 124 | 53 | 26 | 410 | 163 | 64 | 13 | 123 | 180 | 118 | 277 | 27 | 246 | 0 | 70 | 80 | 88 | 42 | 157 | 23 | 57 |
| 6 conditional-write | 81 | 649 | 353 | 171 | 163 | 1875 | 495 | 185 | 995 | 1030 | 804 | 1316 | 194 | 1311 | 101 | 833 | 784 | 685 | 329 | 926 | 446 | 483 |
| 7 expired-id | 48 | 332 | 193 | 84 | 64 | 495 | 1028 | 101 | 529 | 542 | 430 | 684 | 98 | 639 | 64 | 430 | 412 | 361 | 168 | 459 | 221 | 0 |
| 8 expired-write | 24 | 135 | 54 | 32 | 13 | 185 | 101 | 466 | 207 | 209 | 127 | 324 | 30 | 259 | 6 | 164 | 134 | 115 | 60 | 201 | 63 | 83 |
| 9 expiry | 58 | 705 | 415 | 168 | 123 | 995 | 529 | 207 | 2301 | 1158 | 934 | 1519 | 228 | 1374 | 37 | 905 | 818 | 773 | 457 | 1141 | 250 | 336 |
| 10 feed | 113 | 679 | 397 | 181 | 180 | 1030 | 542 | 209 | 1158 | 1990 | 896 | 1409 | 184 | 1384 | 111 | 896 | 880 | 754 | 349 | 994 | 479 | 565 |
| 11 fork | 61 | 556 | 287 | 140 | 118 | 804 | 430 | 127 | 934 | 896 | 1709 | 1179 | 168 | 1100 | 42 | 684 | 709 | 526 | 255 | 768 | 295 | 350 |
| 12 history | 244 | 833 | 497 | 222 | 277 | 1316 | 684 | 324 | 1519 | 1409 | 1179 | 2418 | 213 | 1704 | 263 | 1132 | 1184 | 997 | 480 | 1304 | 714 | 848 |
| 13 keyed-increment | 24 | 99 | 76 | 26 | 27 | 194 | 98 | 30 | 228 | 184 | 168 | 213 | 308 | 212 | 20 | 308 | 205 | 120 | 81 | 195 | 51 | 93 |
| 14 keyed-write | 136 | 824 | 473 | 212 | 246 | 1311 | 639 | 259 | 1374 | 1384 | 1100 | 1704 | 212 | 2396 | 169 | 1084 | 1086 | 903 | 433 | 1239 | 642 | 713 |
| 15 replacement | 0 | 68 | 12 | 35 | 0 | 101 | 64 | 6 | 37 | 111 | 42 | 263 | 20 | 169 | 382 | 62 | 113 | 30 | 11 | 57 | 102 | 113 |
| 16 slot-move | 67 | 540 | 244 | 123 | 70 | 833 | 430 | 164 | 905 | 896 | 684 | 1132 | 308 | 1084 | 62 | 1616 | 687 | 555 | 248 | 790 | 341 | 336 |
| 17 split | 48 | 571 | 292 | 300 | 80 | 784 | 412 | 134 | 818 | 880 | 709 | 1184 | 205 | 1086 | 113 | 687 | 1857 | 514 | 236 | 825 | 278 | 394 |
| 18 swap | 58 | 450 | 274 | 128 | 88 | 685 | 361 | 115 | 773 | 754 | 526 | 997 | 120 | 903 | 30 | 555 | 514 | 1415 | 214 | 630 | 238 | 283 |
| 19 tenant-restore | 18 | 227 | 130 | 57 | 42 | 329 | 168 | 60 | 457 | 349 | 255 | 480 | 81 | 433 | 11 | 248 | 236 | 214 | 755 | 341 | 109 | 119 |
| 20 undelete | 89 | 605 | 349 | 161 | 157 | 926 | 459 | 201 | 1141 | 994 | 768 | 1304 | 195 | 1239 | 57 | 790 | 825 | 630 | 341 | 1874 | 361 | 392 |
| 21 upgrade | 37 | 354 | 106 | 76 | 23 | 446 | 221 | 63 | 250 | 479 | 295 | 714 | 51 | 642 | 102 | 341 | 278 | 238 | 109 | 361 | 1015 | 353 |
| 22 wrong-clocks | 58 | 341 | 132 | 110 | 57 | 483 | 0 | 83 | 336 | 565 | 350 | 848 | 93 | 713 | 113 | 336 | 394 | 283 | 119 | 392 | 353 | 1196 |
| crash of a log node | 47 | 137 | 31 | 29 | 20 | 171 | 85 | 40 | 144 | 215 | 119 | 376 | 26 | 260 | 2 | 146 | 106 | 91 | 44 | 136 | 67 | 115 |
| crash of a majority | 50 | 118 | 28 | 32 | 3 | 155 | 86 | 35 | 93 | 157 | 89 | 377 | 23 | 241 | 3 | 90 | 85 | 77 | 43 | 109 | 72 | 108 |
| crash of all log nodes | 48 | 123 | 18 | 37 | 4 | 137 | 63 | 23 | 71 | 172 | 66 | 371 | 17 | 213 | 1 | 87 | 76 | 64 | 34 | 94 | 72 | 99 |
| crash of every node | 39 | 98 | 26 | 34 | 9 | 109 | 50 | 20 | 70 | 152 | 65 | 368 | 10 | 201 | 4 | 70 | 85 | 59 | 35 | 95 | 81 | 94 |
| crash of a query node | 38 | 121 | 48 | 32 | 14 | 160 | 81 | 37 | 149 | 183 | 133 | 364 | 17 | 256 | 1 | 136 | 119 | 98 | 42 | 170 | 76 | 95 |
| crash of a compactor | 53 | 132 | 61 | 33 | 14 | 173 | 87 | 47 | 164 | 221 | 137 | 384 | 25 | 279 | 5 | 150 | 117 | 96 | 53 | 170 | 80 | 97 |
| crash during recovery | 50 | 147 | 37 | 38 | 5 | 159 | 101 | 34 | 147 | 205 | 134 | 403 | 14 | 263 | 2 | 135 | 129 | 120 | 55 | 158 | 81 | 116 |
| graceful restart | 40 | 162 | 58 | 43 | 19 | 217 | 104 | 52 | 177 | 247 | 145 | 427 | 30 | 312 | 4 | 201 | 142 | 115 | 49 | 186 | 81 | 124 |
| empty disk | 0 | 92 | 26 | 23 | 5 | 105 | 63 | 16 | 74 | 120 | 84 | 201 | 9 | 186 | 0 | 96 | 68 | 62 | 35 | 99 | 26 | 48 |
| rolled-back disk | 0 | 96 | 22 | 23 | 9 | 126 | 66 | 19 | 87 | 146 | 66 | 252 | 14 | 187 | 0 | 92 | 72 | 63 | 41 | 110 | 42 | 48 |
| damaged last batch | 0 | 102 | 30 | 26 | 16 | 129 | 67 | 21 | 100 | 147 | 90 | 232 | 14 | 198 | 1 | 109 | 95 | 67 | 17 | 103 | 24 | 48 |
| damage in a minimal quorum | 0 | 0 | 0 | 0 | 0 | 1 | 3 | 1 | 5 | 6 | 0 | 39 | 0 | 4 | 0 | 0 | 0 | 2 | 2 | 4 | 7 | 47 |
| corrupt disk | 0 | 80 | 30 | 21 | 2 | 124 | 50 | 19 | 85 | 137 | 69 | 225 | 6 | 178 | 0 | 95 | 63 | 55 | 20 | 93 | 27 | 46 |
| full disk | 70 | 161 | 50 | 37 | 18 | 190 | 120 | 39 | 183 | 234 | 137 | 403 | 19 | 307 | 7 | 148 | 121 | 122 | 53 | 160 | 80 | 121 |
| slow disk | 46 | 181 | 53 | 44 | 17 | 202 | 119 | 42 | 180 | 250 | 146 | 431 | 33 | 312 | 8 | 190 | 144 | 139 | 62 | 190 | 77 | 120 |
| failed fsync | 38 | 160 | 40 | 48 | 6 | 194 | 79 | 35 | 132 | 211 | 120 | 387 | 17 | 243 | 6 | 161 | 143 | 103 | 39 | 161 | 82 | 109 |
| partition | 57 | 162 | 54 | 52 | 15 | 187 | 95 | 43 | 140 | 240 | 141 | 419 | 25 | 282 | 11 | 183 | 128 | 103 | 51 | 163 | 101 | 119 |
| isolated leader | 34 | 140 | 47 | 35 | 13 | 142 | 82 | 31 | 112 | 174 | 85 | 355 | 13 | 230 | 4 | 140 | 103 | 75 | 34 | 127 | 56 | 83 |
| interrupted deletion | 26 | 119 | 31 | 30 | 9 | 129 | 76 | 13 | 78 | 166 | 79 | 379 | 16 | 217 | 1 | 108 | 79 | 70 | 40 | 98 | 54 | 81 |
| one-way partition | 55 | 172 | 53 | 47 | 14 | 225 | 108 | 57 | 174 | 243 | 138 | 427 | 22 | 329 | 6 | 177 | 144 | 129 | 52 | 175 | 83 | 123 |
| slow network | 60 | 166 | 55 | 48 | 24 | 173 | 120 | 39 | 163 | 245 | 124 | 417 | 25 | 307 | 5 | 176 | 129 | 109 | 49 | 165 | 88 | 108 |
| connection resets | 51 | 173 | 64 | 30 | 10 | 210 | 123 | 39 | 163 | 230 | 152 | 415 | 21 | 295 | 5 | 201 | 139 | 111 | 68 | 182 | 89 | 109 |
| misdirected connections | 46 | 142 | 54 | 35 | 11 | 158 | 82 | 32 | 134 | 223 | 121 | 392 | 18 | 274 | 4 | 132 | 130 | 100 | 54 | 148 | 68 | 112 |
| backlog overflow | 4 | 55 | 9 | 0 | 1 | 59 | 24 | 7 | 35 | 57 | 40 | 136 | 5 | 102 | 2 | 77 | 55 | 36 | 10 | 53 | 13 | 35 |
| object store failures | 47 | 153 | 53 | 40 | 17 | 219 | 108 | 34 | 179 | 254 | 142 | 426 | 26 | 307 | 6 | 197 | 133 | 129 | 44 | 182 | 88 | 111 |
| compactor pause | 53 | 178 | 70 | 42 | 23 | 207 | 118 | 46 | 173 | 241 | 159 | 434 | 35 | 334 | 4 | 201 | 149 | 139 | 61 | 181 | 81 | 109 |
| added log node | 0 | 242 | 74 | 63 | 19 | 296 | 139 | 56 | 248 | 349 | 212 | 632 | 27 | 471 | 6 | 261 | 209 | 173 | 85 | 264 | 128 | 180 |
| drained log node | 0 | 134 | 36 | 35 | 8 | 139 | 76 | 34 | 134 | 172 | 102 | 318 | 23 | 218 | 5 | 145 | 111 | 87 | 53 | 134 | 64 | 67 |
| destroyed log node | 0 | 58 | 17 | 20 | 3 | 87 | 41 | 14 | 65 | 95 | 48 | 162 | 9 | 131 | 0 | 73 | 55 | 45 | 17 | 76 | 22 | 41 |

Of the 231 pairs of operations, the median met in 236 seeds, and four never met. `expired-id` needs right clocks. The two recoveries have their effects in different periods, although they follow each other in one seed.
A replaced node stops at the start of a period and returns after 13 s or more, which rarely is near a recovery's point, and never in a period that is rolled back.
Among the faults, none that changes disks may precede an accepted loss. Damage in a minimal quorum is counted when it ends, after seconds without a quorum, so few operations have an effect then.
