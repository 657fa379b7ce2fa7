# V5-470: A gate passed on an old answer after a suspension of its machine

**Found by** a model that read the code, and reproduced by another.

**Symptom.** `declog gate` was stopped while its claim was granted, and operators withdrew the commit. Its wall clock advanced by 45 s and its monotonic clock by 1 s, as in a suspension. It then exited with 0. No machine was really suspended.

**Cause.** The limit of 20 s on an answer's age used the monotonic clock, which stops during a suspension.

**Fix.** `clock.MeasureAge` takes the larger of both ages. It applies to answers, preconditions and the cached configuration in the Go client. The gateway does the same for its cached tokens and issuer keys, and the JavaScript client for its claims.

**Tests.** `TestSuspensionOfTheMachineAgesAnAnswerAndAPrecondition` and a case of `check-claims.js`. Both fail without the fix. The three caches have no test of a suspension.

**Cost.** A step of the wall clock by over 20 s during a claim repeats that claim. A gateway does not forward that request.

**Not covered.** If a hypervisor stops both clocks, the process cannot tell that run from one without a pause.
