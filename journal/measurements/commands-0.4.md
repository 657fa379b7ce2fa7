# The time of commands and calls in release 0.4

```text
go test ./integration -run NONE -bench Operations -benchtime 5x -validators 12 -entries 20000
```

At commit 6bce3fd6, 12 validators and the caller shared 4 vCPUs of a busy AMD EPYC machine. Each cell has the median and the worst of five calls, in ms. A second run differed by up to 90%.
The CLI's times include about 22 ms for the start of its process. Over HTTP, `verify` is only the download of the receipts.
Commands that govern a log, set it up or run servers were not timed, nor were `plan`, `apply` and `attest`.

| Operation | Input | CLI | Go | HTTP |
|---|---|---|---|---|
| `audit` | 10 entries | 157 / 171 |  |  |
| `audit` | 1 KB | 212 / 215 | 68 / 72 |  |
| `audit` | 16 MiB | 481 / 502 | 215 / 293 |  |
| `audit` | 20,000 entries | 11,732 / 12,725 |  |  |
| `escalations list` | 10 entries | 108 / 115 |  |  |
| `escalations list` | 20,000 entries | 113 / 122 |  |  |
| `evidence` | 1 KB | 111 / 118 | 65 / 70 |  |
| `evidence` | 16 MiB | 360 / 384 | 165 / 225 |  |
| `explain` | 1 KB | 278 / 294 |  |  |
| `explain` | 16 MiB | 384 / 419 |  |  |
| `export` | 10 entries | 196 / 204 |  |  |
| `export` | 20,000 entries | 7,064 / 7,130 |  |  |
| `gate` | 1 KB | 89 / 107 | 47 / 52 | 46 / 60 |
| `gate` | 16 MiB | 89 / 112 | 66 / 67 | 43 / 62 |
| `gate` | Plan of 500 changes | 451 / 525 | 120 / 134 | 70 / 161 |
| `get` | 1 KB | 54 / 65 | 3.6 / 5.0 |  |
| `get` | 16 MiB | 81 / 92 | 3.9 / 6.1 |  |
| `governance status` | 10 entries | 118 / 125 |  |  |
| `governance status` | 20,000 entries | 111 / 123 |  |  |
| `log` | 10 entries | 138 / 143 | 54 / 70 | 5.7 / 6.1 |
| `log` | 20,000 entries | 589 / 662 | 296 / 334 | 320 / 372 |
| `rationale` | 1 KB | 202 / 208 |  |  |
| `rationale` | 16 MiB | 640 / 705 |  |  |
| `record` | 1 KB | 179 / 210 | 124 / 127 |  |
| `recount` | 10 entries | 193 / 207 |  |  |
| `recount` | 20,000 entries | 1,046 / 1,150 |  |  |
| `restrictions list` | 10 entries | 117 / 118 |  |  |
| `restrictions list` | 20,000 entries | 118 / 120 |  |  |
| `search` | 10 entries | 114 / 119 | 68 / 70 | 64 / 65 |
| `search` | 20,000 entries | 134 / 144 | 79 / 87 | 56 / 74 |
| `status` | 10 entries | 60 / 68 |  |  |
| `status` | 20,000 entries | 75 / 90 |  |  |
| `submit` | 1 KB | 149 / 164 | 82 / 102 | 82 / 91 |
| `submit` | 16 MiB | 674 / 754 | 516 / 608 | 607 / 651 |
| `submit` | Plan of 500 changes | 1,406 / 1,596 | 726 / 892 | 790 / 1,066 |
| `verify` | 1 KB | 51 / 76 | 0.4 / 1.0 | 3.7 / 5.9 |
| `verify` | 16 MiB | 116 / 125 | 0.3 / 1.6 | 3.9 / 7.7 |
| `verify` | Plan of 500 changes | 309 / 422 | 40 / 42 | 250 / 454 |

A command that needs current state has a floor of about 110 ms here: 50 for its start and first request, and 60 for a read barrier.

| Gap | Cause | State |
|---|---|---|
| `explain` took 468 ms for 1 KB and 632 ms for 16 MiB, the most for one small entry | Its searches each waited for a barrier in turn | They run together: 242 and 278 ms, and 282 and 385 ms, in two runs |
| `record` takes three times as long as a claim | Two searches precede it | Open. The gateway's `CloseClaim` makes none |
| The CLI adds 270 to 680 ms to a plan of 500 changes | Not profiled. It reads or syncs a JSON file for each change | Open |
| `export` takes 12 times as long as `log` | Not profiled. It also fetches each manifest | Open |
