# V5-19: An agent that crashed on a case was asked until it endorsed

**Found by** a model that tested the decisions.

**Symptom.** The agents of one lineage closed the connection on a harmful case five times, answered every probe, and endorsed the sixth call.

**Cause.** The transport, the router and the voter each decided why a call had failed. The transport took any connection error as transient. The voter repeated every error on a case after any later outage, and a version mismatch without limit.

**Fix.** `judge/remote/attribution.go` alone decides. A failure after the request's headers were written, which the agent has not reported as transient, waits for a probe of its own endpoint.

| Probes | Result |
|---|---|
| Pass for 5 s | Final. A resumable agent gets the same `call_id` on the same endpoint after a lost connection, but not after a stream reset |
| One fails | The case may move, and returns to this endpoint only after a probe has passed. The fourth such failure is final |
| Rate-limited | Another probe |

The voter repeats no final error. `HandleProbeFailure` and its state are deleted.

**Tests.** `TestEachRepeatedDeliveryHasACause` runs 48 seeded fault schedules against an agent that keeps its own record; 39 fail without the fix. `TestStreamResetOfAWorkingAgentIsFinal` and `TestLaterOutageRepeatsNoErrorOnACase` fail without it too.

**Cost.** A failed call keeps its slot for 5 s of probes. An agent that crashes and is back before the probe abstains on its running cases, and so does one whose provider fails or changes its model for only some requests.

**Regressions of the first version:** [V5-163](v5-163-gradual-outage-escalates.md) and [V5-164](v5-164-three-brief-outages-escalate.md).

**Wrong guesses.**
- Counting three deliveries in the voter would use up all three in one outage, because a retry after 100 ms precedes the third failed probe. Hence the wait for a passed probe.
- One count for all endpoints would make a single outage of three endpoints final. So the count is per endpoint, and a case that stops its agents gets at most four deliveries at each. A validator's restart resets the counts.
- Returning a lost connection of a resumable agent to the voter would let the retry reach another endpoint while the first still runs the call.
