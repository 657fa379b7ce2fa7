# V5-10: a successor silently ended quarantines and restrictions

Found by a model that tested the operator's procedures.

**Symptom.** `successor --member` for a quarantined validator dropped its quarantine and its sources. A change freeze in the surviving data was gone in the successor, and neither the command nor a step of the manual named it.

**Cause.** The command replaced the validator's record, where `governance apply` merges it. It read the restrictions, and passed on only the configuration. Reading the code showed a third case: the command claimed to keep the validators of a lost configuration change, but took them only from a later epoch, so a quarantine that only a receipt showed was dropped too.

**Fix.** Both commands merge with `governance.UpdateValidator`. The validators come from the latest configuration that the data or a receipt has. Each restriction and legal hold of the data gets a warning, also in the JSON result, and the manual has the step that places the restrictions again.
They are listed and not inherited, because a restriction is identified by its entry, and a genesis has none. The successor's domains start suspended, so nothing commits before operators have acted. Clients cannot read the list of redactions, so the output only says that none is inherited.

**Tests.** `successor_state.txtar`. `TestSuccessorAccountsForEachFieldOfTheGovernanceState` fails when the state gets a new field.

**Cost.** None.
