# LB3: the age of an attestation identified a calibration case

Found by a model that tested the fixes of the ledger.

**Symptom.** The newest attestation of every calibration case preceded its expiry by exactly 60 s.

**Cause.** A case without a time expires at its newest attestation, which the validator then dated at the moment of the call.

**Fix.** That attestation gets a log-uniform age from 50 ms to an hour, within the policy's `max_age_ms`. The seed is the digest of the signed manifest, which agents do not see.

**Test.** `TestAttestationAgeDoesNotIdentifyACalibrationCase`.

**Cost.** None.

**What remains.** An agent that knows the usual ages of a deployment's live attestations can still guess. Cases with their own time keep their real ages.
