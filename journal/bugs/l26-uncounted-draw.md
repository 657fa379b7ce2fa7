# L26: liars together with lost disks can give an uncounted draw (open)

A known issue of release 0.4. Validators release their verdicts on an [irrevocable block](../decisions/irrevocable-blocks.md), one round before it is final.

**The attempt.** We removed that release, which is one line in the replica, so that verdicts wait for finality. In three simulated regions, the median decision then took 542 ms, and `TestDecisionsInThreeRegionsTakeFewRoundTrips` failed.
`TestAttemptWithReleasedVerdictsSurvivesItsLeader` requires the early release too. We ran no other test, and did not keep the change.

**What a fix needs.** That change, the removal of the required payloads from consensus, replacements of those two tests, and a run of the whole simulator, whose timing it changes throughout. Nothing shows that this cannot be done.

**Test.** `TestIrrevocablePayloadSurvivesMoreThanTLostDisks`, an expected failure.
