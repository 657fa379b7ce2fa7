# N118: an agent could recognize every calibration case

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** `expires_at_ms` had passed in every calibration request, and in no live one.

**Cause.** A case was sent with its own time.

**Fix.** The validator moves the expiry and the attestation times to the present for the agent, and checks the vote against the original. Dates inside the evidence cannot be moved.

**Test.** `TestCalibrationCaseHasTheTimesOfALiveProposal`.

**Cost.** The attestors' signatures in a calibration request do not verify, so an agent that checks them could still tell.

**Open.** `TestAttestationsOfACalibrationCaseVerify` shows what remains, as an expected failure.
