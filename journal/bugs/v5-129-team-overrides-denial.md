# V5-129: a team approved a change that operators had denied, and a path outside its scope

Found by a model that tested calibration and reviewers.

**Symptom.** A change that the operators had denied was submitted again, and a team approved it. The scope `a/*` included `a/%2e%2e/b` and `a/..\b`.

**Cause.** The ledger remembered a denial only for its escalation. The scope excluded only the literal segment `..`.

**Fix.** From version 5 on, the ledger remembers the digest of a change that operators deny for the 90 days of the resolution window, and refuses a team's approval of it. A name is in no scope if it has `..` after any number of percent-decodings, beside a backslash, or before `;`, `?` or `#`.

**Test.** The case "denied by the operators" of `TestTeamApprovesOnlyWhatTheEntryProvesEligible`, and `TestNoSpellingOfAParentSegmentIsInAScope`.

**Cost.** One more key in the snapshot for each denial. The ledger knows no denial from before the upgrade, and a reworded change is another change; a restriction covers both. `TestTeamOverridesNoDenialFromBeforeVersion5` is expected to fail. `review` learns of a denial only when the ledger refuses the approval.
