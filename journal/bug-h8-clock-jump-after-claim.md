# H8: a short clock jump after a claim blocked all proposals

Found by a model that tested the history.

**Symptom.** The clocks jumped an hour ahead for a few seconds after a claim. Nothing committed for 55 s after the correction.

**Cause.** The duplicate window dated a claim by ledger time alone. The jump made it forget the claim, so the correction revoked the current expiries.

**Fix.** Claims also stay for their window by the steady clock, as proposals do. [H3](bug-h3-correction-revokes-current-expiries.md) removes the refusal itself.

**Test.** `TestJumpForgetsNoClaim`.

**Cost.** Blocks of version 3.
