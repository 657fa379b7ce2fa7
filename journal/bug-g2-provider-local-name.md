# A module's local name for the provider hid the root's role

Found by a model that tested the connectors.

**Symptom.** A grant was certified for `--account` and applied to the role's account.

**Cause.** The module's entry in the JSON has no expressions, which counted as credentials from the environment.

**Fix.** The saved plan records the resolved provider. Without it, such an entry stands for every block of the provider.

**Test.** `TestProviderOfTheSavedPlanOverridesThatOfTheJSON`.

**Cost.** It reads three fields of the saved plan's internal format. If none is readable, the rules for the JSON's provider keys apply.
