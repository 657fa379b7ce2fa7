# `allowed_account_ids = [var.x]` bound no account

Found by a model that tested the connectors.

**Symptom.** The change escalated, with the advice to set that argument.

**Cause.** The expression was read as the variable's value, which is no list.

**Fix.** The expression is evaluated from the saved plan's source.

**Test.** `TestSourcesOfASavedPlanBindTheAccount`.

**Cost.** It needs an unencrypted saved plan.
