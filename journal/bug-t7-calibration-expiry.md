# T7: calibration requests always expired in 60 s

**Found** by a model that tried to break the fixes.

**How it showed.** With another `max_proposal_lifetime_ms`, an agent could still [recognize them](bug-n118-agent-recognizes-calibration.md).

**Cause.** The lifetime was a constant.

**Fix.** It is half of the parameter, as in the clients.

**Test.** `TestCalibrationCaseHasTheTimesOfALiveProposal`.

**Cost.** None.
