# V5-487: the gateways' fault test failed once on starved CPUs

Found by a model that ran the gateway's tests with ten times as many runnable threads as CPUs.

**Symptom.** `no call reached the upstream server`.

**Cause.** That check keeps the test from passing without any execution. It relied on one last call without faults, whose requests each wait 1.5 s for a decision. On those CPUs, all of them may have ended as `pending`; only the end of the log was seen.

**Fix.** The last call is retried until it has reached the server, at most 20 times. The schedule, the other calls and all checks are unchanged.
