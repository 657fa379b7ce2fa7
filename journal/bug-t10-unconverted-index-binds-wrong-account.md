# T10: an unconverted index bound the wrong account

**Found** by a model that tested the fix of N35, which caused it.

**Symptom.** With `role_arn = var.roles[var.stage]` and `-var stage=01` for a number, the gate passed a grant for the account of key `01`, and OpenTofu used key `1`.

**Cause.** A plan has each variable before the conversion to its type.

**Fix.** In a variable whose type contains `number` or `bool`, a string that the conversion can change has no value, in an index and elsewhere. An index also takes no number from a variable, because decoding rounds it.

**Test.** `TestVariableBindsNoAccountIfItsConversionCanChangeIt`.

**Cost.** Such plans escalate, unless `allowed_account_ids` binds the account.
