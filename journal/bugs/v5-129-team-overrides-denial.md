# V5-129: a team approved a change that operators had denied, and a path outside its scope

Found by a model that tested calibration and reviewers.

**Symptom.** A change that the operators had denied was submitted again, and a team approved it. The scope `a/*` included `a/%2e%2e/b` and `a/..\b`.

**Cause.** The ledger remembered a denial only for its escalation. The scope excluded only the literal segment `..`.

**Fix.** From version 5 on, the ledger remembers the digest of a change that operators deny for the 90 days of the resolution window, and refuses a team's approval of it. A name is in no scope if it has `..` after any number of percent-decodings, beside a backslash, or before `;`, `?` or `#`.

**Test.** The case "denied by the operators" of `TestTeamApprovesOnlyWhatTheEntryProvesEligible`, and `TestNoSpellingOfAParentSegmentIsInAScope`.

**Cost.** One more key in the snapshot for each denial. The ledger knows no denial from before the upgrade, and a reworded change is another change; a restriction covers both. `TestTeamOverridesNoDenialFromBeforeVersion5` is expected to fail. `review` learns of a denial only when the ledger refuses the approval.

**An attestor that was revoked before the upgrade.** The ledger has no record of those revocations. It now marks the configuration in force at the upgrade, and a team can only deny an escalation of an earlier one (`TestTeamApprovesNoEscalationOfAConfigurationThatEndedBeforeVersion5`). Operators can still approve it. A model that tested this found that a direct upgrade from version 3 left no mark, which it now does.
The mark is set at the end of the first block of version 5, so a configuration change in that very block counts as earlier, and teams can then only deny the older escalations. That errs on the safe side, but is a needless refusal. `TestVersion3RefusesTeamsAndDropsTheTeamOfAResolution` failed on it, and now has an empty block first.

**What stays open.** The state of version 4 has one key for a resolution, whether it approved or denied, and none for its change. Failing closed would end all approvals by teams for 90 days in every log that had a resolution.
Keying a denial by its resource would stop a reworded copy, and with it every team approval on that resource for 90 days. The ledger cannot tell a rewording from another change.

**A failed attempt.** We let `review` and `resolve --team` search the log for the operators' denials. A reviewer's key may not search, so no team could approve anything, and we removed it.
