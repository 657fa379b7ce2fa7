# Fault runs with 64 validators

`declog chaos --validators 64`, at its default rate and duration, must pass on ten seeds that were drawn at random and recorded before any of them ran.

## Seeds

These twenty came from `od -An -N80 -tu4 /dev/urandom`. They run in this order.

```
3304684903 1023674963 1658157763 1778622701 1084590291
3040476758 1611442174 628790755 828902454 2635256030
1132815292 3645758740 1454226663 3946381308 1634074108
2299428665 606933647 157815075 3204560132 2085471748
```

## Runs

All ten runs on c35c10e at the default rate passed. This is every run of these seeds, in order. Those not listed did not run. The machine had 32 cores, and built and tested other
code at the same time. On c35c10e, each run started after the load of the previous one had ended, but before its audit had.

| Seed | Commit | Result | Longest time from a heal to a commit | Load average at the end |
|---|---|---|---|---|
| 3304684903 | 6239ca9 | Passed | 1.1 s, `slow-evidence` | 112 |
| 1023674963 | 6239ca9 | **Failed**: the handover took over 60 s |  | 136 |
| 1658157763 | debf184 | Passed | 5.4 s, `kill-all` | 95 |
| 1778622701 | debf184 | Passed | 9.7 s, `kill-all` | 80 |
| 1084590291 | debf184 | Passed | 3.0 s, `old-disk` | 76 |
| 1023674963 | 381542e | **Failed**: the load generator ran out of file descriptors |  | 93 |
| 3040476758 | 381542e | **Failed**: `no-outage-escalation`, 2,037 times | 1.0 s, `flip-lineage` | 79 |
| 1023674963 | c35c10e | Passed | 2.6 s, `replace-validator` | 79 |
| 3040476758 | c35c10e | Passed | 4.4 s, `replace-validator` | 59 |
| 1611442174 | c35c10e | Passed | 3.2 s, `kill-all` | 55 |
| 628790755 | c35c10e | Passed | 4.8 s, `kill-all` | 28 |
| 828902454 | c35c10e | Passed | 1.9 s, `empty-disk` | 47 |
| 2635256030 | c35c10e | Passed | 1.7 s, `replace-validator` | 84 |
| 1132815292 | c35c10e | Passed | 4.5 s, `kill-all` | 49 |
| 3645758740 | c35c10e | Passed | 2.1 s, `replace-validator` | 116 |
| 1454226663 | c35c10e | Passed | 6.5 s, `replace-validator` | 132 |
| 3946381308 | c35c10e | Passed | 1.0 s, `pause-next-leaders` | 81 |
| 1058363236 with `--rate 500 --duration 60s` | c35c10e | **Failed**: `revoke-client` timed out |  | 99 |

## What the failures showed

**CPU groups starved whole lineages.** In each of the first three failures, the validators that did not answer status requests had the indexes 0 or 1
modulo 8. Those are two lineages, and also the two [CPU groups](rounds.md) on CPUs 0 to 7. Other tests were found pinned to those CPUs during the third.
That was a fault on top of the schedule, so since c35c10e `chaos` sets no CPU affinity. `bench` and `dev` still do. Both seeds passed afterwards.
The first guess, that handshakes and reconnecting clients were the cost, was wrong.

**Shard repair ran one batch at a time.** A batch had at most 32 adjacent entries and waited for its slowest, so a replacement needed at least 235 round
trips for 7,500 entries. Since 381542e, batches overlap up to 128 entries. In the simulator, with a round trip of 1 s, the rate rose from 32 to about 100 entries
per second (`TestShardRepairOverlapsRoundTrips`). Its own gain with 64 validators was not measured: the seed's run on 381542e ended before the handover.

**Open: a slow lineage makes valid proposals escalate.** With seed 3040476758, the starved lineage kept sending ballots, but obtained bundles more slowly than
they arrived, for over two minutes. It was not waived. Admission went on, because a validator's load report counts its judge queue and its memory,
but not the bundles that it lacks. At the decision deadline, 2,037 valid proposals escalated; those examined had `LINEAGE_MINIMUM`. Nothing was lost or wrongly committed.
Removing the CPU groups removed the trigger, not this cause. Counting overdue bundles in the load report is the likely fix, and was not tried.

**Open: replay takes most of a restart.** One validator needed 3.1 s to execute the 7,300 entries since its snapshot, and after `kill-all` 64 do so at once.
A rollback replays the same way, and kept one starved validator out for at least 18 s.

**Open: the load generator can run out of file descriptors.** After admission had been closed for a minute, its 1,000 clients reached the limit of 20,000.
The run then ends with the misleading error "has no node".

**Open: 500 proposals per second with five liars overloaded the shared machine.** Latency grew from the first seconds to over a minute, and the log gained about 220 entries
per second. Nearly all status requests timed out, the first fault did not end within its timeout, and so the checker never ran. Once the load had ended, all honest validators
were ready within 30 s. Whether the validators or the load generator saturated first was not examined.

The slow lineage, the file descriptors and the overload have since been [examined](one-machine-overload.md#the-load-generator-collapsed-first) and [fixed](admission-windows.md).
`chaos` uses the CPU groups again, and has a fault that starves a lineage.

## Entries after the final read

A run with 16 validators once reported that a checkpoint covered 240 entries and the final log had 238. Since 7a58f43, the recorder reads the log once more at the end.
`nothing-lost` is as strict as before: every receipt and checkpoint must match the recorded log, the added entries must match a certified root, and every honest
validator must serve all entries with a submission's receipt. Only a detached proposal gains time for its entry, namely the length of the audit.

That run's history is gone, and 12 more runs of its seed had no late entry. The two entries were probably claims: the end of the load cancels the claims in flight,
up to four in those runs, and the recorder's wait counts only pending proposals. A late *commit* would still fail `evidence-retained`, because nobody retrieves its evidence.
