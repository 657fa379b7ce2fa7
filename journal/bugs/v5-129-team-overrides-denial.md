# V5-129: a team approved a change that operators had denied, and a path outside its scope

Found by a model that tested calibration and reviewers.

**Symptom.** A change that the operators had denied was submitted again, and a team approved it. The scope `a/*` included `a/%2e%2e/b` and `a/..\b`.

**Cause.** The ledger remembered a denial only for its escalation. The scope excluded only the literal segment `..`.

**Fix.** From version 5 on, the ledger remembers the digest of a change that operators deny for the 90 days of the resolution window, and refuses a team's approval of it. A name is in no scope if it has `..` after any number of percent-decodings, beside a backslash, or before `;`, `?` or `#`.

**Test.** The case "denied by the operators" of `TestTeamApprovesOnlyWhatTheEntryProvesEligible`, and `TestNoSpellingOfAParentSegmentIsInAScope`.

**Cost.** One more key in the snapshot for each denial. `review` learns of a denial only when the ledger refuses the approval.

**An attestor that was revoked before the upgrade.** The ledger has no record of those revocations. It now marks the configuration in force at the upgrade, and a team can only deny an escalation of an earlier one (`TestTeamApprovesNoEscalationOfAConfigurationThatEndedBeforeVersion5`). Operators can still approve it. A model that tested this found that a direct upgrade from version 3 left no mark, which it now does.
The mark was set at the end of the first block of version 5, so a configuration change in that very block counted as earlier, and teams could then only deny the older escalations. It now precedes the block's actions. `TestVersion3RefusesTeamsAndDropsTheTeamOfAResolution` fails without that; an empty block had hidden it there.

**Reworded copies.** The ledger cannot tell a rewording from another change. So a denial now binds the teams for its action on every spelling of its resource (the case "rewording of a denied change"). For 90 days, only operators can approve such changes, also harmless ones. Leaving only `reason` out of the digest would not stop a copy with another duration.

**Denials from before the upgrade.** The state of version 4 has one key for a resolution, whether it approved or denied, and none for its change. The validator that takes a team's approval now searches the entries from before the upgrade for a denial of that action on that resource, and answers `unavailable` if it cannot.
The script `calibration/team-overrides-denial-of-release-4` shows it. `TestSearchFindsTheEarlierDenialsThatBindATeam` and `TestFailedSearchForEarlierDenialsPermitsNoApproval` cover the query and the comparison. No Go test covers their call by the API, because none can write a denial in a block of version 4 through it.

**Wildcards and spellings.** A model that tested the fix had a team approve `item/b*` and `item/b/*` after the denial of `item/b`. The ledger has only digests of denied names, so it now also records each directory above one, and a name with a wildcard meets every denial in the directory before that wildcard (`TestWildcardEvadesNoDenial`). So `item/c*` needs operators too.
The search for earlier denials now reads all denials of the 90 days, and compares them with the ledger's own function. The script, run with `item/a/` and `item/a*`, shows both refused. If that search exceeds 10 s, teams get `unavailable` and operators must approve; its time with many denials was not measured.

**A lying validator** could skip that search. While the state has a key from before version 5, which lasts up to 90 days, the ledger now applies a team's approval only after more than `f` validators of one epoch have ordered it. One of them is honest, and has searched.
The earlier ones get a retryable rejection, at which every client already turns to another validator. A validator that has not executed a block of version 5 does not search, and answers `unavailable`.
The tests are `TestTeamOverridesNoDenialFromBeforeVersion5` and `TestIngressOfAnEarlierEpochConfirmsNoApproval`, which fail without the rule, and `TestOneIngressSufficesAfterTheWindowOfInheritedDenials`.
A first version of them passed without the rule, because its committee had `f` = 0.

Such an approval costs `f+1` blocks and searches, and its client needs `f+1` endpoints. With 15 validators and `f` = 1, `review` took 0.55 s instead of 0.31 s in one run each. No real process was made to lie.

**Rejected designs.** Failing closed would end all approvals by teams for 90 days in every log that had a resolution. Ending that state when operators register a team again would let them waive denials that they do not know.
Importing the old denials by the reports of more than `f` validators needs a new kind of statement.

**A failed attempt.** We let `review` and `resolve --team` search the log for the operators' denials. A reviewer's key may not search, so no team could approve anything, and we removed it.

**A wildcard in the denial** bound nothing, as a second tester showed: operators denied `item/a/*`, and a team approved `item/a/orders`. Such a denial now covers the wildcard's directory (`TestDeniedWildcardBindsTheNamesInItsDirectory`).

With 5,000 denials from before the upgrade, the search made each approval by a team take 4 s instead of 0.2 s.
