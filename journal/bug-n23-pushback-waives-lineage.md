# N23: one pushback got a working lineage waived

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** Each agent of a lineage answered one live call with `UNAVAILABLE` and a pushback of 5 s. The lineage was waived without a probe, and the harmful proposal committed.

**Cause.** The validator answered its own probes from the cached error of the live call.

**Fix.** A probe waits for the end of a failure's pushback and is then sent, 250 ms before any other call, so that a failing case cannot renew the delay first. Ignoring the pushback would break the promise to obey it, and a Go agent would answer from its own cached error.

**Test.** `TestProbeIsSentAfterThePushbackOfALiveCase` and `TestWaitingProbePrecedesOtherCalls`.

**Cost.** A dead provider that sends a pushback is reported only after three such delays, at most 15 minutes.
