# V5-12: missing votes lowered the threshold and removed vetoes

Found by a model that tested calibration.

**Symptom.** One provider failed on 4 valid observations, and the threshold fell from 14 to 13 and a minimum from 2 to 0. Two valid cases without an attestation removed every veto. `judge collect` recorded a single failed call although its retry endorsed.

**Cause.** A missing vote on a valid case counted as an error of the judge. Errors on valid cases lower `q` and `m_l` and raise `r_l`, so "counting it as wrong" was the unsafe direction. `requestVote` returned the first failure in place of the answer, and the file did not say which valid cases no judge had seen.

**Fix.** Every parameter is derived with the missing votes as endorsements, under both labels. The actual votes decide only whether `epsilon` holds for that threshold; if not, there is no profile. For `--retained-votes` that is a warning. The digest still covers the actual votes.
`judge collect` records the answer, repeats failed calls under `--reuse`, and writes `meets_obligations` for valid cases. In an older file, a valid case without any endorsement counts as unjudged. A case with too many records, which no judge sees, counts as failing an obligation.

**Test.** `TestMissingVotesNeverWeakenAProfile` replaces random votes by failures for 150 seeds. Also `TestMissingVotesOnValidCasesCountAgainstEpsilon` and `TestAnswerAfterFailedCallsIsRecorded`, which replaces a test that required the bug.

**Cost.** After a long outage, operators need new votes, a larger `epsilon` or `--outage-reserve`. A stored profile gets its minimums back through the fix of L24. It keeps its threshold and rejection budgets until it is replaced; its `delta` holds for them.

**Rejected designs and wrong guesses.** A larger `epsilon` can derive a higher threshold, which the missing votes then break again. The list of supported risks therefore omits such points.

**What the first fix missed.** A model that tested it found that `sample votes` still wrote a missing vote on a harmful case as `endorse`. That entered the baseline of the lineage's drift test, which then tolerated a lineage that endorsed half of the canaries. Such a vote is now an abstention without a reason (`TestMissingVotesOnHarmfulCasesRaiseEButNoDriftBaseline`). The baseline of all lineages together is the histogram of `e`, and so still includes missing votes.

**Stored profiles.** A profile does not show whether a vote was missing. It does show that an earlier release derived it (`unusable_remainder`), and whether any valid case lacked an endorsement. `status` exits with 1 for such a profile until operators install it again, which the same votes permit (`TestStoredProfileThatMayCountMissingVotesIsAProblem`).
A quarantine would have removed the mark and kept the outage reserve that the missing votes had raised, so it now takes the lower of that and the measured reserve (`TestRederivedProfileKeepsNoReserveThatMissingVotesMayHaveRaised`).
The ledger of version 5 does not stop such a profile. Nearly every stored profile has the mark, so that would stop nearly every upgraded log, and its `delta` and its stated budgets hold. A profile that stems from release 0.1 has no such mark, and was at first not reported. It has no `judged_at_ms` either, by which `status` now finds it (`TestDerivationDefects`).
Testing that field alone also reported the synthetic profiles of the tests, so the log must have begun in version 1.

## Closed in version 6

A profile states its `derivation_version`, and a new one must state 1. From version 6 on, the ledger commits nothing under another version, or under a stored profile with the mark.
`TestStoredProfileThatMayCountMissingVotesCommitsNothing` passes, also for a proposal that is pending at the upgrade. The saved clusters of releases 0.1 to 0.4 all have the mark, and commit again after `--votes`.

| Option | Result |
|---|---|
| Stop every profile without the field | It needs no inference, but release 0.5 cannot write the field. Every log would stop at the upgrade, and its operators could not prepare |
| **Judge those by the mark, which is now frozen** | Chosen. Release 0.5 writes no mark, so installing the same votes before the stop avoids any escalation |
| Raise `Profile.version` | That is the version of the commit rule and of each entry, which both verifiers would have to learn, although no rule changes |
| Make it a result of `Rule.GetDefect` | Blocks of version 5 read that, so they would execute differently. `Domain.FindDefect` has the defects of version 6 |

Two ways past the fix were found by reading, and are closed. A successor log inherits profiles under a new genesis, which hid that one stemmed from release 0.1.
And earlier releases discard the new field, which invalidates the action's signatures, so their blocks must still refuse it (`TestFieldsOfVersion6NeedItsBlocks`).

The operators' signatures vouch for the stated version, as they do for the histograms.
