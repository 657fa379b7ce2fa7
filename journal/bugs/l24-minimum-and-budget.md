# L24: a change committed whose honest rejections exceeded a lineage's budget

Found by models that tested decisions and calibration. `declog chaos` showed it too.

**Symptom.** In a lineage of 6 with a rejection budget of 2, two liars endorsed at once and the four honest members rejected a second later. The change had already committed. With `f` = 1, one liar sufficed: it abstained on 2 of 300 valid calibration cases, which lowered the minimum to 1.

**Cause.** The budget was checked only against the rejections that were ordered before the decision. The minimum `m_l` was derived independently of the budget `r_l`, so a commit could leave more than `r_l` members to vote. It also came from a histogram that a liar could shift.

**Fix.** A verdict is final, so `m_l + r_l >= w_l` keeps the promise with any timing. Calibration now states that minimum, and no longer writes the histogram.
Stored profiles need no replacement: `Rule.EnforceBudgets` raises their minimums, and the ledger applies it from version 5 on. It commits only what the stated rule commits. An entry does not name its block's version, so both verifiers accept an escalation under either set of minimums.
With `f` = 0, flawless judges get `r_l` = 0, and the inequality would leave no spare member. There the minimum keeps one spare, and a commit awaits every responsive member that could exceed a budget. With `f` above 0, calibration refuses a `--max-rejection-share` below one member.

**Test.** `TestCommitLeavesNoRoomToExceedABudget` lets all other validators reject after each committing set of endorsers, for random rules. `TestStoredProfileLeavesNoRoomToExceedABudget` and its JavaScript twin cross the upgrade. Also `TestSpareMemberIsAwaitedWhileItIsResponsive` and `TestNoVoteLowersAMinimum`.

**Cost.** Availability, and a rule of version 5. `docs/reference/evaluation.md` has the commit rates.

| Committee | Before | After |
|---|---|---|
| 64 default judges | Minimums of 2, panels of 32 | Minimums of 2 or 3, panels of 32, 36 or 40 |
| Valid commits with five liars in the worst lineage | 99.75% in the last lineage | 98.0% |
| Valid commits without a zone and with five liars, of four and of three zones | 99.88% and 99.5% | 99.7% and 99.1% |
| 64 default judges in the simulator, with uneven judges | At most 33 judge calls per proposal | 37.8 |
| With four liars and eight validators down | At most 46 | 51.9 |
| 16 validators | Minimums of 0, panels of 10 or 11 | Minimums of 1, no panels. Two stopped siblings stop commits, and 1.1% of the valid cases of one test miss a minimum |
| 16 validators, one lineage with slow links | 70 decisions per second | 51, also with the stored panels |

A lineage of two whose model hangs used to delay each commit by the judge timeout, and now stops commits until operators waive it.

**Rejected designs and wrong guesses.** Treating a stored profile with too low a minimum as uncalibrated would have stopped most upgraded logs until operators found their votes files. A check in `NewRule` would have made old receipts unverifiable.
Logging the new escalations as `UNCALIBRATED` without votes would have spared the verifiers a change, but hidden the dissent from the reviewers.
Several tests assumed that a lineage could exceed its budget beside a commit. That now needs a waiver, so they use one. The simulator's small committees would have lost their panels, and with them that coverage, so their fixture states the minimums of release 0.4.

[V5-172](v5-172-cost-of-required-minimums.md) has since returned the panels to 32. The fix caused [V5-168](v5-168-stored-budget-below-one-member.md) and [V5-171](v5-171-recount-ignores-enforced-minimum.md).

**A test that had become vacuous.** `TestValidatorsRefuteInventedRejections` needs six rejections to exceed a budget of 5, and then committed with two endorsements, which this fix forbids. It failed only when a later edit of the policies moved its lineage's measured budget back to 5.
It now asserts that budget, and waives the lineage's minimum. With the refutations ignored, it fails.
