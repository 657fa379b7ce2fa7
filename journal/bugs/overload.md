# Bugs in admission and retries

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## Work and memory without a bound

<a id="idle-replica-keeps-buffers"></a>

### An idle replica kept a second copy of the catalog

Found by a model that ran `TestStateDoesNotGrowWithHistory` with further seeds.

**Symptom.** The state of an idle replica grew by 2,006 bytes; the limit is 1,000.

**Cause.** `anchorWriter` kept the encoded anchor, which grows with the catalog, to compare it with the bucket. The ledger also kept the decoding buffers of its largest ballots, which are bounded.

**Fix.** `anchorWriter` keeps a digest. A block without statements releases the buffers.

**Test.** That test now measures 783 bytes, and passes with seeds 0 to 8.

**Still open.** It fails with seed 9, at 8,854 bytes, of which 8,043 are buckets of the five served snapshots. These vary by about 10 KB between rounds,
because two or three of them predate the expiry of the round's keys and authorizations. That is bounded, but can fail the test or hide a small leak.

**Cost.** The first block with statements after one without allocates the buffers again.

<a id="n67-expiring-requests-stop-the-log"></a>

### N67: one client's expiring requests stopped the log

Found by a model that tested overload.

**Symptom.** Claims or proposals that expired between admission and ordering stopped all proposals for minutes, or replaced leaders.

**Cause.** A request that the ledger ignores is charged to its honest ingress's quota of block space, and earns no credit. Above half of the quota
the ingress withheld the attempts of all clients. Claims were never withheld, so they also took the half that votes need. An idle log refunds 2 KiB per second.
Copies of one claim have the same effect without any expiry.

**Fix.** The ingress repeats the quota's charges and credits by client (`load.Debts`), so the reason for the waste does not matter.
It refuses a client whose debt exceeds an eighth of the room for attempts, and drops that client's queued requests. Claims and governance actions
are withheld above three quarters of the quota. While it refuses a client or withholds attempts, the ingress requests blocks, which refund the quota.

In the simulator, 32 colluding clients still took the whole quota. The ingress therefore also drops a queued claim once it has expired, and refuses nobody for a debt of up to 1 KiB, which ordinary claims can cause.
While the debts together exceed the unused quota, which takes about nine clients, it refuses any claim above an eighth of that, with a retryable error.

**Rejected.** A refund by local time would make followers accuse honest leaders. A minimum lifetime would refuse legal input and cover only one cause.

**Tests.** `TestRequestsWithoutEffectDoNotStopOtherClients` and `TestExpiringClaimsOfColludingClientsDoNotStopOtherClients` in `internal/lab/sim`.

**Cost.** A client that wasted about 230 KiB at one ingress gets a retryable error there for some seconds, in which the log runs at its full block rate. No format changes.

<a id="n68-canceled-reads-stall-commits"></a>

### N68: canceled evidence reads stopped commits

Found by a model that stressed the cluster. Reads of a large sealed bundle with a timeout of 100 ms delayed a commit by 107 s, and took four times the memory budget.
A canceled request released its lease while its retrieval went on, and archived bundles were unpacked in the disk pool, which commits need.

**Fix.** A retrieval takes one of its client's 16 slots, and keeps that and its lease until it ends. Waiting for a slot can be canceled.
Archived bundles are unpacked in the evidence service's queue, which is bounded in memory.

**Test.** `TestCanceledRetrievalsStillCountAgainstTheirClient`.

**Cost.** One client retrieves at most 16 bundles at a time from each validator.

A later test found by reading that canceled `Search`, `ReadLog` and `ListEscalations` calls also released their slots before their archive jobs ended. They now wait (`TestCanceledScanWaitsForItsArchiveJobAndStartsNoOther`).

The same held for all other procedures. Now each archive job keeps one of 16 slots of its client and procedure until it ends, and every canceled read waits for its job. A canceled submission returns at once, because its search has a deadline. The tests are `TestCanceledLookupWaitsForItsArchiveJob` and `TestArchiveJobsOfCanceledSubmissionsCountAgainstTheirClient`.

<a id="n73-large-scopes-stall-commits"></a>

### N73: large scopes stopped commits at each configuration change

Found by a model that tested the clients.

**Symptom.** With five clients of 7,500 resource patterns, registering another client stopped commits for 13 to 20 s, with up to 16 leader changes.

**Cause.** To find narrowed scopes, the ledger compared every old pattern of every client with every new one, on the loop.

**Fix.** It skips equal scopes, and otherwise uses a set and a binary search over the prefixes. The result is the same, so it needs no new version. The slowest commit in that case now takes 0.3 s.

**Tests.** `TestLargeScopesAreNotComparedInPairs`. `TestClientLosesPermissionIfNoPatternCoversAnEarlierOne` compares with the pairwise definition.

**Cost.** None.

<a id="n84-large-bundles-exceed-the-memory-budget"></a>

### N84: large bundles took twice `memory_bytes`

Found by a model that tested overload.

**Symptom.** A burst of 32 bundles of 16 MB took four validators to about 1,000 MiB of 512. One bundle of 256 MiB took 3,130 MiB of 2,048.

**Cause.** Admission counted proposals, and its byte limits ignored the budget. Packing copied a bundle three times, and each check built the whole codeword.
The collector then left half of the live heap for garbage, although evidence costs it no work.

**Fix.** The budget bounds the request bodies, the large bundles that await storage and those that await votes. Packing copies an incompressible bundle once,
a check encodes in stripes, and the room for garbage follows the scanned heap. The burst now peaks at 467 MiB; with the limits and the packing alone, it took 650.

The data shards of a large bundle share its memory, and the collector's limit leaves room for one largest message. The bundle of 256 MiB now peaks at 1,687 MiB of 2,048;
without that room it took 2,073. An ingress refuses a bundle above an eighth of its budget. All held evidence may take three quarters of the budget, and one peer's half.

That share used to grow to `3(2f+1)` largest bundles, beyond the budget, so that faulty peers could not fill it and block those bundles. Pulls now have a reserve of their own instead.

**Still open.** Each peer can hold one unfinished frame of twice `max_bundle_bytes`. With a limit that the peers share, slow liars would delay every honest push.
The memory of long secret scans is bounded by their number, and not subtracted from the limits on bundles.

**Tests.** `bundlememory_test.go` in `api`, `largebundle_test.go` in `evidence`, `stripes_test.go` in `erasure` and `memory_test.go` in `node`.
`TestUnfinishedFramesOfFaultyPeersLeaveHalfOfTheMemoryBudget` is expected to fail.

**Cost.** With 512 MiB, an ingress scans and stores one bundle of 16 MiB at a time, and other bundles of 512 KiB or more wait for it.
All clients together may have 1.5 times one client's bytes in transfer, instead of three times.
A bundle above an eighth of `memory_bytes` needs a larger budget.

<a id="n85-one-client-fills-the-pending-limit"></a>

### N85: one client filled `max_pending_per_ingress`

Found by a model that tested overload.

**Symptom.** With slow judges, one client's proposals reached the limit at every ingress, and a client with nothing pending was refused everywhere.

**Cause.** Only the ledger applied the limit, without regard to clients, and after the evidence was read and pushed.

**Fix.** The admission gate counts this ingress's undecided proposals by client, also after a restart. A client may hold at most four times
the unused part of the limit. The refusal has a retry delay, and precedes the upload.

**Test.** `TestOneClientCannotFillThePendingLimit` in `internal/lab/sim`.

**Cost.** A lone client gets four fifths of the limit.

<a id="p14-overload-collapses-goodput"></a>

### P14: overload collapses goodput when CPU time is short

Known from runs on single-core machines. Partly fixed.

**Symptom.** 16 validators on two CPUs decided about 73 proposals per second. At 400 per second they changed leaders 8 times in 25 s, with a gap of 16 s.

**Cause.** A trace of the storage window in the simulator showed a cycle. An unlimited window admits at least 64 submissions per ingress, which is more than such
a cluster stores within the 5 s that a submission may wait. The window then shrinks, the queue drains, the overload seems over, and the window returns to its burst size.

**Fix.** After a congestion, the windows together stay within 1.5 times the queue's target, until 15 s after the overload. An ingress that is not ready prepares no submission.
At 300 per second for 60 s, one run each on a busy machine gave 53 entries per second and 3 leader changes, against 46 and 5 before.

A long queue also shrank the window to its minimum, as a stall does, so the cluster was idle once the queue had drained. A queue that drains in order now keeps the window near its target.
Doing so for every long queue starved the pulls in `TestFloodOnFullLinksCausesNoPullStorm`, which fails with seeds 6 and 7 with or without this change.
With seeds 0 to 7, `TestFloodKeepsTheGoodputAndEndsWithoutBacklog` measures 102 to 116 decisions per second, against 94 to 111 before; its limit is 99. This was not measured on real processes.

A widening also asked holders whose own evidence was late, which took five requests per added validator. It now asks those that stored the attempt first.

**Two further loops.** At the onset of a flood, submissions waited for seconds to be encoded, in a queue that no sample of the window showed. And storage needs only a quorum,
so a validator that fell behind kept its share of the load. A median wait of 500 ms in an ingress's own queue now ends a burst, and a limited window holds it near 250 ms.
In the simulator, very slow CPUs decide 26 to 29 of 36 per second in the first 15 s of a fourfold flood, against 10, and 34 afterwards (seeds 0 to 4).
Ending only the burst left two of five seeds of `TestFloodKeepsTheGoodputAndEndsWithoutBacklog` below its limit, and a longer target queue all five.

Each waiting call also retried every 0.75 s. Under overload a client now backs off for up to 3 s, which saved about a third of the retries of 1,000 clients.

**Loops with many clients.** Traces and profiles of real processes with 1,000 clients showed four more.

- The windows shrank in time, but each ingress still encoded the 200 submissions that it had queued, for up to 4 s. It now checks one against the current limits after a wait of 500 ms.
- Nearly every client counted as quiet, and got four times the window. That now ends above a storage delay of 1.5 s.
- A new client whose first request was slow opened up to five connections. It now opens three. The runs below also spaced handshakes, which was undone (SC2).
- Clients with few calls never fill their windows. In the runs below their calls shared one backoff, which halved the refusals. That was undone too (SC1, SC3).

The validators shared 2 CPUs of a busy machine, and the generator had 3 others. Each run lasted 30 s, and each call at most 8 s.

| Validators, clients | Capacity | Offered | Decided in time (leader changes), before | After, with close variants |
|---|---|---|---|---|
| 8, 16 | About 245/s | 520/s | | 8,502 (0), 8,995 (0) |
| | | 1,000/s | | 7,926 (1), 8,562 (1) |
| 8, 1,000 | About 215/s | 440/s | 6,662 (1), 6,904 (3) | 6,672 (0) |
| | | 880/s | 2,549 (6), 3,146 (0), 5,950 (2) | 5,318 (0), 5,459 (0) |
| 16, 1,000 | About 125/s | 220/s | 3,917 (0) | 3,639 (0) |
| | | 440/s | 671 (4) | 2,623 (0), 2,885 (0) |
| | | 520/s | | 1,251 (2), 1,737 (0) |

**Still open.** These figures predate SC3, whose entry has later ones. After the first 5 s, 16 clients get about 90% of the capacity in a fourfold flood. 1,000 clients get about 70% with 8 validators, and 20% to 55% with 16, which have an eighth of a CPU each.
Connections and refusals take a quarter of the CPU time, and few proposals commit while all clients connect. A load just above the capacity, 250/s, decided 7% less than before in one pair of runs.
The failed run of `declog chaos` was repeated only with 16 validators, without a violation.

**Tests.** `TestWindowAdmitsNoFullBurstSoonAfterACongestion`, `TestStragglersCauseNeitherLatencyNorMuchWork`, `TestOnsetOfAFloodKeepsTheGoodputOfVerySlowCPUs` and
`TestBackoffIsLongOnlyIfManyValidatorsAreOverloaded`; `congestion_test.go` in `load`.
`TestRefusedCallAtMostDoublesTheRequests` is expected to fail.

**Cost.** For 15 s after a congestion, or after a wait of 500 ms for the CPU, part of a burst gets a retryable error. A refused call can resume 3 s after an overload instead of 1 s.
A new client whose first two validators are silent asks a third after 400 ms instead of 100 ms.

<a id="p15-judge-overload-fails-its-gate"></a>

### P15: `judge-overload` fails its gate, and a flood slows quiet clients

Known from the fault table. Both parts are open.

**Symptom.** Two of seven runs of `declog bench --validators 16 --table judge-overload` failed `passes_gate` and the return to normal latency. Goodput was 94% or more in all.

**Cause.** The row sets the load beside the flood to half of the judges' capacity, but kept bursts of up to 300. The judges take about 100 proposals at a time, for up to 9 s,
so such a burst is a second overload. With seed 1, a burst of 180 came 15 s before the row's end, and 54 stayed undecided. With seed 2, one of 166 took 27 s.
Except for one member of a later burst, every other proposal after the flood took under 14 s. No rule of admission can meet the row's limits then.

**Tried and undone.** Commit 7a43baeb limited a burst to the judges' idle calls, 50 to 60. That confirms the cause, but makes the workload easier and fixes nothing in the validators.
All six runs, with seeds 1, 2, 4 and three times 3, passed the gate. The first with seed 3 missed `normal_after_ms`.
It was not recorded; in a repetition, the last burst ended 0.1 s before the row did. A proposal that needs a second judge call can take longer than the 14 s that the row waits.

**A wrong divisor.** The judges' capacity ignored domains without panels. Once calibration gave `access` none, the row reported a goodput of 0.80 at about the same rate of commits.
Goodput now counts every validator for such a domain (`TestGoodputCountsDomainsWithoutPanels`). The offered load still follows the higher estimate, and is unchanged.

**Still open.** Quiet clients are admitted during a flood, and an ingress now encodes the clients' submissions in turn. But when CPU time is short, they share the flood's long rounds
and its queues for storage and checks. In one run at up to four times the capacity, their p99 was 3.2 s, against 5.1 s before.

**Tests.** `TestFloodAtMostDoublesTheLatencyOfAQuietClient` and `TestBurstAboveTheJudgesConcurrencyIsDecidedWithinTheDrainTime` are expected to fail.
In the latter, such a burst takes 17.4 s without any flood, which is two judge calls.

**Cost.** None.

<a id="p16-memory-grows"></a>

### Memory grew by 6 MiB a minute, and once exceeded the budget

Found in the [run of one hour](../measurements/earlier-performance.md#one-hour) and in a [fault run](../measurements/promise-runs.md).

#### The growth

Four validators decided and claimed 300 proposals/s from 100 clients for 15 minutes, with an idempotency window of 20 s, a retention of 100 s and the default execution window of an hour.
These are medians of six heap profiles at `memprofilerate=32768`, in MiB.

| Allocation | Minute 3 | Minute 8 | Minute 14 | Bound |
|---|---|---|---|---|
| All | 40.5 | 51.3 | 55.5 | |
| Authorization pages and other buckets of the ledger | 2.7 | 4.5 | 6.0 | `execution_window_ms` |
| `storage.recentRecords` | 2.6 | 5.5 | 6.2 | 196,608 records |
| `evidence.itemCache` and other copies of bytes | 0.3 | 1.0 | 1.4 | The cache's size |
| HTTP/2 header tables and write queues | 2.3 | 3.0 | 4.0 | Freed when the connections closed |

The pages hold 5 bytes per commit and 10 per claim without a result. With `GOGC=400` that is 3 MiB of resident memory a minute at 700/s, for one hour: half of the observed growth.

A second run took 40 minutes, at 100 claimed proposals/s from 200 clients, with execution and cooldown windows of 60 s. These are means of ten profiles, in MiB.

| Allocation | Minutes 3 to 7 | 18 to 22 | 33 to 38 |
|---|---|---|---|
| All | 68.2 | 88.4 | 87.7 |
| `evidence.itemCache`, full at 16 MiB | 11.2 | 17.8 | 16.3 |
| `storage.recentRecords` | 1.3 | 3.9 | 6.4 |
| HTTP/2 header tables | 1.9 | 2.2 | 2.9 |

So the growth is the ledger's window and caches that fill slowly, times five, and no leak. Resident memory averaged 488, 491, 510 and 515 MiB in the four periods of 5 minutes from minute 15.
The header tables of open connections still grew by 0.05 MiB a minute.

#### The budget

`computeMemoryLimit` exceeded the budget once the live heap passed about 60% of it, so that the collector does not run continuously. That can explain 2,143 of 2,048 MiB; the run was not repeated.
That margin is now an eighth of the scanned heap, which excludes evidence. The budget thus holds up to a live heap of about 80% at the default, while admission stops at 50%.
The cost is more CPU time for the collector above 60%, which was not measured. The test is `TestMemoryLimitStaysWithinTheBudgetForAScannedHeapThatFits`.

<a id="p17-p22-lineage-faults-lower-throughput"></a>

### P17, P22: faults of one lineage lower the cluster's throughput (open)

Known issues of d22e779.

**P17.** Under overlapping faults, a lineage outage cut throughput to 550/s. `TestLineageOutageDuringSlowEvidenceKeepsTheGoodput` shows that symptom, and is expected to fail.
Its faults were run separately at 150/s. The outage alone decides all that reaches a running ingress, after 4 s. The slow links alone decide 52 to 72/s, and both faults 46 to 72/s.
So the outage is not the cause there: every commit needs the slow lineage, whose links probably cannot carry the test's 90/s.
One defect remains. Admission reacts only to evidence that is 3 s late. By then the links drop pushes, and admission closes for up to 6 s while pulls replace them.
The original run was not repeated.

Three changes were tried, and none was kept. The test decides 49/s, with latencies of up to 9.6 s. A bound on the negative free slots gave 51/s, and a threshold of 1.5 s gave 62/s, both with the same latency.
A threshold and a target of 1 s removed the oscillation, with 69/s and at most 2.8 s. But they take a constant delay for an overload:
with one lineage 2 s away, goodput fell from 30/s to 10/s. `TestConstantEvidenceDelayOfOneLineageKeepsTheGoodput` guards that.

**P22.** A rate limit or timeout is no outage, because a flood could otherwise get a healthy lineage waived. A lineage whose model hangs therefore throttles admission.
An automatic waiver would break the promise that neither rate limits nor timeouts get a healthy lineage waived: until it answers, a slow model looks like one that hangs. Operators can sign a waiver.
Counting rate limits and timeouts on the probe as failures was tried. `TestPanelWidensPastRateLimitedMembers` then committed without a healthy lineage, and the hanging one was still not waived within 20 s.
The throttling follows from the commit rule: without a waiver, nothing commits faster than each lineage judges.
`TestLineageWithAHangingModelIsWaived` is expected to fail.

**Cost.** None.

<a id="restart-admits-a-full-burst"></a>

### A restarted ingress admitted a full burst

Found by a model that ran `TestBacklogAfterAnOutageDrainsAtFullRate` with further seeds.

**Symptom.** After a power loss during an overload, four simulated validators with a capacity of 110 decisions per second made 70 to 85.

**Cause.** The storage window shrank only if a sample found the replica unavailable. A restarted replica could become ready without such a sample, and then admitted up to 384
waiting submissions at once. That was 7 s of work for its CPUs, while its peers had to pull the evidence that they had lost.

**Fix.** A replica that recovers a safety record starts with the smallest window. A longer `maxPushWait` was tried first, and gave 80 to 96.

**Test.** That test now measures 90 to 113 with seeds 0 to 11; its limit is 88. Without the fix it fails with seeds 0 to 2.

**Cost.** The window of an idle ingress doubles every 200 ms, so part of a burst in the first 1.5 s after a restart gets a retryable error.

<a id="sb1-sb3-sb4-small-memory-budgets"></a>

### SB1, SB3 and SB4: limits that do not fit a small `memory_bytes`

Found by a model that tested the fixes of N84 and Z1. SB1 is fixed, and the others partly.

#### SB1

**Symptom.** A validator with 512 MiB peaked at 760 to 815 MiB beside peers with 2 GiB.

**Cause.** Admission ignores a validator that commits do not need, so only its limit on held evidence protected it, and that was three quarters of the budget. It also read and scanned large bundles that it then refused.

**Fix.** A fixed limit of half still peaked at 643 MiB. The limit now follows the live heap. No bundle is pulled that would be dropped, and the limit on pending bundles is checked before the body is read.
Bundles of 500 KB still reached 698 MiB once, and the validator's own ingress ignored that limit. It now refuses, and three runs peaked at 447, 455 and 538 MiB. The remaining excess belongs to SB3.

**Tests.** `TestPushesOfPeersWithLargerBudgetsLeaveRoomForTheRestOfTheProcess` and `TestOwnPushesAreLimitedAndPeersCannotPreventThem`.

#### SB3

**Symptom.** Eight concurrent bundles of 40 MB took validators with 512 MiB to between 522 and 894 MiB.

**Cause.** Heap profiles showed three copies of each arriving push, and three of a binary item in its scan. Request bodies could take four largest bundles.

**Fix.** A frame of 2 MiB or more is decoded as it arrives, the scan transforms one copy in place, and a small budget permits two largest requests.
Three runs peaked at 469, 512 and 630 MiB.

**Still open.** Request bodies, scans, the encoding and pushes each need room for a largest bundle, and the sum exceeds 12 of those.

**Tests.** `TestLargeMessageIsReadWithoutACopy`, `FuzzStreamEqualsUnmarshal` and `TestScanOfABinaryItemMakesOneCopyAndKeepsTheItem`. `TestLimitsOnConcurrentBundlesFitIntoABudgetOfTwelveLargestBundles` is expected to fail.

#### SB4

**Symptom.** One client's crafted gzip item delayed another's large bundle by 115 s.

**Cause.** Below 1 GiB there was one slot for long secret scans.

**Fix.** There are always two. Only a scan that holds more than 48 MiB needs the single permit. The other client's proposal now commits after 5 s.

**Still open.** Deeply nested evidence can hold that permit, and two clients can hold both slots. Restarting the longer scan would let regular short ones starve a valid long one.

**Tests.** `TestLongScanOfOneClientLeavesASlotToOthersWithTheSmallestBudget`. `TestScanWithLargeMemoryDoesNotWaitForAnotherClientsWithTheSmallestBudget` is expected to fail.

**Cost.** A validator whose live heap exceeds 9/16 of its budget drops pushes, and pulls them later. If two largest requests exceed an eighth of the budget, a client uploads one at a time to each validator.

<a id="sb2-compressible-bundles-close-admission"></a>

### SB2: one client's compressible bundles closed admission for the others

Found by a model that tested the fix of N84. d22e779 has it too.

**Symptom.** With 512 MiB and judge calls of 30 s, one client's audit logs of 16 MB delayed clients with one small proposal by 9 to 14 s.

**Cause.** Admission counted the packed size of pending bundles, but readers hold the uncompressed content until they vote.
The client's share of bytes never applied, so the live heap filled, and the limit on all pending proposals fell to 8.

**Fix.** A validator counts the uncompressed size of each pending bundle that it has verified, so a liar cannot inflate it. The delay is now at most 1.0 s.
The ledger has only the packed size, which still counts at a validator that lacks the bundle 2 s after its storage.

**Test.** `TestBundleUnpackedAfterItsStorageIsCountedAndRefundedUncompressed`.

**Cost.** A client can have no more compressible large bundles pending than incompressible ones.

## A client's retries and hedges

<a id="k1x-endless-response-cancels-honest-hedges"></a>

### K1x: an endless response canceled every honest hedge

Found by a model that tested the fix of N86. With one liar that sent an endless body, 3 of 9 reads of 4 MiB at 10 Mbit/s timed out.
Unverified bytes counted as progress without a bound, and the RPC library drains an oversized body.

**Fix.** Every response fails at the size limit. It stops counting as progress at its expected size.

**Failed attempt.** The entry's `packed_size` is no bound, because it is compressed. A slow download fetches the manifest instead.

**Tests.** `TestEndlessResponseDoesNotCancelHonestHedges`, `TestEndlessResponseFailsAtTheSizeLimit`.

**Cost.** One more call for a slow download. On a slow link, each liar still costs the transfer time of the expected size. For a page of the log or of a search, that is 6 MiB.

<a id="k2x-slow-ingress-blocks-large-submit"></a>

### K2x: one slow route held a large submission for 60 s

Found by a model that tested the fixes of N86 and G8. An upload that made any progress was never compared with another route.

**Fix.** The Go client starts a second upload as a probe. It cancels that after one hedge delay, unless it is acknowledged or twice as fast.
The JavaScript client begins with a timeout of 15 s, and triples it after each expiry.

**Tests.** `TestUploadLeavesASlowRouteAndEndsOnASlowLink`, `verifier-js/check-client.js`.

**Cost.** On a slow link, a probe takes bandwidth from the upload, and the JavaScript client loses its first 15 s.

<a id="k3x-one-validator-makes-retry-invalid"></a>

### K3x: one liar made the retry of a commit invalid

Found by a model that tested the clients. After an attestor's key had changed twice, 8 of 100 retries ended with `ErrInvalid`.
The client took one refusal and its own failed check of the attestation as a proof, although the proposal was decided under an earlier key.

**Fix.** The local check supplies only the text, and the error needs `f+1` validators.

**Test.** `TestBadAttestationIsFinalOnlyWithAClaimQuorum`. **Cost.** A bad attestation is uploaded `f+1` times.

<a id="lg3-intermittent-liars-fail-client-calls"></a>

### LG3: liars that admit a few calls may make a client's short calls time out

Suspected by a model that tested the fix of SC1. **Not reproduced reliably**, so it has no test and no fix.

**Symptom.** Three of 36 validators recommended only each other, and each admitted one call per 2.5 s. Two of nine clients lost 20% and 6% of their calls, with a timeout of 4 s. With d22e779, one of three lost 9%.

**Likely cause.** Each admission ends an ingress's series of refusals, so the client never avoids it.

**Cost.** None, since nothing has changed.

<a id="n86-hedges-starve-slow-link"></a>

### N86, N87: clients on a slow link or a slow validator

Found by models that stressed the cluster and tested the clients. At 1 to 6 Mbit/s, `submit`, `get --full` and `log` never finished: hedges started by elapsed time,
three copies shared the link, and the most advanced was canceled. One validator that sent one entry in each page made `log` time out, because a chunk of 1,024 entries stayed with its source and was yielded whole.

**Fix.**

- A download is still hedged, because only a second request tells a slow link from a slow liar. A hedge that is not twice as fast is canceled, and the pause before the next grows fourfold.
- An upload of over 256 KiB is not repeated while its connection shows activity, for as long as it takes at 64 KiB/s. Bytes written show nothing, because 2 MiB fit into buffers.
- A log reader yields each page, leaves a source after 1 s of one chunk, and reads chunks in parallel only while pages take under 1 s.

**Tests.** `client/progress_test.go`.

**Cost.** A lying ingress can delay a bundle of over 256 KiB by 16 s for each MiB. A backlog reaches full parallelism after seven chunks.
An upload must still end within the validity of its signature, 60 s by default.

<a id="sb5-client-with-one-endpoint-stalls"></a>

### SB5: a Go client with one endpoint stalls after an overload

Found by a model that tested restarts, when its load stalled in two of four runs.

**Symptom.** With judge calls of 36 s, four clients with one endpoint each submitted nothing for about 10 s, although the validator that was probed refused nothing.

**Cause.** Refusals shrink the client's window. A submission releases its slot when a lookup finds it stored, but lookups go only to other endpoints.
With one endpoint, each `Submit` therefore holds its slot until the decision. A goroutine dump had 674 such calls, and 378 calls that waited for a slot.

A client whose other endpoints were down stalled in the same way.

**Fix.** While the window is limited and no other endpoint is healthy, a waiting upload asks its own ingress whether the proposal is stored. That lookup never causes another upload.

That restart test still misses its load on starved CPUs, for another reason: most of its proposals are refused by design, so its client is throttled before it has sent enough.

**Test.** `TestStoredProposalsReleaseTheWindowWithOneUsableEndpoint`. Without the fix, 4 of its 100 proposals are stored.
On real processes, after 8 s of slow evidence, a client with one endpoint had all of 3,000 proposals admitted within 21 s, against 389 before the fix.

**Cost.** During an overload, such a client sends one lookup per proposal after 100 ms, and further ones at doubling intervals of up to 1 s.

<a id="sb6-client-retries-a-bundle-above-the-memory-budget"></a>

### SB6: clients retried a bundle that no validator had the memory for

Found by a model that reviewed the fix of N84.

**Symptom.** `Submit` uploaded a bundle above an eighth of `memory_bytes` repeatedly, until its timeout. The default `max_bundle_bytes` fits every permitted budget.

**Cause.** The refusal is `unavailable`, because another validator may have a larger budget.

**Fix.** The error has the header `Declog-Bundle-Limit`. The client does not ask that validator again, and returns `ErrMemoryBudget` once most endpoints, and more than `f`, have sent it.
The JavaScript client then throws the code `memory_budget`. On real processes it first saw only `ECONNRESET`, because a validator refuses before it reads the body,
so it now sends `Expect: 100-continue` from 256 KiB on. With a bundle of 70 MiB and budgets of 512 MiB, Go ends after 4 s and JavaScript after 2 s; both reached their timeout of 40 s before.

**Tests.** `TestSubmitEndsIfTheBundleExceedsTheMemoryBudgetOfMostValidators` and `verifier-js/check-client.js`.

**Cost.** A minority of validators with larger budgets may no longer be tried. A large JavaScript request takes one more round trip.

<a id="sc1-liars-control-a-clients-rate"></a>

### SC1: after an overload, one liar kept a Go client paced

Found by a model that tested the archive. A regression of the shared backoff of P14.

**Symptom.** One of 12 validators refused every `Submit`. After 15 s of slow evidence, up to a third of the clients committed nothing for as long as they started calls.

**Cause.** Once three endpoints had started the pacing, one renewed it. Each turn went to the newest call, which began at the first preferred ingress: the liar.

Two more ways to control the rate showed on mocks with `f` = 4. Three liars could start the pacing. And if all three preferred ingresses refused, each call backed off at each of them,
and their refusals kept the window at four calls: 784 of 800 calls timed out without any pacing.

**Fix.** The pacing is undone. Requiring more than `f` refusers within 5 s ended the starvation, but not SC3.
An ingress that has refused eight times over 3 s without admitting anything is suspect, so later calls avoid it.

The window still shrinks after signals from three endpoints, so three liars can slow a client until it suspects them. A client asks about nine endpoints, so a quorum of `f+1` would disable the window in large clusters.

**Tests.** `TestLiarsDoNotProlongAnOverload` and `TestClientLeavesPreferredIngressesThatAlwaysRefuse`.

**Cost.** In a long overload a client connects to more validators. SC3 has the cost of undoing the pacing.

<a id="sc2-handshake-queue-locks-out-clients"></a>

### SC2: the queue of TLS handshakes locked out new clients

Found by a model that tested the archive. A regression of a fix of P14.

**Symptom.** After a pause of 10 s, a validator with two cores and 420 new connections per second answered no new client. 2,000 abandoned handshakes per second, which need no key, exhausted its file descriptors and stopped its replica.

**Cause.** Handshakes waited for a slot in an unbounded queue. Once the wait exceeded the clients' timeout, every slot went to a closed connection.

**Fix.** The spacing is undone. A handshake has no identity yet, so even a bounded queue would let anyone without a key delay or exclude all new clients at a quarter of the validator's capacity.

**Test.** `TestSimultaneousHandshakesDoNotQueue`.

**Cost.** Hundreds of simultaneous handshakes again compete with the replica for CPU time (P14).

<a id="sc3-shared-backoff-fails-calls-during-slow-evidence"></a>

### SC3: with slow evidence and a light load, a quarter of the calls timed out

Found by a model that tested the archive. A regression of a fix of P14.

**Symptom.** With a constant evidence delay of 2.5 s, ten clients with one call per second lost about 190 of 740 calls, against 7 to 38 in d22e779.

**Cause.** After three refusals, all calls of a client shared one attempt in 1.5 to 3 s. The newest call took it, so older ones starved.

**Fix.** The shared backoff is undone. 13 to 20 calls then failed in five runs.

**Also tried.** Giving quiet clients their larger window while the queue is short left 1 and 7 failures, but floods decided less, so it was dropped.

**Test.** `TestRefusalsOfOneCallDoNotDelayAnother`.

**Cost.** A flood from many clients causes twice the refusals. 16 validators on two CPUs of a busy machine, with 1,000 clients and 560 calls per second for 30 s,
committed 3,816, 3,865 and 4,631 proposals, against 4,137 and 4,508 with the shared backoff and the spaced handshakes of SC2.
