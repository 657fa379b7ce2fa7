# AJ1: read-only validators stayed in different epochs

Found by a model that tested the fix of OD4, which caused it. Those with the older backup denied entries of the newer one.

**Cause.** That fix ignored all deliveries, and each server whose key was rotated after the backup.

**Fix.** Only a departed validator's key is ignored.

**Test.** `TestReadOnlyNodeTakesNoEpochFromADepartedValidator`.

**Cost.** None.
