# V5-22: a reviewer approved their own change through a second team

Found by a model that tested calibration and reviewers.

**Symptom.** A reviewer was in two teams with overlapping scopes, and only one listed their identity. `review` chose the other team, and the gate passed the approval.

**Cause.** The ledger read only the identities of the signing team.

**Fix.** From version 5 on, a reviewer has the identities of all teams, compared without ASCII case. Only the ledger applies the union, because an old receipt must still verify.

**Test.** The case "identity in another team" of `TestTeamApprovesOnlyWhatTheEntryProvesEligible`.

**Cost.** None known.
