# V4-21: after a redaction, a guess of the evidence can decrypt its rationales

A known issue of release 0.4. [The decision](../decisions/rationale-bundles.md#guessed-evidence) has the attackers and the salt of evidence without attestations.

**State.** Open. `TestGuessedEvidenceWithKnownAttestationsDecryptsNoRationale` is expected to fail.

**Earlier entries.** The key needs a secret that `t+1` disks restore, and that is withheld with exactly one entry. Only the entry's shards are, and for an unsalted entry they follow from the evidence. Its ciphertexts are in sealed objects that each new member must be able to repair.

**The attempt for new entries.** We salted every bundle that has an unattested item, which is one line. In one run of `BenchmarkDissemination/typical/batch=4`, a bundle then took 576 KB instead of 383 KB, and 15.1 instead of 10.8 CPU-ms, because no item can be cached and every reader verifies the root.
Six tests of the package failed, among them `TestOneIngressCanCarryThePeakWithSlowJudges`. We did not keep it.

**The next step.** A validator that joined after the redaction has no shard of the entry, so a plain salt in the packed bundle would stop it, and keep the cache. The attempt would need the salt's digest, so that a reader can verify it without the root. That is a new format, and was not built.
