# V6-301: a restarted agent compiled a policy in each concurrent call

Found by a model [on real processes](../measurements/faults-after-the-hard-cases.md), in a build with the race detector.

**Symptom.** Three of four validators restarted beside a backlog, with their agents in the same process. Each then used a full core and 3 GB, and 30 s passed without an entry.
Their stacks had 284 to 441 calls in `CaseOpener.OpenCase`, and the sampled ones were compiling. The ordered change took 95 s. Nothing was lost.

**Cause.** The cache got a policy only when its first compilation had ended. Once that outlasts a time slice, each new call starts another, and all of them slow each other down.

**Fix.** The cache holds the compilation from its start. In one run with the same seed, the change took 7 s.

At normal speed it gains nothing that we could measure. On two cores, 1,000 concurrent first cases had 2.5 to 3.5 compilations in 30 to 35 ms before, and one in 29 to 38 ms after.

**Test.** `TestConcurrentCasesCompileTheirPolicyOnce`.
