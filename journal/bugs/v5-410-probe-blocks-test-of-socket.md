# V5-410: a test hung if a probe overtook its case

Found in a run of CI on a loaded machine.

**Symptom.** `TestAgentReplacesStaleSocketAndReceivesTheCase` hung for 23 minutes, with 685 blocked calls of its agent.

**Cause.** The upload of 6 MiB took over a second, so the router sent a probe. The test's agent put that into its channel of one element, and then blocked on the case.

**Fix.** The agents of this test and of two like it record only cases. The product is unchanged.
