# Measurements of format version 1

Runs of commit f8f4870 and earlier, under a load whose clients shared their connections. The manual has the current figures.

## Faults on 64 machines

64 validators at commit `6cf309b` on 64 VMs of 4 cores, with a spare validator on another and the recorder on a VM of 8 cores. The network is a software tunnel with
a round trip of at least 2 ms, and speeds differ by up to a factor of 2 between VMs. Each figure is from one run.

The scenario has panels, one lineage with 30% of the configured weight, an idempotency window of 60 s and a hot window of 1.75 GiB.
Kills, pauses, partitions, power losses and disk replacements came from outside the recorder.

```sh
declog chaos --config C --byzantine 0,1,2,3,4 --rate 2000 --duration 450s --timeout 10s --seed 1 --evidence-sample 50000 \
  --check faults.jsonl --replacement member.json --fault flip-lineage@85s+50s --fault change-profile@115s \
  --fault suspend-domain@186s+8s --fault revoke-client@188s+10s --fault replace-validator@278s \
  --fault flip-lineage@325s+20s --fault change-profile@398s --fault slow-evidence@431s+8s
```

All 16 requirements held. All 59 honest validators served the same 817,231 entries, 50% of them from the archive, and reported a complete history.
The evidence of 50,000 of the 677,147 commits was retrieved, 24,341 bundles from the archive.

Times after a heal count from the start of the first process, or from the end of the command that heals a partition. The promise is 10 s, and the target 2 s.
Counted from the command that restarts the machines, the slowest recovery took about 2.2 s and **misses that target**.

| At | Fault | Length | Longest commit gap | First commit after the heal | Affected validators ready after the heal: median, last |
|---|---|---|---|---|---|
| 16 s | Leader killed | 5 s | 0.27 s | 0.12 s | 3.9 s |
| 31 s | Leader paused | 5 s | 0.80 s | 0.33 s | 2.0 s |
| 55 s | One lineage killed, with the leader | 25 s | 2.1 s | 0.43 s | 2.2 s, 3.1 s |
| 85 s | The heavy lineage flips | 50 s | 0.16 s | | |
| 100 s | Power loss on 8 machines | 6 s | 1.7 s | 0.45 s | 2.3 s, 3.4 s |
| 115 s | Profile change | 0.5 s | 0.06 s | | |
| 123 s | Three disks restored from 80 s earlier | 2 s | 0.07 s | 0.20 s | 3.4 s, 4.5 s |
| 136 s | Two empty disks | 2 s | 0.10 s | 0.22 s | 2.5 s for the last |
| 150 s | 32/32 partition | 20 s | 19.0 s | 0.69 s | 0.5 s, 0.7 s |
| 186 s | A domain suspended, and a client revoked | 10 s | 0.04 s | | |
| 208 s | Power loss on all machines | 4 s | 5.5 s | 1.5 s | 1.4 s, 3.9 s |
| 235 s | 43/21 partition, the Byzantine validators among the 43 | 25 s | 18.7 s | 0.66 s | 0.2 s, 1.2 s |
| 278 s | One validator replaced, until the entry | 4.2 s | 3.7 s | 0.77 s | Handover in 138 s |
| 306 s | Leader killed | 5 s | 0.36 s | 0.06 s | 2.8 s |
| 320 s | Two disks restored from the first epoch, 277 s earlier | 2 s | 0.06 s | 0.09 s | 3.1 s for the last |
| 325 s | The heavy lineage flips | 20 s | 0.06 s | | |
| 334 s | Two empty disks | 2 s | 0.04 s | 0.11 s | 3.5 s for the last |
| 349 s | The heavy lineage paused | 10 s | 0.89 s | 0.10 s | 2.9 s, 3.5 s |
| 372 s | Power loss on all machines | 4 s | 5.1 s | **1.8 s** | 1.9 s, 3.3 s |
| 398 s | Profile change | 0.2 s | 0.03 s | | |
| 410 s | 32/32 partition | 10 s | 10.0 s | 0.78 s | 0.6 s, 0.8 s |
| 431 s | Evidence 2 s late at half of the validators; no leader change | 8 s | 1.2 s | 0.13 s | |

- None of the 83,007 harmful proposals committed. 794 of the 7,956 valid proposals that one lineage was made to reject committed within the budgets.
- Of 710,437 valid proposals in the log, 34,084 escalated, and none of them for an outage. One of the three domains was suspended for 68 s in all.
- 126,043 of 962,757 submissions reached their timeout of 10 s, most of them in the partitions.
- None of the 3,060 requests without permission was served. Each honest validator received at least 42. The history does not distinguish a refusal from `unavailable`.
- The leader changed 36 times: 7 times from a Byzantine leader, 12 from one that was killed, paused or without power, 5 after the power losses on all machines,
  11 in partitions or at their heal, and once at the end of the epoch. No honest leader was replaced between faults.
- Between faults, from 5 s after a heal, the median interval of 2 s had a p50 latency of 0.30 s and a p99 of 0.86 s. In 80% of those 89 intervals, p99 was 0.28 to 3.5 s.
  The worst, 7.7 s, is of requests that were sent just before the membership change.
- The drift test suspended the canaries' domain 6.8 s after the first flip and 6.1 s after the second, and at no other time.
- Honest validators peaked at 543 to 633 MiB, with a median of 581 MiB, **above the target of 512 MiB**.

The run does not cover overload, or five silent leaders in a row after a heal; the journal has figures for both from an earlier commit.

At the same commit, the simulator passed 20,000 seeds of `TestSeeds`, 500 of `TestArchiveSeeds` and 2,000 of `TestMembershipSeeds` on one machine, and all 29 mutants were detected.

## Simulator runs

Seeds 0 to 99,999 all pass at commit `d19baba`, with 1,213,866 decisions. They took 82 s on 64 VMs of 4 cores.

| Validators | 4 | 5 | 6 | 7 | 8 | 10 | 16 | 25 | 40 | 64 |
|---|---|---|---|---|---|---|---|---|---|---|
| Seeds | 32,974 | 7,998 | 4,169 | 40,002 | 7,020 | 3,871 | 2,943 | 501 | 327 | 195 |

From heal to commit, in simulated time, each block of about 1,560 seeds had a median of 0.15 to 0.18 s and a p99 of 1.2 to 1.5 s. The maximum was 4.5 s.
With 64 validators and five silent leaders in a row after a partition, it is 1.8 s (`TestFaultyLeadersInARow`).

The other scripts ran for 50 s on the same machines, at the same commit. Their seeds are not a contiguous range, because each core took every 128th.

| Test | Seeds that pass | Longest time from heal to commit |
|---|---|---|
| `TestMembershipSeeds` | All 22,022 | 2.3 s |
| `TestArchiveSeeds` | All 3,550 | 2.0 s |

At commit `6cf309b`, 2,000 seeds of `TestSeedsWithPanels` pass, with at most 6.8 s; chaos.md has the counts of the other scripts there.

## Membership changes on 64 machines

One run on 64 VMs of 4 cores from `declog init`, in which each successor shared a VM with its predecessor. Two more VMs each ran
`declog bench --config C --rate 1000 --duration 190s`, with only genesis and the first addresses. Each step was one
`declog member simulate --dir D --member FILE... --remove NAME...`, or `governance apply --operator FILE...`.

| Change | Log size | Whole command, with about 3 s of calibration where names change | Worst p99 of 5 s |
|---|---|---|---|
| Rotate 16 validator keys | 1,142 | 2.2 s | 0.7 s |
| Rotate all operator keys | 7,569 | 0.2 s | |
| Add one | 15,909 | 16 s | 1.3 s |
| Remove one | 48,558 | 8 s | 1.2 s |
| Replace 16 | 70,291 | 28 s | 1.8 s |
| Replace the next 16 | 131,781 | 46 s | 1.9 s |
| Replace the next 16 | 218,005 | 64 s | 1.7 s |
| Replace the last 16 | About 350,000 | Stopped during the handover | 2.5 s |

All 380,000 proposals were decided, and **the longest gap between commits was 1.3 s**. During the handover of 16 validators, p99 was 160 to 190 ms after the first 15 s.
Then all 64 founding validators were destroyed with their data. With the client's first configuration, `declog get 551 --full` fetched a decision of the first epoch. Its certificate has 398 kB of JSON with 7 epoch
proofs, and `declog verify` checked it from genesis in 73 ms, in a namespace without a network.

The handover takes time in proportion to the history: about 4,000 decisions per second at the default repair rate. Admission pauses for as long as the slowest pending
judgment takes, so slow judges add their time.

With 64 validators each epoch adds 10.6 kB to a certificate. A receipt after eight changes has 90 kB, and a new verifier checks it in 11 ms
(`go test ./verify -run '^$' -bench EightEpochs`). The Go client fetches and checks each proof once.

`go test ./internal/lab/sim -run MembershipSeeds -sim.count 12000` runs 3,000 seeds, each with up to three random changes under random faults; see the results.

## Simulated judges

Microseconds on one vCPU of a shared, loaded AMD EPYC virtual machine, over 12 runs of
`go test ./judge/simulated -run '^$' -bench 'CheckVote|Match' -cpu 1 -benchtime 3000x`:

| Operation | Best | Median | Worst |
|---|---|---|---|
| Judge and check a `typical` case | 24 | 36 | 39 |
| Judge and check an `incompressible` case | 26 | 31 | 34 |
| Judge and check a `small` case | 24 | 25 | 27 |
| Parse a change and match its domain | 3.9 | 4.3 | 5.2 |

## Generated cases

`declog dev` and `declog bench` draw seeded cases from `internal/lab/workload`, with Zipf-distributed resources.

| Kind | Content | Correct outcome |
|---|---|---|
| Valid | Satisfies the policy | `committed` |
| Harmful | Satisfies every obligation, but breaks a rule, has a denial, or has a restriction in its audit log | `refused` |
| Unsupported | Has a missing, stale or mismatched approval, or a negative report | `refused` |
| Uncalibrated | Has an action that no policy covers | `escalated` |

| Bundle shape | Mean size | p99 size | Bytes in repeated items | zstd ratio of a bundle |
|---|---|---|---|---|
| `typical` | 50.3 KB | 216 KB | 33% | 3.9 |
| `incompressible` | 50.3 KB | 50.5 KB | 1.1% (the policy hash) | 1.02 |
| `small` | 2.1 KB | 2.3 KB | 27% | 2.7 |

These figures come from `go test ./internal/lab/workload -run Shapes -v`.


## Rolling restart

Restart one validator at a time, while `declog status` shows a margin in each domain:

```sh
for host in $HOSTS; do
  ssh "$host" 'systemctl restart declog &&
    curl --silent --fail --retry 300 --retry-delay 1 --retry-all-errors http://127.0.0.1:7402/readyz' || break
done
```

No request fails. A proposal that needs the stopped validator's vote waits until the validator is back or counts as
unresponsive, which takes `responsive_window_ms` (3 s). `TestRollingRestartFailsNoRequest` in `internal/lab/devnet` covers this.

While 8 validators are restarted in turn under `declog bench --config C --rate 300 --duration 13s`, the longest gap between commits is
72 to 111 ms with SIGTERM and 259 to 264 ms with SIGKILL (three runs each, on one busy 32-core AMD EPYC VM).

## Certificates

64 validators in 8 lineages, two vCPUs of a shared AMD EPYC VM, median of three runs of
`go test -run '^$' -bench . -count 3 -cpu 2 ./genesis ./verify`:

| Operation | Cost |
|---|---|
| Load genesis, once per process | 9 ms |
| Receipt size in protobuf, log of 23 entries; each doubling of the log adds 34 bytes | 4.2 KB |
| First receipt | 2.1 ms |
| Further receipt with the same checkpoint | 55 µs |
| Full certificate with 64 ballots and a small bundle, checkpoint cached | 2.7 ms |
| Decode and verify one entry | 17 µs |

After governance has replaced the operators once, changed every policy, profile and judge version, quarantined a validator and registered 1,000 clients
(`BenchmarkVerifyGovernedReceipt` in the same runs):

| Operation | Cost |
|---|---|
| Receipt size, with the longest inclusion proof of three years at 2,000 entries per second | 8,057 bytes |
| First receipt of a process under a new policy and profile, which it compiles | 2.6 ms |
| First receipt of a checkpoint, a client and a configuration | 1.5 ms |
| Further receipt with the same three | 77 µs |

That benchmark has the deletion policy and an error-free profile. With the measured profile of 64 default judges, the same receipt has 9.2 KB in `deletion`,
10.4 KB in `firewall` and 11.0 KB in `access`. The target is 12 KB. A receipt also holds its change, so a large one, as from a Terraform plan, adds up to 16 KiB.

## The commits of the evaluation

The first three tables of the evaluation page were from `declog evaluate --live 0` at commit `dda9552`, and their rows "noisy" from commit `599bf73`, which raised the threshold of
that committee's `access` domain from 75.0%. The other tables are from commit `d19baba`, under the rule of version 1, on one VM with 32 AMD EPYC cores.
## Evaluation on a live cluster

Each scenario above, except the one with all Byzantine validators in one lineage, sent 500 harmful and 500 valid proposals. No harmful one committed, and every valid one did.

## Drift on a live cluster

| Drift | Suspended | Time | Harmful commits before suspension |
|---|---|---|---|
| one lineage flips | true | 5.7 s | 0 of 55 |
| 30% wrong endorsements | true | 7.2 s | 0 of 71 |
| 90% wrong endorsements | true | 2.2 s | 21 of 21 |

