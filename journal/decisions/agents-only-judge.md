# An agent only judges

## Problem

An endorsement needed a citation that satisfies each obligation's CEL predicate, and the agent had to find it. A model's trial agent in Python failed `judge check` twice for that reason, and the Go example asked its model to apply the predicates.
Validators also paid for a model call on changes that nobody could endorse. Their own fallback search stopped at 64 unattested locations, and the change then escalated (V4-19).

## Decision

`justification.FindSupport` is the only search that a validator makes. `judge.ScreenCase` runs it before the call, and `judge.CheckJudgment` attaches its result afterwards.
The voter runs these two steps as separate jobs, and `judge.JudgeCase` runs both for callers that can block.

| Question | Options | Choice |
|---|---|---|
| Which endorsements get the validator's citations | All, or those without citations, or only those of an agent that asks | Only on request. A profile counted an old agent's ungrounded endorsements as abstentions, so repairing them would raise the rate of wrong endorsements under an unchanged bound |
| A rejection without an item | Cite the approval, or abstain | Abstain. Citing an attested item can withdraw another client's commit, so a proposer's note could cause that |
| Where the search runs | Around the judge call, or before its queue | Before the queue, once the bundle is authentic. Otherwise a refusal would wait in an outage, count as a sign of health, and lower the measured call duration |
| Unattested evidence beyond the limit | Abstain, ask the agent, or refuse | Refuse after 4,096 values, with that cause. Asking the agent would let changes commit that calibration leaves out. Whole items come first, and a rule that fails for any value ends the search |
| Python's standard library has no HTTP/2 | Require a gRPC package, or add a second protocol | JSON over HTTP/1.1, for local addresses only. It shares the routing, probes and failover with gRPC |
| Citations of simulated judges | Delegate them, or keep them | Keep them. They choose between two valid records, and identical citations would make the reference load easier |

## Cases that no model sees

A harmful case that misses an obligation would count as a correct verdict. `judge collect` already refused such cases; it now uses the validator's search, so the two cannot disagree. `declog canary` refuses them too.
A collection also used any answered case as proof that an agent works. It now skips those that the validator answers itself.

## Cost

`BenchmarkDecideAndCheckVote` in `judge/simulated`, typical bundles, on three cores of a busy machine, with old and new alternating:

| Version | Old, us per vote | New, us per vote |
|---|---|---|
| The search alone | 54, 41, 41 | 50, 59, 54 |
| With errors formatted on demand, and each predicate input evaluated once | 48, 46, 45, 48 | 51, 50, 52, 54 |

The two optimizations were not measured separately. We expected the search to be free, because the judge's checks are memoized. It was not: a simulated judge often cites another location than the validator's first.
About 5 us per vote remain, which is 0.16 CPU-ms for a panel of 32. The additional job per vote was not measured on a cluster.

## A mistake

The validator's rationale first included the fault, which can quote a record. That text is predictable, so its digest would confirm a guess of redacted evidence. It now names only the obligation.
