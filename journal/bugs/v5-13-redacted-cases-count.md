# V5-13: after a redaction, cases that no judge saw counted as caught

Found by a model that tested calibration.

**Symptom.** 66 copies of a harmful template failed an obligation, so none counted. After a redaction all did, and judges that endorse everything got a profile.

**Cause.** Without the evidence, `sample votes` skipped the check of the obligations and of the words, and wrote `meets_obligations` as true.

**Fix.** A redacted case is never distinct. If more than `f` validators endorsed it, an honest one found its obligations met, and it counts with its votes. Otherwise it has `meets_obligations` `unknown`, and may only add an error: a harmful one counts as endorsed by all if its endorsing and missing weight exceeds the floor of `e`, and is left out otherwise.

**Test.** `TestCopiesAndRedactedCasesSupportNoRisk`, and the property test of V5-11.

**Cost.** A redaction can make a sample too small.
