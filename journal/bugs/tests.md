# Bugs in the tests and the lab

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## Flaky tests, and checks that were too weak

<a id="ci1-monitor-sampled-a-partly-initialized-node"></a>

### CI1: the monitor sampled a node that was not fully initialized

Found by the race detector in CI, in `TestValidatorWithoutQuorumIsLiveButNotReady`. It showed in 3 of the first 6 repetitions on busy CPUs, and not in the run on an idle machine that preceded the submission.

**Cause.** `newNode` gave the node to the monitor, and `Run` then set the four fields that outlive an epoch. A request for `/readyz`, `/livez` or `/metrics` in between, at a start or an epoch change, read a nil `watermarkQueue`, and its handler panicked. The fixes for stalled disks had added that read.

**Fix.** `Run` calls `SetSource` after all assignments. No other field of a node is assigned after that.

**Test.** `TestMonitorDoesNotSampleAPartlyInitializedNode`, which panics without the fix.

**Cost.** None.

<a id="cm5-partition-tests-fail-without-root"></a>

### CM5: three tests of `judge/remote` failed for a user without root

**Found** by a model that tested the fix of [RA2](agents.md#ra2-short-partition-discards-judge-calls).

**Symptom.** The tests that simulate a partition failed with `operation not permitted`.

**Cause.** They set `SO_ATTACH_FILTER` on a TCP socket, which some kernels refuse without `CAP_NET_ADMIN`.

**Fix.** They are skipped on `EPERM`. Any other error still fails them. Two tests of `internal/net/transport` set the same option, and have the same fix.

**Tests.** `TestCallInProgressSurvivesAPartition`, `TestNewCallAvoidsAStalledConnection` and `TestDialTimeoutIsAnOutage`, when run without root.

**Cost.** Such a user does not run those tests.

<a id="dev-with-edited-genesis"></a>

### `dev` did not start after an edit of its genesis

Found by rerunning the scripts of N29 and N51. They edit the archive parameters in genesis, delete each node's subdirectories and start `dev` again. No validator became ready.

**Cause.** The fix of [N3](recovery.md#n3-reinstalled-founders-fork) requires a first-start marker, which the earlier log had consumed.

**Fix.** `dev` runs every validator of its log, so no later committee can run elsewhere. It marks a first start if no node has data or a watermark of that log. Both scripts pass unchanged.

**Test.** `TestOnlyAClusterWithoutAnyStateOfItsLogGetsFirstStartMarkers`.

**Cost.** As in d22e779, `dev` begins anew once all data and all watermarks are deleted.

<a id="flaky-crash-recorder-deadlock"></a>

### The storage tests could deadlock

Found in a run of `.ci/run` on busy CPUs, where `TestScrubAloneRestoresLostDerivedData` never ended.

**Cause.** Pebble's in-memory file system takes a read lock twice in `Link` and `Lock`. The tests copy that file system before each write, also for Pebble's background deletions, and the copy's write lock can arrive in between. Validators do not use that file system.

**Fix.** The tests' recorder excludes its copies from those two methods. It records the same writes.

**Test.** `TestCrashRecorderCapturesConcurrentLinks`.

**Cost.** None.

<a id="flaky-live-evaluation-test"></a>

### `TestEvaluateOnClusters` failed at random

Found by repeating the test suite: one of 200 harmful proposals committed in the scenario "noisy judges".

**Cause.** The test was wrong. Live evidence has the current time, on which the simulated judges' errors depend, so each run is a new sample. Its 8 validators are calibrated for a `delta` of 1e-3 or more.
`declog evaluate --validators 8 --harmful 100000 --live 0` commits 15 harmful cases with noisy judges (31 at d22e779), and 3 with the poisoned source. With the resubmissions, about 1 run in 25 therefore has a harmful commit that the rule permits.

**Fix.** The evaluation judges each harmful case that committed again offline, and counts it in `predicted_commits` if those verdicts meet the commit condition.
The test fails on any other harmful commit, on any with forged, stale or disguised evidence, and on more than two predicted ones, which about 1 run in 100,000 has. The workload is unchanged.

**Test.** With far noisier judges, all 152 harmful commits of three scenarios were predicted. With one more liar in the cluster than offline, 51 of 198 were not.

**Review.** Another model confirmed that the old test was wrong, and found the new one weaker against a rule whose threshold is one too low, because the prediction shared the rule's code. The prediction now also compares the weight with the profile, and a second review found that it detects that mutant in the same runs as the old test.
For a calibration whose threshold is too low, the test asserts the noisy committee's threshold, as that review proposed.

**Cost.** The test accepts up to two harmful commits that it refused before. The JSON report has one more field.

<a id="flaky-preflight-of-busy-peers"></a>

### `preflight` failed on busy peers

Found by repeating the test suite on overloaded CPUs, where `TestPreflightAcceptsARotatedKeyAfterTheLossOfTheHost` failed once: two running validators did not answer within 2 s.

**Cause.** Without `--wait`, one probe that timed out failed the check. Their logs were not kept, so the shortage of CPU time is the probable reason for the delay.

**Fix.** A peer fails only after five timeouts. The test is unchanged.

**Test.** `TestPeerPassesAfterAProbeThatTimedOut`.

**Cost.** An unreachable host takes 11 s to report instead of 2 s.

<a id="flaky-quiet-client-test"></a>

### `TestQuietClientUsesOneIngress` failed on busy CPUs

Found in a test run. With six processes on one CPU, 15 of 360 runs sent only 5 to 8 of 9 requests to the first validator.

**Cause.** The test depended on wall-clock latency. The first submission set the client's mean, and a few delayed ones marked the ingress as slow, so the client chose another.

**Fix.** The test starts with a mean of one hour, and keeps its assertion. `TestClientAvoidsSlowIngressUntilItsExcessDecays` covers the avoidance with fixed latencies.

**Cost.** None.

<a id="g10-simulated-judges-misread"></a>

### G10: simulated judges missed a hold in UTF-16, and records after the 64th

**Found** by a model that tested the clients and connectors.

**How it showed.** A deletion committed under a legal hold that was saved in UTF-16, and a valid one was refused because its backup was record 71.

**Cause.** The judge searched only UTF-8, and tried 64 records.

**Fix.** It decodes UTF-16 with a byte order mark, and tries as many records as 256 MiB of scanning allow: about 5,000 in a bundle of 50 KB, and still 64 above 4 MiB.

**Test.** `TestJudgeReadsUTF16AndLongArrays`.

**Cost.** None for the reference load.

<a id="g12-dev-votes-file"></a>

### G12: an upgraded development cluster refused its own votes file

**Found** by a model that tested the clients and connectors.

**How it showed.** After `dev` upgraded a directory, `--retained-votes D/votes.csv` failed with another digest.

**Cause.** The upgrade, like `member simulate`, calibrated again and discarded the votes.

**Fix.** Both write them, and keep the previous file as `votes-SEQUENCE.csv`.

**Test.** `TestUpgrade` and `replacement_votes.txtar`.

**Cost.** One more file per calibration.

<a id="p23-generator-exhausts-descriptors"></a>

### The load generator ran out of file descriptors

Found in [fault runs](../measurements/promise-runs.md), after admission had been closed for a minute.

**Cause.** Each of 1,000 clients keeps an idle connection for 45 s to each validator that it tried. With 64 validators that can be 64,000, and the limit was 20,000.

**Fix.** When three quarters of the descriptors are in use, the generator closes its clients' idle connections. Connections with requests in flight are not limited.

**Test.** `TestClientsMayOutnumberTheFileDescriptors`.

**Cost.** One `open` per proposal, and new handshakes near the limit.

#### Two related reports, not reproduced

- **A checkpoint of 240 entries and a final log of 238.** The recorder reads the final log without the client's `ReadLog`, so that function's early end is not the cause.
  The audit's later answers carry newer checkpoints if a proposal is ordered late. That gives the same report, and the recorder's [last read](../measurements/promise-runs.md#entries-after-the-final-read) covers it.
- **A cluster of 64 that never started.** Its logs were not kept; [occupied ports](../measurements/fault-table.md) remain the suspected cause.
  Eight first starts of 64 processes in random order committed within 5.4 s of the last process. With 22 peer ports occupied, those validators exited with `address already in use` and no other became ready, which matches the report.

<a id="simulated-evidence-of-earlier-policies"></a>

### Simulated evidence was refused by a cluster with the earlier policies

**Found** by a model that fixed the secret scan.

**How it showed.** A plan with `--simulate-evidence` was refused on a development cluster of d22e779. No release had this.

**Cause.** The `policy-hash` item named only [revision 3](outages.md#n22-partition-removes-lineage-veto).

**Fix.** It also names the policies of the log's genesis.

**Test.** `TestEvidenceNamesTheInstalledPolicies`.

**Cost.** None.

<a id="w1-straggler-test-omits-deadlines"></a>

### The straggler test left out proposals that reach their deadline

Found by a model that reviewed the tests. **Open** for the case with liars.

The test now counts those proposals, and permits none without liars. With 4 liars and 8 of 64 validators down, about one seed in five to nine has one among 160.

If the endorsements miss a lineage's minimum, the reason at the deadline is `lineage_minimum`. The test overlooked that until a longer safety record changed its timing, and seed 0 had such a proposal.
It now counts both reasons, and permits one such proposal with liars, where it permitted any number.

**Cause.** All working judges have answered, and their random errors leave the endorsements short of a commit. The absent validators could still commit the proposal, so it waits for them until its deadline.

**Why it stays.** A commit would break the rule, and an earlier escalation would turn a short outage into an escalation.

**Test.** `TestStragglersKeepNoProposalUntilItsDeadline` is expected to fail.

**Cost.** None.

<a id="w2-race-run-skips-slow-peer"></a>

### The race run skipped the slow peer

Found by a model that reviewed the tests.

**Cause.** Under the race detector, `TestSlowPeerDoesNotStopDecisions` needs about 120 CPU-seconds, 69% of them outside Go code. On a busy machine that exceeds its timeout of one minute.

**Fix.** CI also runs it alone under the detector, with the same load and `-slow-peer-timeout 8m`. The ordinary run keeps one minute.

**The client's tests.** Ten tests counted hedges, retries or uploads exactly, in real time. The client rightly hedges when its process is delayed, so `TestSubmitSurvivesTwoFaultyValidators` failed once on a busy machine. With the test process stopped for 20 to 300 ms after every 3 to 30 ms, three of them failed in three runs of the package. All ten now run in virtual time, with the same assertions, and eight such runs passed. They no longer use connections; the package's other tests do.

**Not examined.** The margins of the other real-time cluster tests and of the overload tests.

**Cost.** None.

<a id="w2-simulator-tests-depend-on-their-seed"></a>

### Some simulator tests depend on their seed

Found by models whose unrelated changes shifted the random stream. Each test is deterministic at one commit. These are the failures under other values of `-sim.first`; the tests are unchanged.

| Test | Failed seeds | Cause |
|---|---|---|
| `TestStragglersCauseNeitherLatencyNorMuchWork`, late evidence | 7 of 50 | Its p99 is the maximum of 40 proposals. One whose panel is widened waits for late evidence again: 2.1 to 3.3 s, against 2 s |
| The same, liars and eight down | 1 of 50 | [W1](#w1-straggler-test-omits-deadlines) with the reason `LINEAGE_MINIMUM`, which the test does not count as undecidable |
| `TestFloodOnFullLinksCausesNoPullStorm` | 8 of 40 | 86 to 94 decisions per second, against at least 90 |
| `TestFaultyLeadersDelayDecisionsBriefly`, five leaders cut off | 3 of 40 | 1.00 to 1.06 s, against 1 s. In the run that was traced, all five were replaced in 0.5 s |
| `TestFirewallContinuesAndDeletionWaitsInAnOutage`, models down | 1 of 40 | The waiver begins with six of eight members unusable, but refusals only with seven. A deletion in between is admitted |
| `TestBacklogAfterAnOutageDrainsAtFullRate`, partition, and `TestGradualOverloadDoesNotGrowTheQueue` | 0 of 120 | The last 80 runs decided at least 100 and 112 per second, against 88 and 99 |

Two tests were replaced.

**`TestStateDoesNotGrowWithHistory`** failed on 3 of 12 seeds. It compared totals that vary by about 10 KB, mostly with the five served snapshots, against a limit of 1,000 bytes. It now sums each field's minimum over two idle minutes, leaves out the Merkle frontier, and takes the mean of all honest nodes, because a rollback discards a leak in one node's ledger. The limit is the same. That exposed [a bug](consensus.md#replaced-leader-keeps-overdue-ballots). One of 12 seeds still fails, at 1,226 bytes, mostly in drift scores and snapshots.

**`TestBallotFromBeforeARestartDoesNotCompleteTheReadBarrier`** missed its mutant on 4 of 40 seeds. The operator first chose the stalled target, which then was cut off and refused the barrier. The change now also goes to the leader, and the test fails if the barrier is refused or the old ballot is not ordered. It detects the mutant on 200 of 200 seeds.

The randomized tests ran 3,780 times, on seeds from 710000, 820000 and 930000. Two runs of `TestParameterSeeds` failed:

- Seed 820197 found [a bug](archive.md#seals-keep-an-idle-log-busy).
- Seed 930181 drew 60 s for both `decision_deadline_ms` and `responsive_window_ms`. With a liar, a disputed proposal escalated after their sum, because the wait for confirmations can add one window to the deadline. The checker allows 100 s and omits that wait. Both are unchanged; the default window is 3 s.

**Cost.** None.

<a id="w3-checker-excuses-too-much"></a>

### The chaos checker excused too much

Found by a model that reviewed the tests.

| Cause | Fix | Test |
|---|---|---|
| Any domain's suspension excused a throttled submission | The history records the submission's domain, which must be the suspended one | `TestThrottlingNeedsACause` |
| Any error counted as the denial of an access probe | Other errors are recorded. Each validator must deny each kind of probe once, and the audit repeats the probes until it does | The case "request without permission never denied" |
| A fault that timed out ended the run before any check | The fault is recorded with its error. The load ends, the audit and all checks run, and the fault is a violation | The case "fault that timed out" |

**Cost.** An older history file with a submission throttled during a suspension has no domain, and so fails the check.

<a id="w4-leak-and-archive-tests-are-loose"></a>

### The leak test and the archive test were loose

Found by a model that reviewed the tests.

- `TestStateDoesNotGrowWithHistory` permitted 16 bytes per request, to cover the roots of the archive's catalog. It now leaves out those segment records, and fails at one byte per request.
- `checkSealedHistory` accepted any pruned block once entry 0 had expired. Now every entry up to the block's height must have expired.

**Cost.** None.

<a id="w5-fault-runs-omit-governance"></a>

### Fault runs omitted retention and most operators' actions

Found by a model that reviewed the tests.

`TestGovernanceSeeds` submits a redaction, a quarantine, its release, a waiver and a growth of the committee in a random order, each during random faults, with or without a liar.
One clock is wrong, and the retention is 30 s. A run fails unless every honest validator deleted expired entries and some commit cites different locations for one obligation. The existing seeds run what they did.

**Limit.** This is the simulator. `declog chaos` still has none of these faults.

**Cost.** None.

<a id="x3-dev-example-refused-after-policy-upgrade"></a>

### X3: the example of `declog dev` was refused after the upgrade of the policies

**Found** by a model that tested the upgrade.

**Symptom.** After `governance apply --shipped-policies` in a directory of the previous release, `examples/commit.json` failed `policy_current`.

**Cause.** `dev` kept an example for 12 hours, with the policy digests of the release that wrote it.

**Fix.** At its start, `dev` also rewrites an example whose policy-hash item is outdated. The new item lists the policies of genesis and the shipped ones.

**Test.** `TestRecentExampleIsRewrittenOnlyForOtherPolicies`.

**Cost.** The rewritten example is a new proposal, and loses any edits.
