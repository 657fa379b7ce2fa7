# Bugs in agents

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## The example agent probed for truncation

<a id="ca7-agent-endorses-truncated-json"></a>

### CA7: the example agent endorsed after most of a JSON prompt was dropped

**Found** by a model that tested the connectors.

**Symptom.** A server read 8,192 of over 22,000 tokens of indented JSON, and the agent endorsed.

**Cause.** The estimate of the tokens counts no punctuation.

**Fix.** That of P25, which needs no estimate.

**Test.** `TestSmallTruncationIsDetected`.

**Cost.** See P25.

<a id="cb2-rate-limit-livelocks-example-agent"></a>

### CB2: a rate limit caused a livelock in the example agent

Found by a model that tested the connectors. It was a regression from the fix of P25.

**How it showed.** With 60 requests a minute for each agent, none of 40 concurrent proposals committed in 120 s.

**Cause.** A padded request that was pending, cancelled or rate-limited counted as sent for 10 minutes. Each case then needed four consecutive admitted requests, and one status 429 discarded its verdict.

**Fix.** Cases wait for one shared measurement, which outlives a cancelled case. Padded and counting requests are retried under a rate limit, and new cases are postponed meanwhile.
A failed filler does not prevent one of half its length, and a transient failure counts for one minute.

**Tests.** `TestRateLimitedProbeKeepsTheVerdict`, `TestMeasurementContinuesAfterItsCaseIsCancelled` and `TestRefusedFillerDoesNotPreventAShorterOne`. All use mocks.

**Cost.** The agent postpones new cases while a counting or padded request waits for the rate limit, which caused [FB3](#fb3-padded-request-blocks-agent).

<a id="cd9-agent-abstains-on-hindi-evidence"></a>

### CD9: the example agent abstained on Hindi evidence

**Found** by a model that tested the connectors and clients.

**Symptom.** It took a complete prompt for a truncated one.

**Cause.** Its lower bound of the prompt's tokens ended a word at each vowel sign.

**Fix.** The bound ignores combining marks.

**Test.** `TestVowelSignsDoNotSplitWords`.

**Cost.** None: the measurement of the context still detects a truncation.

<a id="cj2-slow-provider-escalates-valid-proposals"></a>

### CJ2: the truncation check multiplies a slow provider's latency

**Found** by a model that tested the connectors. It is a regression from that check.

**Symptom.** With 35 s per request and 120 KB of evidence, or 62 s and 50 KB, valid proposals escalate at their deadline.

**Cause.** The example agent sends the padded request and three counting requests one after another, after the case's own. The padded request has a timeout of 60 s, so a slower provider's context is never measured.

**Open.** Two attempts sent these requests concurrently, once the case's request had taken 10 s. The first caused [CL1](outages.md#cl1-early-counts-escalate-burst).
The second shared one early padded request among all cases, and caused [CM1](#cm1-slow-padded-request-escalates-every-proposal), [CM2](#cm2-concurrent-case-loses-early-padded-request) and [CM6](#cm6-slowest-agent-pads-every-case).
CL1 and CM1 showed with only 15 s per case, so both attempts were undone.

**Test.** `TestTruncationCheckEndsWithinTheJudgeTimeout`, an expected failure.

**Cost.** None: the check is sequential, as before the attempts.

<a id="cl7-queued-request-aborted-after-five-seconds"></a>

### CL7: the example agent aborted a request that its provider left unread for 5 s

**Found** by a model that tested the fix of [CJ11](#cj11-provider-connection-delays-commits-after-heal), which caused it.

**Symptom.** Requests with 300 KB of evidence failed at a gateway that queued them for 8 s.

**Cause.** `TCP_USER_TIMEOUT` also applies to a closed receive window.

**Fix.** As in [RA2](#ra2-short-partition-discards-judge-calls).

**Test.** `TestDialerLimitsTheRetransmissionTimeout`.

**Cost.** CJ11 is open again.

<a id="cm1-slow-padded-request-escalates-every-proposal"></a>

### CM1: an early padded request without a timeout made every proposal escalate

**Found** by a model that tested the first fix of [CL1](outages.md#cl1-early-counts-escalate-burst), which caused it.

**Symptom.** With a server that reads 900 tokens per second, a case of 50 KB took 15 s and its padded request 125 s. All valid proposals escalated.

**Cause.** The case waited for the early padded request, which had no timeout. Its cancellation was not recorded as a failure, so the next case repeated it.

**Fix.** The early truncation check is undone. The padded request ends after 60 s, and the agent then counts the halves.

**Test.** `TestSlowPaddedRequestTimesOut`.

**Cost.** [CJ2](#cj2-slow-provider-escalates-valid-proposals) is open again. With that server, a case that waits for the padded request takes 90 s.

<a id="cm2-concurrent-case-loses-early-padded-request"></a>

### CM2: a concurrent case could not use another's early padded request

**Found** by a model that tested the first fix of [CL1](outages.md#cl1-early-counts-escalate-burst).

**Symptom.** With 62 s per request, a valid proposal of 50 KB escalated if it followed a smaller one, or one on which the model abstained.

**Cause.** The shared request was sized for the first case, and cancelled with it. The second case then ran the sequential check.

**Open.** The early request is undone, so this is now an instance of [CJ2](#cj2-slow-provider-escalates-valid-proposals): that proposal escalates with or without another.

**Test.** `TestTruncationCheckEndsWithinTheJudgeTimeout`, the expected failure of CJ2.

**Cost.** None.

<a id="cm6-slowest-agent-pads-every-case"></a>

### CM6: the slowest agent sent a padded request for every case

**Found** by a model that tested the first fix of [CL1](outages.md#cl1-early-counts-escalate-burst).

**Symptom.** An example agent whose calls were cancelled at the decision never measured its model's context, and sent 100,000 more tokens for each case.

**Cause.** The early padded request was cancelled with its case.

**Fix.** The early truncation check is undone, as for [CM1](#cm1-slow-padded-request-escalates-every-proposal). The sequential padded request outlives its case.

**Test.** `TestCancelledCasesShareOnePaddedRequest`.

**Cost.** [CJ2](#cj2-slow-provider-escalates-valid-proposals) is open again.

<a id="fb3-padded-request-blocks-agent"></a>

### FB3: a padded request blocked the example agent for a minute

Found by a model that tested the fix of CB2, of which it is a regression.

**How it showed.** With a limit of 30,000 tokens a minute and `Retry-After: 20`, the first proposal of 20 KB committed after 67 s instead of 6 s.

**Cause.** The request that measures the context takes 62,405 tokens, so the API never admits it. `requestProbe` retried until `measurementTimeout`, and all cases waited.

**Fix.** Cases wait for at most 2 s of its retry delays, and then count the halves of their prompts. The retries continue in the background, so an API that was only busy still gets measured.
The proposal commits after 7 s, and the 40 proposals of CB2 in 34 s.

**Test.** `TestPaddedRequestAboveTheTokenLimitIsAbandonedEarly`.

**Cost.** Until the padded request is admitted, each case takes three more requests.

<a id="n59-agent-endorses-truncated-prompt"></a>

### N59: the example agent endorsed after its model read 4,096 tokens of 117 KB

**Found** by a model that tested the connectors.

**How it showed.** The evidence was 1,800 SHA-256 digests.

**Cause.** The lower bound of the tokens counted a digest, or a sentence in Japanese, as one.

**Fix.** A word counts one token per 8 bytes, without repeated characters. The agent also removes its API key from an error that comes with status 200.

**Test.** `TestTruncationOfLongWordsIsDetected` and `TestErrorResponses`.

**Cost.** None measured. The bound was not compared with real tokenizers.

<a id="p25-agent-without-usage"></a>

### P25: the example agent voted on a prompt that may have been truncated

**Found** by a model that reviewed the example agent.

**How it showed.** Without `usage.prompt_tokens`, the agent made no check.

**Cause.** It took a missing count as no evidence of a truncation.

**Fix.** It abstains without the count. For a small truncation, it uses the server as the tokenizer: the counts of the prompt's halves must not exceed that of the whole by more than 4 tokens.
A token has at least one byte, so it skips that for a prompt with fewer bytes than a count that the server has reported. One padded request raises that count.
Markers that the model repeats would have changed the prompt, and so the calibration, and would miss a dropped middle.

**Tests.** The case `no usage` of `TestResponseForms`, and `truncation_test.go`. No real model was used.

**Cost.** The server must report usage. A few padded requests in 10 minutes, and three more requests with as many input tokens again for a prompt above 100 KB or the measured context.

## Calls depended on one connection or process

<a id="cj5-agent-connection-delays-commits-after-heal"></a>

### CJ5: after a partition, commits waited for the connections to the agents

**Found** by a model that tested the connectors. d22e779 has it too.

**Symptom.** After a partition of 60 s that also separated validators from their agents, commits resumed after up to 53 s.

**Cause.** All calls share one HTTP/2 connection, and waited for the backoff of its retransmissions. It has no pings, because gRPC servers limit those.

**Partial fix.** `TCP_RTO_MAX_MS` caps the validator's backoff at 2 s. An agent that uses `remote.Server` closes a silent connection itself, so the next retransmission is answered with a reset.
Commits resumed 4 s after the same partition. The timeout of a dial or a write is now a failure of the connection, so the call is repeated.

**What failed.** Closing the connection after 5 s without an acknowledgement caused [RA2](#ra2-short-partition-discards-judge-calls), and was undone.

**Not covered.** Only Linux from 6.15 on has the option, and it does not limit the backoff of an agent that keeps the connection. Five failed calls open the circuit breaker, which adds one judge time.
Moving only new calls to a new connection was not tried: their failed dials would open that breaker too.

**Tests.** `TestDialerLimitsTheRetransmissionTimeout`, `TestDialTimeoutIsAnOutage`, and the expected failure `TestNewCallAvoidsAStalledConnection`.

**Cost.** One retransmission every 2 s for each connection in a partition. The cap causes [CM3](#cm3-missing-route-discards-judge-calls).

<a id="cj11-provider-connection-delays-commits-after-heal"></a>

### CJ11: after a partition, commits waited for the example agent's connection to its provider

**Found** by a model that tested the connectors. d22e779 has it too.

**Symptom.** After a partition of 60 s, commits resumed after over 50 s.

**Cause.** As in [CJ5](#cj5-agent-connection-delays-commits-after-heal), for a provider with HTTP/2.

**Open.** Closing the connection after 5 s without an acknowledgement ended the delay, but discarded the requests in progress and caused [CL7](#cl7-queued-request-aborted-after-five-seconds), so it was undone.
The agent caps its own backoff, but cannot cap the provider's: with a response in flight, commits still resumed after 51 s.

**Tests.** `TestConnectionToAProviderLimitsRetransmissions`, and the expected failure `TestNewRequestAvoidsAStalledConnection`.

**Cost.** As in CJ5.

<a id="ck1-epoch-change-judges-proposals-twice"></a>

### CK1: a parameter change made judges assess proposals twice

**Found** as a lead by a model that tested the ledger with scripted agents.

**Symptom.** With 20 parameter changes under load and no fault, nearly all of 15 validators called their judges twice for 16 of 1,397 proposals. The first verdicts counted nowhere.

**Cause.** Validators start to judge when a block is proposed, if they predict that the ledger will count the attempt. The prediction ignored the block's own actions, which precede its attempts and can close admission.
The next epoch has no record of the first calls.

**Fix.** In a block with a valid configuration change or suspension, attempts are judged only after their admission. An invalid action has no such effect, so a liar cannot delay every block.

**Not covered.** A retry in the next epoch calls the judge again if its first attempt was orphaned or never became available; see [P4](ledger.md#p4-restart-forgets-a-draw).

**Test.** `TestNoDrawIsPredictedBesideAnActionThatChangesAdmission`.

**Cost.** Two more rounds for the attempts of such a block, and a second check of its action.

<a id="cm3-missing-route-discards-judge-calls"></a>

### CM3: a missing route discards the judge calls in progress

**Found** by a model that tested the fix of [CJ5](#cj5-agent-connection-delays-commits-after-heal), which causes it on Linux 6.15 or later.

**Symptom.** The route to the agents was missing for 35 s, during which a new case arrived. With a judge time of 48 s, the calls failed with `connection timed out`, the circuit breaker opened,
and the proposals committed 101 s after the route returned. d22e779 takes 9 s. Dropped packets do not cause it.

**Cause.** With `TCP_RTO_MAX_MS` at 2 s, the kernel aborts a connection whose data it cannot send after about 27 s, despite `TCP_USER_TIMEOUT`.
Presumably its probe timer stops after `tcp_retries2` probes. The example agent uses the same dialer for HTTPS.

**Open.** The cap stays, because CJ5 was worse: it required neither a missing route nor a slow judge. A cap of 8 s was not tried.

**Test.** `TestConnectionSurvivesAMissingRoute`, an expected failure that does not show without the cap. It is skipped without `CAP_SYS_ADMIN`.

**Cost.** None: nothing was changed.

<a id="h10-agent-failure-reasons"></a>

### H10: an agent's `JUDGE_TIMEOUT` or `JUDGE_UNAVAILABLE` evaded the attempt limit

**Found** by a model that recorded and checked client histories.

**How it showed.** The seventh draw of a change committed.

**Cause.** That of [`EVIDENCE_MISSING`](ledger.md#n44-agent-reason-evades-attempt-limit).

**Fix.** The same fix covers every reserved reason.

**Test.** `TestAgentsAbstentionIsFinalWhateverItsReason`.

**Cost.** None beyond that.

<a id="hb1-retry-calls-the-judge-again"></a>

### HB1: a retry drew every judge again within one counted attempt

Found by a model that tested the ledger with scripted agents. d22e779 has it too.

**Symptom.** A lying ingress ordered an attempt that never became available. The client's retry made all validators call their agents again while the first calls ran. The faster answers endorsed, the slower rejections were canceled, and the proposal committed.

**Cause.** Judge calls belonged to attempts. Only a finished verdict on an orphaned attempt passed to a retry.

**Fix.** A validator makes one call per proposal, and a later attempt waits for its result. The call continues when its attempt is dropped or orphaned, because canceling it would keep the fast verdicts and draw the slow ones again.
It ends with the proposal. An error that the agent attributes to the case passes on too.

**Not covered.** A validator that restarts has lost its call; see [P4](ledger.md#p4-restart-forgets-a-draw).

**Test.** `TestRetryGetsTheVerdictsOfTheCallsInProgress`.

**Cost.** The call on a dropped or orphaned attempt occupies its agent until it answers. Its bundle is then outside the memory budget, for at most `max_concurrency` calls.

<a id="n24-probe-beyond-max-concurrency"></a>

### N24: a burst that filled `max_concurrency` got a busy lineage waived

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** Agents with exactly `max_concurrency` slots and 40 s per case refused the probe three times. The proposals that they were judging then committed without them.

**Cause.** The probe was a call outside `max_concurrency`.

**Fix.** It queues for one of the calls. Skipping it while all are in use would hide an outage under a backlog.

**Test.** `TestProbeStaysWithinMaxConcurrency`.

**Cost.** A probe can wait for one call.

<a id="r10-restart-repeats-judge-calls"></a>

### R10: a rolling restart delays a pending request by one judge time (open)

Found by a model that tested the operator's tools.

**Symptom.** With judges of 15 s, a rolling restart added 13 to 14.5 s to a pending request. The manual said 3 s.

**Cause.** A shutdown cancels the judge calls in progress, and the next start repeats them.

**Failed attempt.** A shutdown that waits for the calls in progress removed the delay, but lasted a whole judge time. That breaks the promised 3 s, and the unit's `TimeoutStopSec` of 30 s would kill it with slower judges.
One run each, with 15 validators, judges of 15 s and one proposal a second:

| Variant | Median decision | Slowest decision | Slowest shutdown |
|---|---|---|---|
| Restarts 1 s apart | 24.0 s | 30.4 s | 3.2 s |
| The same, waiting for the calls | 15.2 s | 15.4 s | 15.2 s |
| Restarts 15 s apart, as the manual now advises | 15.3 s | 15.8 s | 3.2 s |

A fix needs agents that keep a call's result across the validator's restart, which changes the judge protocol.

**Test.** `TestRollingRestartDoesNotRepeatJudgeCalls`, as an expected failure.

**Cost.** None.

<a id="ra1-postponed-change-judges-proposals-twice"></a>

### RA1: a postponed parameter change made judges assess proposals twice

**Found** by a model that tested the fix of [CK1](#ck1-epoch-change-judges-proposals-twice).

**Symptom.** When lineage outages postponed parameter changes, 9 of 1,075 proposals were judged twice.

**Cause.** A block without an action can end the postponement, and so close admission before its own attempts, which were judged early.

**Fix.** No attempt is judged before its admission while the epoch is ending.

**Test.** `TestNoDrawIsPredictedWhileADrainIsPostponed`.

**Cost.** Two more rounds for each attempt during a postponement.

<a id="ra2-short-partition-discards-judge-calls"></a>

### RA2: a partition of 7 s discarded the judge calls in progress

**Found** by a model that tested the fix of [CJ5](#cj5-agent-connection-delays-commits-after-heal), which caused it.

**Symptom.** With a judge time of 20 s, commits came 44 s after the partition instead of 9 s, and each case was judged twice.

**Cause.** The validator closed the connection after 5 s without an acknowledgement. All its calls failed, which also opened the circuit breaker.

**Fix.** That timeout and its keepalives are removed. The dialer caps the backoff of retransmissions instead.

**Test.** `TestCallInProgressSurvivesAPartition`. It replaces `TestPartitionClosesTheConnectionToAnAgent`, which required the cause.

**Cost.** A part of CJ5 and of CJ11 is open again.
