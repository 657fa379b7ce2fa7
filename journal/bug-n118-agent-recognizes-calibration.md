# N118: an agent could recognize every calibration case

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** `expires_at_ms` had passed in every calibration request, and in no live one.

**Cause.** A case was sent with its own time.

**Fix.** The validator moves the expiry and the attestation times to the present for the agent, and checks the vote against the original. That invalidates the attestors' signatures, so every request, live or not, has zeros in their place.
Dates inside the evidence cannot be moved; whoever writes the cases must keep them plausible.

**Tests.** `TestCalibrationCaseHasTheTimesOfALiveProposal`, `TestSignaturesDoNotIdentifyACalibrationCase`.

**Cost.** An agent cannot verify attestations itself. Each call copies the manifest.
