# V4-21: after a redaction, a guess of the evidence could decrypt its rationales

A known issue of release 0.4. [The decision](../decisions/rationale-bundles.md#guessed-evidence) has the attackers and the salt of evidence without attestations.

**State.** Closed for new entries: [every bundle has a salt](../decisions/evidence-salt.md). `TestGuessedEvidenceWithKnownAttestationsDecryptsNoRationale` passes, with and without a salt from the client. The attempts below preceded that.

**Earlier entries.** The key needs a secret that `t+1` disks restore, and that is withheld with exactly one entry. Only the entry's shards are, and for an unsalted entry they follow from the evidence. Its ciphertexts are in sealed objects that each new member must be able to repair.

**The attempt for new entries.** We salted every bundle that has an unattested item, which is one line. In one run of `BenchmarkDissemination/typical/batch=4`, a bundle then took 576 KB instead of 383 KB, and 15.1 instead of 10.8 CPU-ms, because no item can be cached and every reader verifies the root.
Six tests of the package failed, among them `TestOneIngressCanCarryThePeakWithSlowJudges`. We did not keep it.

**A second attempt** ran that change in the simulator, with seed 0. The guess then decrypted nothing, so the salt does close the leak for new entries.
But a lineage with slow links carried 31 decisions/s, where it carries about 44.

We also tried only the part that every salt of an ingress needs: a vote with a text waits until a finalized block has made its attempt available.

| Figure | Today | With that wait |
|---|---|---|
| p50 of `BenchmarkDecisionLatency` with instant judges, in one region | 307 ms | 328 ms |
| The same in three regions | 978 ms | 1,062 ms |
| The same with judges of 1 to 2 s, in three regions | 2,627 ms | 2,655 ms |
| `TestPausingSurvivorsOfAZoneLossCommitWithRationalesWithinThreeSeconds` | Passes | Fails, with 88% instead of 99% |

So the wait is cheap, and the loss of the item cache is not. The failing test is sensitive to any delay ([V5-372](v5-372-rationales-miss-fault-targets.md)). We kept neither change.
**This is no limit:** for new entries a fix exists, at those costs.

**Options that we noted then.** A validator that joined after the redaction has no shard of the entry, so a plain salt in the packed bundle would stop it, and keep the cache. The attempt would need the salt's digest, so that a reader can verify it without the root. That is a new format, and was not built.
Alternatively, a push could carry the abbreviated bundle and the salt. Its reader would apply today's transform and verify the root, which keeps the cache and the stored format, and costs only CPU time. That is reasoned, and became part of the fix.
