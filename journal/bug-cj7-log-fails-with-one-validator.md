# CJ7: `log`, `audit` and `escalations list --from` failed if only one validator answered

Found by a model that tested the clients. It remained from [K4x](bug-k4x-reads-fail-without-quorum.md).

**Symptom.** Each waited for its timeout and exited with 1.

**Cause.** The fallback to a stale end also needed `f+1` answers.

**Fix.** `ReadAvailableLog` waits for those for half of `maxWait`, and then takes the largest size that has arrived. It reports the end as stale. `ReadLog` cannot report that, so it still needs `f+1`. With one validator, `audit` still fails at the first decision, as it did at d22e779.

**Test.** `TestAvailableLogOfOneValidatorHasAStaleEnd`.

**Cost.** If only liars answer, they choose the end, down to the entries that the client has verified; the note says that entries may be missing. Such a command takes half of its timeout or more.
