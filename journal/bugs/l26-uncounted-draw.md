# L26: liars together with lost disks could give an uncounted draw

A known issue of release 0.4.

**Cause.** Validators released their verdicts on an [irrevocable block](../decisions/irrevocable-blocks.md), one round before it was final. More than `t` liars and lost disks could still revoke that block, and the ledger then never counted its attempts.

**Fix.** Verdicts wait for finality, which no number of lost disks undoes. The further votes, the pending payloads and the repetition of a payload are removed from consensus.
A timeout certificate that release 0.4 has stored still verifies with the payloads that its signatures cover.

**Tests.** `TestCertifiedAttemptRevealsNoVerdictBeforeItsFinality`, which has a mutant, and `TestTimeoutCertificateOfRelease4WithPendingPayloadsIsValid`. The simulator now rejects every honest vote above its sender's finalized height.

**Cost.** One round with a fast judge. With 16 simulated validators, the p50 rose from 90 to 110 ms in one region, and from 441 to 525 ms in three. With judges of 1 to 2 s that start early, it rose by under 20 ms.
The limit of `TestDecisionsInThreeRegionsTakeFewRoundTrips` is one round trip higher for that reason, which is why a first attempt had not been kept.

**What the repetition had hidden.** The case `orphaned` of `TestRetryGetsTheVerdictsOfTheCallsInProgress` had orphaned nothing, because the next leader repeated the block. It now does.

**Review of that case,** by a model that did not write the change: as strict. It still requires exactly one call per honest judge, and a refusal. Its ingress no longer sends inconsistent shards, which the other two cases still do.
