# V5-18: A pause of a validator repeated a judge call

**Found by** a model that tested the decisions.

**Symptom.** A validator was stopped for 3.5 s while a probe was in flight. It then took its healthy endpoint as hung, and moved a slow rejection to the second endpoint, which endorsed. The vetoed change committed.

**Cause.** The health timeouts measured elapsed time, including the time in which the validator could not read the probe's response.

**Fix.** All health timeouts use one clock, `judge/remote/clock.go`, to which the interval between two checks adds at most 200 ms.
The timeouts of a request, a dial and a write still use real time, so a probe that fails across a pause of 1 s or more is discarded and repeated.
The calls of a JSON agent are no longer repeated for a silent connection after a recovery. That rule is for TCP's backoff, and a JSON agent is local, so it only drew slow cases again after a pause of the agent.

**Test.** `TestPauseOfTheValidatorFailsNoEndpoint`, which fails without the fix. The discarded probe and the JSON rule have no test of their own.

**Cost.** A validator that is short of CPU detects a hang later.

**Options.** Shifting the timestamps at the first check after a pause does not suffice, because a response can be handled before that check. Counting ticks at each timeout would repeat one rule in many functions.
