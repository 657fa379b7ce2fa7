# H6: a moved validator never learned a missed epoch

Found by a model that checked histories under faults.

**Symptom.** In a cluster that had moved with `[peers]`, a validator that was down during a parameter change never rejoined.

**Cause.** Epoch proofs travelled only through the API addresses in the log, which `[peers]` does not override, and which genesis may omit.

**Fix.** Validators deliver the proofs on the peer port, under an ALPN protocol that names no epoch. They use the same addresses as for consensus. A node outside the committee listens there too.

**Test.** `TestMovedValidatorRejoinsAfterMissingAnEpoch`.

**Cost.** The peer port reads up to 16 deliveries of 1.3 MiB at a time from any key, each for at most 3 s.
