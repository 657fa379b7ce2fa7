# V5-190: the client of 0.4 released a validator with an unfinished handover

Found by a model that tested the fixes of this round. The fix of V5-2 caused it.

**Symptom.** Against upgraded validators, `member handover` of release 0.4 printed "can be shut down" for a validator whose disk had the only copy of some rationales.

**Cause.** That client takes a name's absence from `unfinished_departures` for success, and the fix had removed the field.

**Fix.** The status has the field again. **Test.** `TestStatusNamesADepartedValidatorThatWasSilent`. **Cost.** None.
