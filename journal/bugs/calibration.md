# Bugs in calibration and drift detection

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## Failed or foreign calls became votes

<a id="cg8-cases-since-fails-during-retention"></a>

### CG8: `judge cases` failed when retention deleted a segment

**Found** by a model that tested the connectors' fixes.

**Symptom.** On a log at its retention limit, one call in 20 ended with "search is incomplete".

**Cause.** Since the fix of OC1, the search for labels begins at the first retained index, which was read before three other searches.

**Fix.** The export continues, and omits the deleted entries. Labels and resolutions follow their entry, so a retained entry has lost none.

**Test.** `TestExportOmitsEntriesThatRetentionDeletesDuringItsSearches`.

**Cost.** One more status request to each validator after such a deletion.

<a id="cj1-provider-failure-recorded-as-calibration-vote"></a>

### CJ1: a provider's outage was recorded as calibration votes

**Found** by a model that tested the connectors. d22e779 has it too.

**Symptom.** A gateway reported failed generations with status 200 during the harmful cases. The profile at `delta` 0.01 then committed 7 of 30 harmful proposals.

**Cause.** The example agent abstained on every unknown `finish_reason`, and ignored a choice's `error`. The fix of [N27](#n27-collect-records-outage) repeats only calls that fail.

**Fix.** A choice's error and the reasons for a failure are transient errors. An unknown reason or an empty answer is an error of the case, which a collection repeats and a live proposal does not.

**Not covered.** Nothing tells such an abstention from a real one in earlier files, or from another agent. Omitting the cases without any verdict would miss the outage of one lineage. CHANGELOG.md has the step.

**Tests.** `TestFailedGenerationIsAnError`, `TestErrorResponses`.

**Cost.** A case that always gets an empty answer or an unknown reason stops a collection until it is removed.

<a id="cj6-error-advises-to-record-outage-as-abstention"></a>

### CJ6: an error advised operators to record an outage as abstentions

**Found** by a model that tested the connectors. d22e779 has it too.

**Symptom.** After the edit that the error for a missing vote advised, a profile at `delta` 0.01 committed 7 of 30 harmful proposals.

**Cause.** The advice omitted the `abstention_reason`, by which the fix of N27 recognizes a failed call.

**Fix.** The error and the guide name it.

**Tests.** The errors in `internal/operator/calibration/votes_test.go`, and `TestFailedCallsSupportNoProfile`.

**Cost.** None.

<a id="cj8-shifted-case-time-inverts-past-cases"></a>

### CJ8: moving a calibration case to the present can invert its right answer (open)

**Found** by a model that tested the connectors. It is a regression from the fix of N118.

**Symptom.** A judge without errors endorsed past harmful cases whose legal holds had since ended, so the domain got no profile.

**Cause.** The validator moves a case's time, but cannot move the dates inside its evidence.

**No fix.** With the original time, an agent recognizes every calibration case, which is N118 and the worse bug. Evidence has no schema by which its dates could be rewritten.
The guide and CHANGELOG.md say that a label must hold on the day of the collection.

**Test.** `TestPastCalibrationCasePrecedesTheEndOfItsLegalHold` is expected to fail.

**Cost.** None.

<a id="cj10-refused-valid-case-stops-collection"></a>

### CJ10: one valid case that an agent always fails stops a collection (open)

**Found** by a model that tested the connectors. It is a cost of the fix of N27.

**Symptom.** `judge collect` exits with 1 if the provider answers one valid case with status 400. Removing the case understates the unusable votes.

**Cause.** The collector records such a failure only after a later answer, because it cannot tell it from an outage, which must stop the run.

**No fix was tried.** It would need a control call on another case.

**Test.** `TestValidCaseThatAlwaysFailsDoesNotStopTheRun` is expected to fail.

**Cost.** None.

<a id="cl6-partial-answer-recorded-as-calibration-vote"></a>

### CL6: an interrupted generation without a finish reason became a calibration vote

**Found** by a model that tested the fix of CJ1.

**Symptom.** A gateway answered harmful cases with status 200, the start of an answer and `finish_reason: null`. The profile counted those as abstentions, and 7 of 30 harmful proposals committed.

**Cause.** The example agent takes an answer without a finish reason as complete, because some servers report none.

**Fix.** If such an answer cannot be parsed, it is an error and no vote.

**Test.** `TestFailedGenerationIsAnError`.

**Cost.** With a server that never reports a finish reason, the model's own malformed answers are errors too, and can stop `judge collect` ([CM4](#cm4-malformed-answer-stops-calibration)).

<a id="cm4-malformed-answer-stops-calibration"></a>

### CM4: a malformed answer without a finish reason stops `judge collect`

**Found** by a model that tested the fix of [CL6](#cl6-partial-answer-recorded-as-calibration-vote), which causes it.

**Symptom.** A server reported no `finish_reason`, and its model always answered 1 of 256 cases in prose. `judge collect` exited with 1 at that case. d22e779 records an abstention.

**Cause.** The example agent cannot distinguish that answer from an interrupted generation, so it returns an error, which stops the collection as in [CJ10](#cj10-refused-valid-case-stops-collection).

**Open.** The error stays, because CL6 was worse: it let harmful proposals commit. No fix was tried. A server that reports `finish_reason` avoids it.

**Test.** `TestProseWithoutFinishReasonIsAnAbstention`, an expected failure.

**Cost.** None: nothing was changed.

<a id="lb3-attestation-age-identifies-calibration-case"></a>

### LB3: the age of an attestation identified a calibration case

Found by a model that tested the fixes of the ledger.

**Symptom.** The newest attestation of every calibration case preceded its expiry by exactly 60 s.

**Cause.** A case without a time expires at its newest attestation, which the validator then dated at the moment of the call.

**Fix.** That attestation gets a log-uniform age from 50 ms to an hour, within the policy's `max_age_ms`. The seed is the digest of the signed manifest, which agents do not see.

**Test.** `TestAttestationAgeDoesNotIdentifyACalibrationCase`.

**Cost.** None.

**What remains.** An agent that knows the usual ages of a deployment's live attestations can still guess. Cases with their own time keep their real ages.

<a id="n27-collect-records-outage"></a>

### N27: `judge collect` recorded an outage as abstentions

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** A lineage answered `INTERNAL` during the harmful cases. The profile that `apply` installed at `delta` 0.01 committed 10% of harmful proposals.

**Cause.** The validator turns a failed call into an abstention, and the collector took that as a vote.

**Fix.** The collector repeats such a call, and stops at its timeout. For files that already hold such rows, `--reuse` repeats those calls, and `--votes` refuses a file with one in a harmful case.

**Test.** `TestFailedCallCountsOnlyAgainstAValidCase` and `TestFailedCallsSupportNoProfile`.

**Cost.** A case on which an agent always fails stops the run, until the agent abstains on it or the case is removed. A profile that is already installed is not checked again.

<a id="n28-collect-attributes-votes"></a>

### N28: `judge collect` recorded votes under other validators

**Found** by a model that followed up other finds.

**How it showed.** After a key rotation during the run, 180 of one validator's 200 wrong endorsements were written under another validator and lineage.

**Cause.** The collector resolved self-reported names to endpoint indexes once, and the client reorders its endpoints at a new committee.

**Fix.** `client.CaseJudges` addresses a validator by name, and checks the TLS key of every answer against the latest committee.

**Test.** `TestCaseJudgesAttributeVotesByKey`.

**Cost.** None.

<a id="n42-large-receipt-cannot-be-labelled"></a>

### N42: a decision with a large receipt could not be labelled or resolved

Found by a model that followed up the leads of other tests.

**Symptom.** After 108 rotations of operator keys, or with 512 long citations in one entry, `label` and `escalations resolve` failed on the size limit. The gate then passed a harmful commit.

**Cause.** Such an action carried the whole receipt within 96 KiB. The proof of its configuration grows with every change of the operators, and holds the client's scope.

**Fix.** Validators computed the entry, so they need only the entry, its inclusion proof and the checkpoint. Operators still verify the whole receipt before they sign.
The leaf hash covers the whole entry, so no proof can omit its citations, and such an action may have 1.5 MiB. That holds the largest entry of 256 validators.
Above 252 KiB the ingress orders it in parts, one ballot at a time, and continues from what the ledger has. The ledger keeps one incomplete action per validator, for a minute, and assembles one per block.
A liar pays for parts from its quota of block space. `ApplyInVersion2` keeps the old limits for old blocks.

**Rejected.** A limit on the vote table would let liars displace honest votes. Without the entry, the ledger could check neither its outcome nor its age.

**Tests.** `TestDecisionIsLabelledAndResolvedAfterManyChangesOfTheOperators`, `TestCommitThatExceedsABallotIsLabelled`, `TestLargeLabelIsOrderedInPartsAcrossALeaderChange`, `TestActionPartsAreBoundedByVersionSizeAndTime`.

**Cost.** Blocks of version 3. Each liar can add 1.5 MiB to a snapshot. A `SubmitAction` body, which only operators may send, can have 3 MiB.

<a id="n78-recollected-votes"></a>

### N78: new votes with the same verdicts did not renew a profile

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** With deterministic judges, `apply --votes` moved the expiry by 0 s, and the domain stopped committing.

**Cause.** An equal digest of the verdicts was taken for a copy of the old file.

**Fix.** That rule applies only if a case has no `judged_at`.

**Test.** `TestNewVotesWithTheSameVerdictsRenewAProfile`.

**Cost.** None.

<a id="n105-votes-file-after-replacement"></a>

### N105: after a replacement, the votes file in force was refused

**Found** by a model that tested membership and governance.

**How it showed.** `--quarantine` with `--retained-votes` failed, because the file named a validator that had departed earlier.

**Cause.** Only the rows of those that depart in the same command were skipped.

**Fix.** The rows of all former members are skipped.

**Test.** `replacement_votes.txtar`.

**Cost.** None.

<a id="n118-agent-recognizes-calibration"></a>

### N118: an agent could recognize every calibration case

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** `expires_at_ms` had passed in every calibration request, and in no live one.

**Cause.** A case was sent with its own time.

**Fix.** The validator moves the expiry and the attestation times to the present for the agent, and checks the vote against the original. That invalidates the attestors' signatures, so every request, live or not, has zeros in their place.
Dates inside the evidence cannot be moved; whoever writes the cases must keep them plausible.

**Tests.** `TestCalibrationCaseHasTheTimesOfALiveProposal`, `TestSignaturesDoNotIdentifyACalibrationCase`.

**Cost.** An agent cannot verify attestations itself. Each call copies the manifest.

<a id="oa2-generated-cases-after-upgrade"></a>

### OA2: `judge collect --generate` failed on an upgraded log

Found by a model that tested the operator's tools. The obligation `policy_current` failed in every case.

**Cause.** The evidence named only the shipped policies.

**Fix.** It also names the installed ones.

**Test.** `TestGeneratedCasesNameTheInstalledPolicy`. **Cost.** None.

<a id="oa6-weight-change-refuses-votes"></a>

### OA6: a change of weight or lineage refused every collected votes file

**Found** by a model that tested the operator's tools.

**Symptom.** `validator "validator-02" has weight 1, but 2 in genesis`, also with `--quarantine`.

**Cause.** Each row was compared with the next committee.

**Fix.** Governance commands take weights from the committee, and do not compare a quarantined validator's rows. Its release compares them again.

**Test.** `TestVotesForAChangeMayHaveEarlierWeightsAndQuarantinedLineages`.

**Cost.** None.

<a id="oa7-retained-votes-accept-failed-calls"></a>

### OA7: `--retained-votes` installed profiles from failed judge calls

**Found** by a model that tested the operator's tools.

**Symptom.** A released lineage voted although its judges had answered no harmful case.

**Cause.** Only new votes were checked for failed calls.

**Fix.** A release checks them too. A quarantine does not, so that a profile of an earlier release cannot block it.

**Test.** `TestRetainedVotesReleaseNoValidatorWhoseCallsFailed`.

**Cost.** Such a release needs `judge collect --reuse` and `--votes`.

<a id="oc1-since-lets-approval-override-label"></a>

### OC1: `judge cases --since` exported a harmful case as valid

Found by a model that read the code, and reproduced on a cluster.

**Symptom.** An escalation was labelled harmful before `--since`, and approved after it. It was written to `valid/`.

**Cause.** The time limit also applied to the labels that override a resolution.

**Fix.** All retained labels are read. One before `--since` selects no case, but decides the truth of a selected one.

**Test.** `cmd/declog/testdata/governance/cases_since.txtar`.

**Cost.** With `--since`, the search for labels covers the whole retained log.

<a id="oe5-policy-upgrade-refuses-simulated-votes"></a>

### OE5: the policy upgrade of a `dev` directory refused its own `votes.csv`

Found by a model that tested the operator's tools. After `member simulate` had grown 4 validators to 5, the documented command ended with "no feasible threshold".

**Cause.** The manual omitted a flag. The calibration of simulated judges lowers the outage reserve of a committee that cannot meet the measured one, whereas `--votes` measures it again.
The refusal is correct, because only operators may lower the reserve for new votes.

**Fix.** The manual names `--outage-reserve 0`.

**Test.** None, because no code changed. On a cluster that d22e779 had created, the command exits with 1 without the flag and with 0 with it.

**Cost.** None.

<a id="t3-collect-hides-case-errors"></a>

### T3: `judge collect` hid errors that are final for live proposals

**Found** by a model that tried to break the fixes.

**How it showed.** Agents that failed 15% of their calls gave a profile with `epsilon` 0.01, and 49 of 200 valid proposals escalated. No release had this.

**Cause.** The [collector](#n27-collect-records-outage) repeated every failed call and kept only the answer.

**Fix.** It still waits for an answer, but records the failure if the case is valid.

**Test.** `TestFailedCallCountsOnlyAgainstAValidCase`.

**Cost.** A short outage counts against the valid cases that were in progress.

<a id="t7-calibration-expiry"></a>

### T7: calibration requests always expired in 60 s

**Found** by a model that tried to break the fixes.

**How it showed.** With another `max_proposal_lifetime_ms`, an agent could still [recognize them](#n118-agent-recognizes-calibration).

**Cause.** The lifetime was a constant.

**Fix.** It is half of the parameter, as in the clients.

**Test.** `TestCalibrationCaseHasTheTimesOfALiveProposal`.

**Cost.** None.

<a id="u4-lists-omit-harmful-labels"></a>

### Lists omit a harmful label that is on another page

- Found by a model that tested the page: an old commit that was labelled harmful appeared as a plain commit.
- Cause: `newPage` knew only the labels among its own rows.
- Fix: older pages, search results and escalations search for later labels, once for each range, and the follower adds new ones. If that search fails, the page says so.
- Test: `TestViewsShowLaterWithdrawalsAndLabels`, in Chromium.
- Cost: one search for each page, of at most 5 s.

## Drift tests and canaries

<a id="lb7-withheld-vote-delays-suspension-of-small-profile"></a>

### LB7: one withheld vote delayed the suspension of a profile of few cases

Found by a model that tested the fixes of the ledger.

**Symptom.** Under a new profile of 20 harmful cases, harmful changes committed for 40 s although the pending canaries already refuted it.

**Cause.** Such a profile has only the fallback tail, which was added when its first harmful case was decided. Until then, the examination of pending canaries tested nothing.

**Fix.** That examination adds the tail too.

**Test.** `TestWithheldVotesDelayNoSuspensionOfAProfileOfFewCases`.

**Cost.** Blocks of version 3.

<a id="lc4-quarantined-validators-refute-rejections"></a>

### LC4: quarantined validators could refute a rejection

Suspected by a model that tested the fixes of the ledger, and reproduced in a ledger test.

**Symptom.** A proposal committed over unconfirmed dissent, although one of the `f+1` refutations came from a quarantined validator.

**Cause.** A quarantine or an exclusion removed votes and confirmations, but not refutations.

**Fix.** Only the refutations of the other validators count.

**Test.** `TestQuarantineRemovesRefutations`.

**Cost.** None.

<a id="n45-canaries-undecided-while-commits-continue"></a>

### N45: no canary was decided while commits continued

Found by a model that tested the ledger.

**Symptom.** With 4 of 21 validators and one more agent down, harmful proposals committed, and none of 30 canaries was decided.

**Cause.** A canary's wait ran by the vote clock. That stops while fewer than `q + F` are responsive, but commits need only `q`.

**Fix.** The wait also elapses whenever the domain can commit, and then leaves out the unusable validators. It still stops during a partition and while the domain waits for a lineage, which therefore judges the canaries on its return.

**Tests.** `TestCanaryIsDecidedWhileTheVoteClockIsStopped`, `TestCanaryWaitsForAnUnusableLineageOnlyIfItsDomainDoes`.

**Cost.** Blocks of version 3.

<a id="n46-canary-endorser-not-excluded"></a>

### N46: a validator that endorsed every canary was not excluded

Found by a model that tested the ledger.

**Symptom.** One member of a lineage had endorsed half of the harmful calibration cases. Another then endorsed 200 canaries in a row, and kept its vote.

**Cause.** A profile has no rate per validator, so the test bounds it by the probability `p` that any member errs. A rejection always halved the score, which left an endorsement no points once `p` neared 1.

**Fix.** An endorsement gives at least 7/8 of a bit, so 35 in a row exclude. Where `p` does not allow that, a rejection subtracts more, up to 21/8 bits, so that the score remains a supermartingale. A floor alone would lose that bound.
`p` is limited to 1/2, because the manual promises to exclude a validator that endorses well over half, and one liar can raise `p` to 1.

**Tests.** `TestEndorserIsExcludedAlthoughItsLineageErredOftenInCalibration`. `TestScoreIsASupermartingaleUpToTheCalibratedRateOrOneHalf` checks both properties for every error count.

**Cost.** Blocks of version 3. The bound of 2^-30 on a false exclusion no longer covers a validator that endorses more than half of the harmful cases, even if calibration measured that.
From three quarters on it is excluded, and a lineage of such validators then misses its minimum.

<a id="n47-canary-outcome-without-confirmations"></a>

### N47: canaries reported the wrong hypothetical outcome

Found by a model that tested the ledger.

**Symptom.** With judges that cite different locations, real proposals committed, but `canary` reported that the same votes would have escalated.

**Cause.** The ledger never requested confirmations for a canary, so none of those votes was valid.

**Fix.** A canary waits for confirmations as in [N26](ledger.md#n26-commit-despite-unconfirmed-dissent). Canaries keep their order, so those behind it request theirs at the same time.

**Test.** `TestCanariesRequestTheirConfirmationsTogether`.

**Cost.** Blocks of version 3. Validators check the citations of canaries too.

<a id="n48-n102-recount"></a>

### N48, N102: `recount` excluded the wrong validators, or aborted

Found by models that tested the archive and membership. After a membership change, `recount` passed commits that depended on the named validator, and refused the name of a removed one (N48). It aborted at a redacted commit (N102).

**Cause.** Names were resolved once, to indexes of the current committee. Any error in reading a manifest was fatal.

**Fix.** Names of every epoch are accepted, and resolved in each entry's own configuration. Without a manifest no endorsement is known to count, so the entry is `undetermined` unless it fails for another reason.

**Tests.** `TestRecountResolvesNamesInTheCommitteeOfTheEntry` and `TestRecountOfRedactedEvidenceIsUndetermined`.

**Cost.** One pass over the committee per entry.

<a id="n117-sound-lineage-reported-as-deviating"></a>

### N117: a lineage that erred as calibrated was reported as deviating

Found by a model that tested the ledger.

**Symptom.** A lineage endorsed 5% of the harmful proposals, as in calibration, and rejected the others slowly. `status` reported it.

**Cause.** A refusal ends the vote. The test skipped a lineage that had not voted by then, so it saw this one's errors and none of its rejections.

**Fix.** In a refusal, an absent lineage counts as within its limit. Frequent refusals would then erase what canaries show about a slow lineage, so canaries and labels also feed a second score. Either one reports.

**Tests.** `TestLineageWhoseRejectionsComeAfterTheRefusalDoesNotDeviate`, `TestRefusalsWithoutALineageDoNotHideItsErrorsOnHarmfulCases`.

**Cost.** Blocks of version 3. A flipped lineage that misses two thirds of the refusals is reported only through canaries or labels.

<a id="oa1-status-ignores-exclusions"></a>

### OA1: `status` counted excluded validators as usable

Found by a model that tested the operator's tools. A domain was `active` while every valid proposal escalated.

**Cause.** The assessment ignored `excluded_validators`.

**Fix.** It subtracts those of each domain, for the metrics too.

**Test.** `TestExcludedValidatorsCountOnlyInOtherDomains`. **Cost.** None.

<a id="oc2-generated-canaries-name-genesis-policies"></a>

### OC2: `canary --generate` named the policies of genesis

Found by a model that read the code, and reproduced on a cluster.

**Symptom.** After operators replaced a policy, the `policy-hash` item of a generated canary lacked its digest. Such a canary fails `policy_current`, so it tests no judge.

**Cause.** The command used the configuration of genesis, also for the `max_bundle_bytes` of case files. So did `bench --config`.

**Fix.** Both fetch the configuration in force. If that takes over 10 s or `--timeout`, `bench` prints a note and uses the one that it has.

**Failed.** Requiring that read. `bench` then sent nothing to an unavailable cluster, which `TestStatusReportsFailedSubmissionsUntilACommit` showed.

**Tests.** `canary_policies.txtar` and `bench_policies.txtar` in `cmd/declog/testdata/governance`.

**Cost.** One more read at the start.

<a id="p6-withheld-vote-delays-suspension"></a>

### P6: one withheld vote delayed a suspension by 45 s

A known issue of the release.

**Symptom.** Harmful changes committed for 43 to 89 s before the drift test suspended their domain.

**Cause.** A canary waits half the judge timeout for its last `f` votes, and the drift test saw only decided canaries.

**Fix.** Twice a second, the ledger runs a copy of the test over the pending canaries that lack at most `f` votes. If they refute the profile, it decides them at once.
A further vote can only add evidence and the order stays, so the probability of a false suspension is unchanged.
At the same interval, the ledger continues each validator's exclusion score over the pending canaries, up to the first that this validator has not answered. That is a score which it would reach anyway, so no vote is lost and no false exclusion added.

**Rejected.** Waiting only for a lineage's usual time would drop the votes of slow validators, which could then never be excluded. Three fast liars in a lineage of eight also set that time, and could hide the drift of the other five.

**Tests.** `TestWithheldVotesDelayNoSuspension`, `TestWithheldVotesDelayNoExclusion`. `TestLateEndorsementsOfCanariesStillExclude` guards against the rejected fix.

**What remains.** A withheld vote still delays the entries of other canaries by half the judge timeout, because a liar cannot be told from a slow judge. They authorize nothing.
An entry is immutable, so an earlier one would lose the late endorsements that exclude a slow validator. `TestWithheldVotesDelayNoEntryOfACanary` is expected to fail.
A lying validator recognizes a canary by its client, whose signature it must check. That lets it avoid only its own exclusion.

**Cost.** Blocks of version 3.

<a id="small-profile-has-no-drift-test"></a>

### D1: a profile of few cases had no drift test of the committee

Found by a model that read the drift test: with 40 harmful calibration cases, 200 canaries that all judges endorsed gave 0 bits.

**Cause.** A tail of the committee needed a bound of at most 1/4, so at least 48 cases. A lineage has no tail if `f` covers all its members.

**Fix.** From version 3 on, the first harmful case adds the committee's highest tail whose bound is below 1, if the test has none of the committee. The usual bound `(2c + 12)/n` is at least 1 for 12 cases, so up to 64 cases this tail has the exact Clopper-Pearson bound at the same risk of 1 in 10,000, computed in integers. The false-alarm probability is unchanged.
A snapshot has the tail's statistics only after that case, so blocks of version 2 compute what they did.

**Limit.** The fewer cases, the weaker the claim that canaries can refute: a profile of one case bounds the error rate only by 0.9999.

**Tests.** `TestProfileOfFewCasesIsRefutedFromVersion3`, `TestProfileOfTwelveHarmfulCasesIsRefuted`, `TestFallbackBoundIsTheSmallestWithinItsRisk`.

**Cost.** Four more integers in the snapshot of such a domain.
