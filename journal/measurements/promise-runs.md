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

This section describes commit c35c10e. CPU groups have since returned to `chaos`. [admission-windows.md](../decisions/admission-windows.md) has the fix for slow lineages,
[tallies-and-snapshots.md](../decisions/tallies-and-snapshots.md) the shorter replay, and [fault-seeds.md](fault-seeds.md) the later runs.

**CPU groups starved whole lineages.** In each of the first three failures, the validators that did not answer status requests had the indexes 0 or 1
modulo 8. Those are two lineages, and also the two [CPU groups](../decisions/rounds.md) on CPUs 0 to 7. Other tests were found pinned to those CPUs during the third.
That was a fault on top of the schedule, so since c35c10e `chaos` sets no CPU affinity. `bench` and `dev` still do. Both seeds passed afterwards.
The first guess, that handshakes and reconnecting clients were the cost, was wrong.

**Shard repair ran one batch at a time.** A batch had at most 32 adjacent entries and waited for its slowest, so a replacement needed at least 235 round
trips for 7,500 entries. Since 381542e, batches overlap up to 128 entries. In the simulator, with a round trip of 1 s, the rate rose from 32 to about 100 entries
per second (`TestShardRepairOverlapsRoundTrips`). Its own gain with 64 validators was not measured: the seed's run on 381542e ended before the handover.

**A slow lineage makes valid proposals escalate.** With seed 3040476758, the starved lineage kept sending ballots, but obtained bundles more slowly than
they arrived, for over two minutes. It was not waived. Admission went on, because a validator's load report counts its judge queue and its memory,
but not the bundles that it lacks. At the decision deadline, 2,037 valid proposals escalated; those examined had `LINEAGE_MINIMUM`. Nothing was lost or wrongly committed.
Removing the CPU groups removed the trigger, not this cause. Counting overdue bundles in the load report is the likely fix, and was not tried.

**Replay takes most of a restart.** One validator needed 3.1 s to execute the 7,300 entries since its snapshot, and after `kill-all` 64 do so at once.
A rollback replays the same way, and kept one starved validator out for at least 18 s.

**Open: the load generator can run out of file descriptors.** After admission had been closed for a minute, its 1,000 clients reached the limit of 20,000.
The run then ends with the misleading error "has no node".

**Open: 500 proposals per second with five liars overloaded the shared machine.** Latency grew from the first seconds to over a minute, and the log gained about 220 entries
per second. Nearly all status requests timed out, the first fault did not end within its timeout, and so the checker never ran. Once the load had ended, all honest validators
were ready within 30 s. Whether the validators or the load generator saturated first was not examined.

The slow lineage, the file descriptors and the overload have since been [examined](one-machine-overload.md#the-load-generator-collapsed-first) and [fixed](../decisions/admission-windows.md).
`chaos` uses the CPU groups again, and has a fault that starves a lineage.

## Entries after the final read

A run with 16 validators once reported that a checkpoint covered 240 entries and the final log had 238. Since 7a58f43, the recorder reads the log once more at the end.
`nothing-lost` is as strict as before: every receipt and checkpoint must match the recorded log, the added entries must match a certified root, and every honest
validator must serve all entries with a submission's receipt. Only a detached proposal gains time for its entry, namely the length of the audit.

That run's history is gone, and 12 more runs of its seed had no late entry. The two entries were probably claims: the end of the load cancels the claims in flight,
up to four in those runs, and the recorder's wait counts only pending proposals. A late *commit* would still fail `evidence-retained`, because nobody retrieves its evidence.

## Overlapping faults on 64 VMs

A reviewer who had written none of the code ran two clusters at once, one with instant judges and one with those of `uneven-judges`. Each had 64 VMs of 4 cores, a spare
validator, and six recorders on VMs of 8 cores. The network is a software tunnel with a round trip of at least 2 ms. The scenario `S` has `segment_bytes` of 4 MiB,
`idempotency_window_ms` of 90 s and `hot_window_bytes` of 640 MiB, so that the archive is read.

```sh
# Recorders 0 to 3. The timeout is 30 s with slow judges.
declog chaos --config C --scenario S --byzantine 0,1,2,3,4 --rate 2000 --duration D --timeout 10s --generators 4 --generator I \
  --seed SEED --start-at T --history hI.jsonl --replacement member.json --fault flip-lineage@20s+20s --fault change-profile@90s \
  --fault replace-validator@100s --fault suspend-domain@A+8s --fault revoke-client@B+8s --fault slow-evidence@E+8s
# Two more add about 5,000 proposals per second.
declog chaos --config C --scenario S --byzantine 0,1,2,3,4 --rate 7500 --duration 25s --timeout 10s --generators 3 --generator J \
  --seed FLOOD_SEED --start-at T+45s --history floodJ.jsonl
declog chaos --check h0.jsonl ... --check faults.jsonl
```

The five liars drew new behaviors every 5 s. The other faults came from outside, and a power loss drops unsynced writes. Commits had to go on during those marked as tolerated.

| Seconds of the load | Fault | Tolerated |
|---|---|---|
| 16 to 76 | Six machines have eight busy loops, 30 ms of delay, 1% loss, and a disk of 300 IOPS and 20 MiB/s | Yes |
| 24 to 31 | Power loss on seven machines | Yes |
| 38 to 58 | Everything that those seven send to other validators is lost | Yes |
| 45 to 70 | Overload | Yes |
| 48, 54 | Three disks are restored from second 11, and three erased. Those of odd validators lose their watermark too | Yes |
| 62 to 66 | Power loss on all machines | |
| 86 to 118 | Power loss on one lineage, during which the profile and the membership change | Yes |
| 106 to 112 | Power loss on seven more | |
| 136 to 176 | 32/32 partition, during which the same six disks are erased or restored again | |
| 191 to 195 | Power loss on all machines | |

### First run: c44ef68

The load took 235 s, with `A`, `B` and `E` at 205, 207 and 212 s. The seeds were 708886558 and 2792865318 with instant judges, and 1625359166 and 2597361379 with slow ones.
In both clusters 16 requirements held, over 338,705 and 267,690 entries, and **`commits-resume` failed**.

**The membership change closed admission for 98 and 107 s.** Under instant judges one proposal held the drain. Six members of a lineage had abstained, so the minimum
depended on a liar's endorsement, whose citation nobody confirmed, and the drain waited for the judge timeout. Under slow judges three proposals were pending; the one examined
also had six abstentions in a liar's lineage. Reading the code showed a second cause: a pending deletion waits for a lineage that is down, and would have closed the waived domains for 120 s.

Since 3840335, the drain does not wait for a proposal that lacks only the overdue votes of at most `f` validators, and admission stays open while a proposal waits for a lineage.
A fixed grace time was rejected: with slow judges and a lineage of at most `f` members, it would escalate every proposal in flight. Escalating the deletions at once was rejected
because an outage must not escalate. On one machine, `declog chaos --validators 64 --duration 35s --timeout 10s --fault kill-lineage@5s+18s --fault replace-validator@10s`
then passed with a longest gap of 2.1 s.

The recorder had three faults. 04e9e29 fixes the first and the last:

- It retried after 2 s whatever the judges' time, so the slow cluster received about 4,800 calls per second.
- The drift test suspended `deletion` 51 and 89 s after the flip began, and nobody resumed it. I blamed canaries of other domains, which 04e9e29 ignores, but the next run showed the cause:
  the recorder waits for the flip's canaries only for `--timeout`, and liars delay them by 45 s.
- The busiest client was then throttled for that domain, as documented, and the checker counted 14,041 such answers as failures. It now requires the log to justify each one.

In the instant cluster, about 20 submissions per second timed out even at a p99 below 1 s. My first guess, unanswered key conflicts, was wrong: the rate is that of the canaries, which wait up to 45 s for a liar's vote.
After the power loss under overload, decisions stayed at 600 to 1,300 per second for 20 s.

Outside these runs, `TestByzantineFollowerCannotReplaceAnHonestLeader/view-flood` failed at 04e9e29 with the random seed 132667. Two of seven validators had skipped the current term in
their start-up recovery, and the term changed 23 ms after the liar began. Commits went on. The two had complained because they could not vote in round 1. Their complaints
stayed valid after they resumed voting, and the liar's was the third of `t+1`. Replicas now discard complaints once per term, at the QC of round 3, and those that still have cause repeat theirs.
Of the seeds 132667 to 132766, 4 failed before this change and none after it. Before that QC, a liar can still complete `t+1` with such complaints.

### Second run: e945501

**All 17 requirements held in both clusters.** The load took 330 s, with `A`, `B` and `E` at 310, 312 and 314 s. The 32/32 partition lasted from 156 to 281 s, which exceeds
the decision deadline, and the last power loss from 297 to 301 s. Times after a heal count from the start of its command, which took 3.2 s for the partition and about 1 s for a restart.

| | Instant judges | Slow judges |
|---|---|---|
| Seeds of the load and the flood | 4070284017, 696328457 | 2431777556, 535297734 |
| Entries, the same at all 59 honest validators | 476,597 | 378,388 |
| Of those, read from the archive | 73% | 67% |
| Commits; of those, with the waived lineage | 259,687; 19,893 | 212,873; 17,103 |
| Harmful proposals that committed | 0 of 20,598 | 0 of 16,997 |
| Claim calls; authorizations granted, each once | 135,145; 24,733 | 78,268; 17,513 |
| Sampled bundles; full certificates | 20,000; 100 | 20,000; 100 |
| First commit after the total power loss under overload | 4.5 s | 8.4 s |
| First commit after the partition | 3.1 s | 5.1 s |
| First commit after the second total power loss | 2.9 s | 5.6 s |
| Longest commit gap in a tolerated fault | 1.2 s | 1.3 s |
| Membership change; longest gap in it, which overlaps 15 machines without power | 15.9 s; 5.5 s | 29.4 s; 2.1 s |
| Valid proposals that escalated in a suspended domain | 52,091 | 61,473 |
| Other valid escalations; of those, `epoch_ended`; for an outage | 53; 3; 0 | 50; 1; 0 |
| Calls that timed out, with the flood and all retries | 1,141,333 of 1,627,134 | 856,320 of 1,158,506 |
| Largest honest validator, with a memory budget of 2,048 MiB | 1,960 MiB | 2,143 MiB |

What the run also showed, and is not fixed:

- **The clusters did not hold 2,000 decisions per second through the overlapping faults.** In the lineage outage the instant cluster fell to about 30 per second for 2 s,
  and averaged about 550 over the 12 s before the membership change. The cause was not isolated. Ingresses reported capacity for as few as 134 proposals, clients kept retrying
  deletions, and the small hot window was full at some validators during the run.
- Liars delayed the drift suspension to 43 and 64 s after the flip began. `deletion` then stayed suspended to the end, so no deletion was pending at the membership change.
  Only the ledger's test and the run on one machine cover the postponed drain.
- Three validators each logged one `stored data is corrupt` for a table slot, although no disk was corrupted. All three had lost power or their disk, and later served the whole log.
  `TestRepairDuringReadIsNotCorruption` reproduces a race with that error: a read fails inside a known gap, a repair closes the gap, and the store classified the failure as corruption.
  That lost no data and returned no wrong data, but failed one read and caused a redundant repair. The store now retries a read that fails outside the gaps. The fix has not run on the VMs.
- The slow cluster's recorders were short of CPU time at the end, and 197 calls ended with `too many open files`.

## Upgrade and first use

f8f4870 ran 16 validators on one machine under `declog bench --rate 500`, and all were killed with SIGKILL under load. e945501 then started on the same data, and
`declog governance apply --upgrade` succeeded. `declog audit --receipt` with the first and the last old receipt verified all 5,003 entries in full. The 4,420 entries that
f8f4870 had listed kept their indexes, proposals and outcomes. Three old certificates verified, and 20 new proposals committed.

On an upgraded log that keeps its old policies, every proposal of `declog bench` is refused, because its evidence names the shipped revisions. The manual now says so.

At f28e7f3, `go run ./cmd/declog demo` passed in a fresh clone, and at cc12a93 so did `go test ./...`, in 7.3 minutes on 4 shared cores.
From the archive of `scripts/build-archive`, without Go on the path, the README's `dev`, `submit`, `log`, `verify`, `plan` and `gate`
gave their documented exit codes, and a second `gate` was blocked.
