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

## Separate machines

64 validators run on 64 VMs of 4 vCPUs (AMD EPYC), set up by `declog init --hosts ...`, at commit 0b6e34a. The network is a software tunnel that uses the VMs' cores, with a round
trip of 2 to 3 ms, and an fsync takes about 1.5 ms. The hosts are shared: on average a VM lost 1% to 4% of its time to other tenants, and the worst 11% to 39%.

Four VMs of 8 vCPUs each run `GOGC=400 declog bench --config C --rate R/4 --duration D --workload W --timeout 4s`. Latencies are the worst generator's. The long runs,
slow judges, Byzantine validators and three regions have timeouts of 10 to 15 s. Each run has a new cluster. Each row is one run unless stated, and none committed a harmful proposal.

| Case | Target | Result | Met | Duration |
|---|---|---|---|---|
| Typical, 2,000/s | p99 150 ms | p50 75 ms, p99 121 ms; 99.99% of valid proposals committed | Yes | 10 min |
| Incompressible, 2,000/s | p99 150 ms | p50 83 ms, p99 135 ms; 99.99% committed; one gap of 1.1 s, unexplained | Yes | 10 min |
| Highest rate with p99 below 1 s, typical | 10,000/s | 8,000/s at 294 ms; 9,000/s overloaded | No | 20 s |
| The same, incompressible | 5,000/s | 5,000/s at 388 ms; 6,000/s overloaded | Yes | 20 s |
| `--scenario slow-judges` | Overhead p99 250 ms | 235 ms, of a p99 of 5,040 ms; 461 MiB | Yes | 20 s |
| 1,000 clients, and `--followers 25 --readers 225` in each generator | p99 200 ms | p50 77 ms, p99 132 ms; p99 of a read 44 ms | Yes | 20 s |
| Leader killed; one generator | Longest gap 1 s | 208 ms | Yes | 15 s |
| `--scenario byzantine-lineage-down`; one generator | Rate held, p99 1 s | Rate held; 428 MiB. p99 199 to 414 ms while the lineage is down, but 2.7 to 3.2 s over the whole run. See below | Except at the transitions | 60 s, three runs |
| Traffic at 2,000/s, typical | 1.0 GB/s | 0.82 GB/s | Yes | 10 min |
| Traffic at 2,000/s, incompressible | 3.8 GB/s | 3.3 GB/s | Yes | 10 min |
| Memory of a validator at 2,000/s | 512 MiB, flat | Peak 428 MiB. The median stayed between 404 and 418 MiB after the first two minutes | Yes | 10 min |
| `init --no-panels`, so that all 64 judge | Holds 2,000/s | p50 78 ms, p99 122 ms and 1.5 GB/s | Yes | 10 s |

**Byzantine validators**, at commit 79179b6. Each run committed at least 99.98% of its valid proposals; 2 to 5 of 120,000 submissions timed out. The figure for the lineage's outage covers nine intervals of 6 s.
It leaves out two transitions: replacing three Byzantine leaders at the start (p99 1.5 to 3.7 s), and waiting out the responsive window when the lineage is lost (3.2 to 3.9 s).
Combined faults exceed the memory target.

Two conditions favor these figures. A busy client process sends bursts to one ingress and avoids slow ones, which many small, separate clients cannot.
And a run of minutes does not fill the hot window, which makes key lookups slower.

| Typical, 2,000/s | p50, ms | p99, ms | CPU-ms per decision | KB sent per decision | Duration |
|---|---|---|---|---|---|
| 01277a1 | 125, 122, 122 | 379, 171, 169 | 41 to 44 | 763 to 767 | 10 s, alternating with the next row |
| 64 validators | 72, 65, 65 | 116, 111, 110 | 35 to 36 | 423 to 429 | 10 s |
| 16 validators | 65 | 108 | 10 | 184 | 10 s |
| 128 validators, two on each VM | 154 | 278 | 57 | 735 | 10 s |
| 64 in three regions 80 ms apart, the clients in one | 527 | 826 | 23 | 389 | 20 s |

### Roofline

**Latency.** A commit takes four rounds: about one until its attempt is in a block, one for the votes, one to certify their block, and one that both finalizes it and signs the checkpoint.
A round needs about 8.5 ms: a round trip (2.0), 63 copies of 14 KB at 400 MB/s (2.2), an fsync (1.1), 43 signature checks (1.0) and the leader's work on the blocks (2.2).
The block interval of 10 ms is just above that, and the measured round is 11.6 ms. So the floor is about 40 ms, against a median of 65 ms.
The rest is the evidence's way to the panel, which often costs a round, and the wait for a core at the slowest of the 58 validators whose ballots a block waits for.

**Throughput.** CPU time is the limit. At the 15.5 CPU-ms per decision measured at 8,000/s, 256 vCPUs would allow 16,500/s. But the tunnel runs on the same cores, so that the
median VM is already 65% busy, and a panel needs 25 of its 28 members, so that the slowest tenth of the VMs sets the pace. The network would allow about 15,000 incompressible
proposals/s (26 KB per validator and decision at 400 MB/s), and a disk writes only 2 to 4 KB per decision.

## One machine

64 validator processes and the load generator share an otherwise idle VM with 32 vCPUs of an AMD EPYC and one disk. The command is
`declog bench --validators 64 --workload W --rate R --duration 30s --timeout 5s`, at commit 0b6e34a. No run committed a harmful proposal.

| Case | Target | Result | Met |
|---|---|---|---|
| Typical, 2,000/s | p99 250 ms | The rate held in six of nine runs, at a p99 of 711 to 1,047 ms, and in none on another VM | No |
| Incompressible, 2,000/s | p99 500 ms | Overloaded; about 1,400/s are decided | No |
| Highest typical rate with p99 below 1 s | 4,000/s | 1,500/s, in three of six runs | No |

**The peak of 2,000 decisions/s is at or beyond the limit of one such machine.** Runs differ with the host. The rows of commit 6cf309b are from another VM of the same size, on which
commit d19baba, run alternately, decided 1,279 to 1,783 of 2,000/s. In each other row, the first run
had the freshest VM and was the slowest. The runs of 30 s alternated with those of 01277a1. Under overload, the timeout caps the latencies.

| Version | Workload | Offered/s | Decided/s | p50, ms | p99, ms | Valid committed | CPU-ms per decision | KB sent per decision |
|---|---|---|---|---|---|---|---|---|
| Current | typical | 800 | 800, 800, 800 | 160, 139, 140 | 271, 215, 231 | 99.99% | 29 | 414 |
| | | 1,500 | 1,472, 1,501, 1,503 | 382, 291, 276 | 2,236, 799, 809 | 99.6% or more | 18 | 392 |
| | | 1,800 | 1,779, 1,802, 1,800 | 515, 416, 405 | 1,557, 1,095, 1,167 | 99.98% or more | 15 | 389 |
| | | 2,000 | 1,858, 2,002, 2,002 | 588, 369, 386 | 2,916, 1,040, 928 | 96%, 99.99%, 100% | 15, 14, 14 | 390 |
| | | 2,000, commit d19baba | 1,723, 1,988, 1,994 | 905, 408, 364 | 3,032, 1,033, 1,033 | 87%, 99.98%, 100% | 16, 14, 14 | 391 |
| | | 2,000, for 60 s | 1,748, 1,995, 2,003 | 1,045, 414, 297 | 4,037, 1,047, 711 | 89%, 99.99%, 99.99% | 16, 14, 14 | 391 |
| | | 1,500, commit 6cf309b | 1,499, 1,489, 1,458 | 268, 301, 325 | 719, 1,255, 3,489 | 99.4% or more | | |
| | | 2,000, commit 6cf309b | 1,575, 1,619, 1,682 | 1,054, 1,058, 1,039 | Overloaded | 83% to 87% | | |
| | incompressible | 1,300 | 1,175, 1,303, 1,302 | 330, 267, 276 | 3,909, 727, 584 | 99.98% or more | 21 | 1,640 |
| | | 2,000 | 1,368, 1,400, 1,475 | 970, 946, 950 | Overloaded | 75% to 81% | 20, 18, 18 | 1,668 |
| 01277a1 | typical | 800 | 226, 801, 826 | 2,324, 542, 691 | 4,998, 775, 1,987 | 32%, 100%, 99.99% | 52, 35, 35 | 758 |
| | | 2,000 | 145, 301, 312 | 2,952, 1,564, 1,366 | Overloaded | 8% to 16% | 107, 63, 62 | 799 |
| | | 2,000, beside d19baba | 146, 288, 313 | 2,857, 1,588, 1,842 | Overloaded | 8% to 16% | 101, 57, 55 | 800 |
| | incompressible | 2,000 | 185, 265, 253 | 2,582, 1,577, 1,898 | Overloaded | 9% to 13% | 93, 74, 76 | 3,489 |

The largest validator had 283 MiB at 800/s, and at most 428 MiB in any run. At lower rates, CPU time per decision is higher because the leader spends idle time on more rounds.

Other sizes and settings, with typical bundles, one run each:

| Cluster | Offered/s | Decided/s | p50 / p99, ms | CPU-ms per decision | KB sent per decision |
|---|---|---|---|---|---|
| 16 validators; the host took 6% of the CPU time | 2,000 | 2,007 | 93 / 275 | 7.6 | 179 |
| | 4,000 | 3,455 | Overloaded | 6.3 | 179 |
| 64 validators | 4,000 | 2,048 | Overloaded | 14 | 399 |
| 64 validators, `--no-panels` | 800 | 801 | 180 / 314 | 31 | 761 |
| | 1,300 | 1,301 | 358 / 692 | 22 | 741 |
| | 2,000 | 1,449 | Overloaded | 20 | 759 |
| 128 validators | 500 | 504 | 627 / 1,715 | 56 | 728 |
| | 800 | 558 | Overloaded | 48 | 897 |

The built-in scenarios, with `declog bench --validators 64 --rate 800 --duration 20s --scenario NAME`, one run each unless stated. Each committed at least 99.97% of its valid proposals.
A gap is measured between the client's receipts, so late answers can make it shorter than the outage.

| Scenario | Commit p99 | Longest gap | Leader changes | Also |
|---|---|---|---|---|
| `healthy` | 636 ms | 95 ms | 0 | The first run on its VM |
| `lineage-flip` | 237 ms | 37 ms | 0 | 3,229 harmful proposals |
| `poisoned-source` | 275 ms | 63 ms | 0 | Plain two thirds would have committed 1,742 of 3,136 harmful proposals |
| `slow-evidence` | 14.1 s | 1.5 s | 0 | Admission is throttled while the delay lasts |
| `slow-judges` | 5.1 s | 2.1 s | 0 | 275 ms without judge time |
| `leader-crash` | 236 ms | 239 ms | 1 | |
| `partition`, of 2 s | 4.0 s | 957 ms | 1 | First commit 383 ms after the heal |
| `faulty-leaders` | 7.8 to 10.8 s | 3.2 s | 5 | Three runs at commit 6cf309b; the rate held |
| `byzantine` | 1.5 s | 628 ms | 3 | 427 MiB |
| `byzantine-lineage-down` | 5.1 s | 654 ms | 3 | Commit 6cf309b |

### Roofline

CPU time is the limit. At 2,000 typical proposals/s the machine has 16 CPU-ms per decision, of which the load generator takes about 1.1. The network (0.8 GB/s on loopback) and the disk
(0.3 GB/s) have room. Unit costs are from `go test -run '^$' -bench NAME -cpu 1`. The shares are from `perf record -e cpu-clock -g` of all processes, on a VM that was saturated at 1,580 decisions/s and 9 rounds/s.

| Work per decision | Count | Unit cost | Benchmark | CPU-ms | Share of the profile |
|---|---|---|---|---|---|
| Pushes over TLS, sent and received | 63, with 390 KB | 1 us + 2.2 us/KB | `Transfer` | 0.9 | 10% |
| Decompress and hash the bundle | 28 panel members | 53 us | `ReceiveFloor` | 1.5 | 14% |
| Judge, and check the justification | 28 | 38 us | `DecideAndCheckVote` | 1.1 | 9% |
| Check the shard root, the attestations and the client's signature | 8 checkers | 92 + 68 us | `Coder`, `Verify` | 1.3 | 9% |
| Verify certificates and ballots, at the 40 rounds/s that a p99 of 250 ms needs | 137 | 14.5 us | `Verify` | 2.0 | 6% |
| Compress and code the bundle; the share includes the API | 1 | 300 us | `Encode` | 0.3 | 8% |
| **Required by the protocol** | | | | **7.1** | |
| Ledger, storage and archive, as implemented | 64 | 18 + 18 + 12 us | `SteadyLoad`, `Decision`, `Build` | 3.1 | 12%, 6%, 5% |
| **Sum of the microbenchmarks** | | | | **10.2** | |
| Other work on the loop; the runtime and the remainder; the load generator | | | | | 8%, 6%, 7% |
| Measured at 2,000/s and 17 to 23 rounds/s, without the load generator | | | | 14 | |

With the load generator, the sum of the microbenchmarks would allow about 3,000 decisions/s, and the required work alone about 4,500. The target of 4,000/s is thus close to the roofline.
Most steps cost more in the cluster than alone, probably because 64 processes share the caches. The profile is flat: no step takes more than a seventh of it.

## Other BFT systems

64 nodes of each system ran on one 32-vCPU VM within 30 minutes, with fsync on, open-loop load and unique incompressible payloads. Each row is a fresh cluster under load for 15 to 30 s.
The other systems only order and store; they do not judge. Their committed rate leaves out the first 4 s, and their latency ends when one node serves the block, without verification.
declog is commit 0b6e34a, with `--timeout 10s`, or 5 s in its first typical run.

| System | Payload | Offered/s | Committed/s | p50 / p99, ms | CPU-ms per transaction |
|---|---|---|---|---|---|
| declog | 50 KB | 1,300 | 1,295 | 348 / 589 | 21 |
| | | 1,500, 1,500, 1,700 | 1,121, 1,287, 1,355 | Overloaded | 23, 22, 20 |
| Arma (fabric-x-orderer 1.0.5), submitting to the primary only | 50 KB | 300 | 311 | 2,476 / 3,242 | 89 |
| | | 380 | 324 | Overloaded | 76 |
| Arma, submitting to all parties | 50 KB | 130 | 137 | 1,353 / 2,748 | 222 |
| | | 180 | 160 | Overloaded | 162 |
| CometBFT 0.40.0 | 50 KB | 55 | 53 | 1,125 / 3,673 | 398 |
| | | 65 | 60 | Overloaded | 354 |
| | 250 B | 2,000, twice | 1,999, 1,997 | 272 / 678, 402 / 930 | 13, 14 |
| declog | typical | 2,000 | 1,918 | 382 / 3,518 | 14 |
| | | 2,000, three more runs | 939, 1,472, 1,595 | Overloaded | 25, 19, 18 |

With 50 KB payloads, declog sustains 4 times the highest rate of Arma's primary-only mode, 8 times that of its other mode, and 22 times CometBFT's. **The goal of 40 times the best peer is missed.**
At their limits, CometBFT and primary-only Arma write about 1.1 GB/s to the shared disk, because every node stores every payload; on separate machines each would have its own disk.

**The goal of a p99 5 times below CometBFT's at 2,000/s is missed too.** CometBFT's best p99 with 250-byte payloads is 678 ms. declog's best with bundles, in the runs above, is 711 ms.

The rows are the best of 4 to 7 settings tried for CometBFT at each payload size and for primary-only Arma. Arma's two modes share their settings.

| System | Settings |
|---|---|
| CometBFT | No-op application, PebbleDB, no indexer, no commit timeout, 2 MiB blocks, adaptive sync, mempool fan-out 1, gossip sleep 5 or 10 ms, flush throttle 1 or 5 ms, `GOGC=400`, `GOMAXPROCS` 2 or 8. Each node dials two peers for 50 KB and three for 250 B |
| Arma | One shard, one assembler, no client TLS or signatures, batch timeout 500 ms, consensus interval 100 ms, `GOGC=100`. `GOMAXPROCS=2`, except for the primary, its router, the leader and the assembler. Submitting only to the primary gives up censorship resistance |

## Client paths

`declog dev --validators 64` without other load, on a 32-vCPU VM at commit 0b6e34a. Medians of 15 runs, or of 7 for submissions of 16 MiB, each with a new idempotency key. Commands were timed with
`hyperfine` and include the start of the process, which is 25 ms for `declog`.

| Path | `examples/commit.json`, 1 KB of evidence | 16 MiB bundle |
|---|---|---|
| `Client.Submit` in Go, on open connections | 78 ms | 698 ms |
| `curl` of `Submit` as JSON, with a new TLS connection and without verification | 97 ms | 730 ms |
| `declog submit FILE --certificate OUT` | 139 ms | 1,055 ms |
| `declog verify OUT --proposal FILE` | 50 ms | 118 ms |

`declog log` reads and verifies 69,000 entries/s (30,076 entries, median of five runs); the target is 50,000. A receipt in that log has 5,097 bytes in protobuf; the limit is 8 KB.
certificates.md has the verification times.

