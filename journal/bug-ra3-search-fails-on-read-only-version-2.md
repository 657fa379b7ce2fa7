# RA3: `search` fails on a backup that version 2 serves read-only (open)

**Found** by a model that tested the fix of [OD6](bug-od6-unupgraded-validators-prove-absence.md), which caused it.

**Symptom.** The new `search` and `governance status` time out if all validators run d22e779 with `--read-only`.

**Cause.** The client requires a validator of version 2 to pass its read barrier, which a read-only one never does.

**Not fixed.** A stale validator fails that barrier too, and accepting its answer would bring back OD6's wrong answers, which are worse than an error. The new binary serves the same backup.

**Test.** `TestReadOnlyValidatorOfVersion2AnswersASearch`, an expected failure.

**Cost.** None.
