# Bugs in the ledger

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## Dates stood in for log positions

<a id="ai1-retention-deletes-held-entries-with-future-dates"></a>

### AI1: retention could delete held entries with future dates

Suspected by a model that read the ledger, and reproduced in a unit test.

**Cause.** A legal hold became a time bound from the dates of entries, which was compared with the dates of seals. A seal after a correction of ledger time precedes the dates of its entries.

**Fix.** In version 3, the bound is at most the sealing time of each held segment and of its predecessor.

**Test.** `TestLegalHoldKeepsEntriesWithFutureDates`.

**Cost.** None without a correction.

<a id="h2-wrong-clock-at-first-start"></a>

### H2: clocks that were ahead at the first block were never corrected

Found by a model that tested the history.

**Symptom.** The validators started 2 hours ahead. After their clocks were fixed, nothing committed until real time had caught up.

**Cause.** No correction went below the log's first ledger time.

**Fix.** The limit is also counted from a day before the creation of genesis. That applies for 90 days of the steady clock, after which the ledger may have forgotten a resolution that an earlier time would let repeat.

**Tests.** `TestClocksThatAreAheadAtTheFirstBlockAreCorrected`, `TestCorrectionNeedsAQuorumAndStopsADayBeforeGenesis`.

**Cost.** Blocks of version 3. In those 90 days, a quorum of clocks that are behind can move ledger time further back. A genesis that is itself dated more than a day ahead must be replaced.

<a id="h3-correction-revokes-current-expiries"></a>

### H3: the log refused everything when real time reached a corrected period

Found by a model that tested the history.

**Symptom.** All clocks were 90 s ahead for a minute. 24 s after they were fixed, commits stopped for 59 s.

**Cause.** The signatures of that period become valid again, and the ledger has forgotten their keys. It revoked their range of expiries, which new signatures share.

**Fix.** The ledger admits those expiries. A replayed proposal is then a [late retry](#n30-late-retry-decided-twice), which checkers find in their log or the archive.
A replayed claim gets a second entry, but cannot grant an authorization twice.
Removing the revocation alone would be unsafe: while a neighbouring attempt is pending, old positions still resolve, and a leader could replay the old checks and votes. So an attempt with such a position stays refused.

**Tests.** `TestOnlyNewProposalsCommitWhenRealTimeReachesACorrectedPeriod`, in which a lying ingress also replays an attempt, and `TestRevokedExpiryIsRefusedOnlyIfOldStatementsWouldApply`.

**Cost.** Blocks of version 3. In such a period, a second decision is prevented by the checkers, and so for `f` liars, as for any late retry.

<a id="h8-clock-jump-after-claim"></a>

### H8: a short clock jump after a claim blocked all proposals

Found by a model that tested the history.

**Symptom.** The clocks jumped an hour ahead for a few seconds after a claim. Nothing committed for 55 s after the correction.

**Cause.** The duplicate window dated a claim by ledger time alone. The jump made it forget the claim, so the correction revoked the current expiries.

**Fix.** Claims also stay for their window by the steady clock, as proposals do. [H3](#h3-correction-revokes-current-expiries) removes the refusal itself.

**Test.** `TestJumpForgetsNoClaim`.

**Cost.** Blocks of version 3.

<a id="ha1-pending-proposal-commits-twice-after-a-correction"></a>

### HA1: a proposal that was pending at a correction of ledger time committed twice

Found by a model that recorded and checked client histories.

**Symptom.** A proposal was attested while all clocks were ahead, and decided after their correction. When real time reached its attestations, a retry committed again, and two claimants passed the gate.

**Cause.** Its attestations then looked recent, so nobody searched the archive. Validators took the extent of the error from the last entry before the correction, and the fast period had none.

**Fix.** At a correction, the ledger records a fingerprint of each undecided key, for good. The ingress and the checkers always search for such a key, without a bound on the date.
Corrections before version 3 recorded no keys, but the ledger has kept the signature expiries that it admitted. The first block of version 3 takes the extent of the error from those, or from the time up to which it has pruned them, and every proposal attested up to that date is searched for.

**Attempts in transit.** An attempt that is checked before a correction and admitted after it has no record: the keys of the next two minutes would take 2 MB for good at peak load.
Ingress and checkers instead require [an expiry](reads.md#hc1-hc2-unenforced-search-bounds) that the ledger admits only within the search's range.

**Not covered.** That rule counts at most half of the idempotency window as the signature lifetime; the defaults are 30 and 2 minutes. Without the limit, a log with a lifetime of an hour refuses
every fresh attestation whose signature lasts under 30 minutes, and `TestShortExpiryAndSmallClockSkewAreAccepted` fails. `TestAttemptWithALongLifetimeIsAdmittedWithinTheSearchRange` is an expected failure.

**Test.** `TestRetryFindsADecisionThatWasPendingDuringAPeriodWithoutEntries`, and for version 2 `TestKeyThatIsPendingAtACorrectionIsRecorded` and `TestVersion2CorrectionCoversPrunedExpiryRanges`.

**Cost.** Blocks of version 3. Eight bytes in every snapshot for each such key. After a correction before version 3, [every proposal is searched for](#ha2-correction-makes-every-proposal-search) until the last admitted expiry before any jump or correction has passed.

<a id="ha2-correction-makes-every-proposal-search"></a>

### HA2: after a correction of ledger time, every proposal searched the archive (partly fixed)

Found by a model that recorded and checked client histories. The [fix of late retries](#n30-late-retry-decided-twice) caused it.

**Symptom.** After clocks had been a day ahead for 3 s, throughput fell as the log grew, and nothing committed while the object stores were down.

**Cause.** Any attestation up to the future date could belong to a decision from the fast period.

**Fix.** At a correction, the ledger records a fingerprint of each key in its duplicate window, until the future dates are an idempotency window old. If it has forgotten no key of the fast period, only those keys need a search.

**What remains.** If decisions were made with wrong clocks for longer than `max_proposal_lifetime_ms`, or the correction precedes version 3, every proposal is searched for until the future dates have passed.
The keys of an unbounded period do not fit in a snapshot, and without the search a retry would commit twice.

**Tests.** `TestNewProposalNeedsNoArchiveAfterAShortClockError`. `TestNewProposalNeedsNoArchiveAfterALongClockError` is expected to fail.

**Cost.** Blocks of version 3. Eight bytes per recorded key in each snapshot, about 2 MB after a correction at peak load.

<a id="ha5-correction-disables-undecided-time"></a>

### HA5: one brief clock error lowered throughput for good

Found by a model that recorded and checked client histories. The [fix of late retries](#n30-late-retry-decided-twice) caused it.

**Symptom.** Long after clocks had been 15 s ahead for 3 s, over half of the proposals with older attestations got no decision within 10 s.

**Cause.** After any correction of ledger time, validators ignored `undecided_at_ms` and searched the archive, because the client's search can miss a proposal that was pending at the correction.

**Fix.** The ledger [records those proposals](#ha1-pending-proposal-commits-twice-after-a-correction), and the statement counts for all others.
After a correction before version 3, it counts if the newest attestation is later than the entries before that correction. That case has no test.

**Test.** `TestRecentUndecidedTimeAvoidsTheSearchAfterACorrection`.

**Cost.** None.

<a id="k5x-new-proposal-waits-for-object-stores"></a>

### K5x: a new proposal with old attestations waits for the object stores (partly fixed)

Found by a model that tested the fix of P3. With all stores unreadable, a proposal file with `created_at` and no recent attestation got no decision, and had no way to shorten the search.
`WriteProposalFile` also dropped `IsUniqueToCreatedAt`.

**Fix.** Proposal files have the field `is_unique_to_created_at`.

**What remains.** A file without it still waits. Without the archive, it cannot be told from a retry with a new `created_at`, and a second decision is worse than the wait.
No fix exists within the hot window: a local filter that answers for 189 billion entries takes about 230 GB at 1% false positives, and those proposals would still wait.

**Test.** `TestOnlyARequestThatValidatorsMayHaveForgottenIsSearched`. **Cost.** Earlier releases refuse a file with the field.

<a id="l2-postdated-commit-passes-online-gate"></a>

### L2: a postdated commit passed the online gate after its window

**Found** by a model that tested the fix of P9.

**Symptom.** A commit from a period in which the clocks were ahead was claimed seven execution windows after its decision.

**Cause.** A correction stored one expiry for all earlier entries: that of the last commit, or of an earlier epoch's longer window.

**Fix.** From version 3, the ledger records each authorization's expiry in monotonic time when it is appended, in index ranges. A correction makes these expiries apply.
Storing the jump's size would not do: the ledger keeps no dates of entries.

**Tests.** `TestEachPostdatedCommitExpiresOneWindowAfterItsDecision`, `TestPostdatedCommitDoesNotGetTheWindowOfAnEarlierEpoch`, `TestCutoffCountIsBounded`.

**Cost.** About 256 ranges (4 KB) in a snapshot. An entry before a correction can expire 1/256 of its window early. Entries of version 2 share the latest expiry of their pages.

<a id="lb5-second-clock-error-makes-every-proposal-search"></a>

### LB5: after a second short clock error, every proposal searched the archive

Found by a model that tested the fixes of the ledger.

**Symptom.** With the object stores down, nothing committed after the second of two clock errors of 3 s.

**Cause.** When the first error's keys left the duplicate window, the ledger counted them as forgotten with a wrong date, although it listed them. That record never ended.

**Fix.** Keys for which validators search anyway do not count, a correction that accounts for the record resets it, and a jump of ledger time no longer prunes the list.

**Test.** `TestShortClockErrorAfterAnEarlierOneMisdatesOnlyItsKeys`.

**Cost.** The list stays in snapshots for longer, by the cluster's total downtime.

<a id="lc1-correction-postpones-membership-change"></a>

### LC1: a correction postponed a membership change during an outage

Suspected by a model that checked client histories.

**Symptom.** A change that was ordered while the clocks were ahead waited until that date, if a proposal waited for a lineage.

**Cause.** The postponement ends one decision deadline after the change's date.

**Fix.** It also ends when ledger time is before that date.

**Test.** `TestCorrectionDoesNotPostponeAMembershipChangeInAnOutage`.

**Cost.** Blocks of version 3.

<a id="lc2-search-misses-deleted-future-dated-entries"></a>

### LC2: a search did not report deleted entries with future dates

Suspected by a model that checked client histories.

**Symptom.** By the code, a search from a time after the oldest retained entry counted as complete, although retention could have deleted later dates. No run showed it.

**Cause.** It assumed that dates never decrease.

**Fix.** If the deleted range has a correction, a search that begins before the highest corrected date is incomplete.

**Test.** `TestEntriesBeforeACorrectionMayHaveLaterDates` covers the condition, but not the request.

**Cost.** None.

**What remains.** Corrections before version 3 recorded no date. The first block of version 3 derives one from the admitted expiries, which misses a fast period without an admission or a claim.
`TestVersion2CorrectionBoundsTheDatesOfAPeriodWithoutAdmissions` is an expected failure. The deleted entries were the only record of that date, and are older than the retention period in real time.
Without it, the only safe answer is that every search from before the correction's index is incomplete, for good, which is worse. Storing the date before the deletion was not tried.

<a id="n30-late-retry-decided-twice"></a>

### N29, N30, P3, H4, H5, N54: late retries that missed their first decision

Found by models that tested the clients and the history. P3 was known before. Each showed once the first entry had left the hot window, and all but N54 as a second decision.

| Bug | Cause | Fix |
|---|---|---|
| N29 | A gateway without the reader role searched only its own entries, and then signed `undecided_at_ms` | The query names the proposer. After `permission_denied` the client signs nothing, so the validators search |
| N30 | An attestation that was dated ahead was ignored at first, and later bounded the search | Ingress and checkers refuse one that is over half a window ahead of ledger time. That is the margin of the search. Validators no longer use the time of genesis |
| P3 | The clients signed any `created_at` as `undecided_at_ms` | They sign only the end of their own search, or a time that is part of the proposal's identity |
| H4 | Keys are evicted by the steady clock, so an entry from before a correction can be evicted although its date is recent | Validators search while such an entry may be dated within the range |
| H5 | A proposal that was pending during a correction is dated before its attestations | The search ignores dates for ten decision deadlines after each correction |
| N54 | A redaction or an attestor's new key refused the retry before the search | The refusal is the answer only if the search finds nothing |

**Failed attempt for P3.** Validators that ignore `undecided_at_ms` search the archive for each proposal with old evidence, in the ingress and every checker.
`TestHotWindowBoundsTheDisk`, `TestRetention` and two of four archive seeds then failed with over 5,000 outstanding jobs on a validator.
A second attempt let only the ingress ignore it. The false retry then got its first decision from an honest ingress, but `TestHotWindowBoundsTheDisk` failed in the same way.

**No fix within a bounded disk.** A false statement and a true one differ only in whether the key is in the archive. A validator must therefore either read the archive for each such proposal, as in both attempts,
or keep a filter that [grows with the log](#k5x-new-proposal-waits-for-object-stores). The client gains nothing by lying, since a new idempotency key gives it a second decision too.
So a program on the plain API that signs a false time can still get a second decision. `TestRetryThatSignsAFalseUndecidedTimeGetsTheFirstDecision` is expected to fail.

**Not covered.** A postdated proposal that an earlier release decided.

**Tests.** `internal/server/api/lateretry_test.go`, `TestRetryAfterTheIdempotencyWindowReturnsTheFirstDecision`, `internal/lab/sim/lateretry_test.go`.

**Cost.** A request with `created_at` and no recent attestation is searched for, so it takes longer as the archive grows, and waits while that is unreadable.
The fixes of H4 and H5 now apply only to corrections before version 3; see [HA1](#ha1-pending-proposal-commits-twice-after-a-correction) and [HA2](#ha2-correction-makes-every-proposal-search).

<a id="n53-repeated-action-after-window"></a>

### N53: a repeated action that had left the hot window

Found by a model that tested the history. A repeated configuration change was called superseded although it had applied, and a repeated resolution got `unavailable` for ever.
The ingress looked only in the store's index.

**Fix.** Before it refuses an action, or reports that the ledger rejected it, the API searches the archive: for the entry that resolves or labels the same index, or else for the action ID.

**Test.** `TestRepeatedActionGetsItsEntryFromTheArchive`.

**Cost.** A refusal waits for that search. If it fails or exceeds 10 s, the answer is `unavailable` with the text of the refusal. Accepted actions do not wait.

<a id="p9-future-dates-after-a-correction"></a>

### P9: dates and waivers after a correction of ledger time

A known issue of the release.

**Symptom.** A commit from a period in which the clocks were ahead passed the gate at its date, however long after its decision. A waiver that the jump had expired stayed expired.
The tests for this fix also showed that a waiver signed during the jump lasted until its future date.

**Cause.** All three went by dates alone. The ledger keeps a page of authorizations for as long as it gets new commits, and left the exact expiry to the gate.

**Fix.** A correction stores when the execution windows of all earlier entries end by the steady clock, and later claims on them are denied. A waiver also ends by the steady clock, and until then a correction restores it.

**Tests.** `TestCommitFromDuringAJumpCannotBeClaimedAtItsDate`, `TestWaiverThatAJumpExpiredIsInForceAfterTheCorrection`, `TestWaiverFromDuringAJumpKeepsItsDuration`.

**No fix for the offline gate.** Take one run in which all clocks jump a day ahead, and one in which the cluster is down for a day. The validators see the same, and sign the same receipt. In the second run the gate must pass at that date,
and it has only the receipt and its clock, so it passes in the first too. `TestOfflineGateRefusesACommitFromDuringAJumpAtItsDate` is expected to fail.
Both gates also refuse such a commit before its date. The entry is immutable, and the gate promises to fail if its clock is over a minute behind an entry.

**Cost.** Blocks of version 3. Corrections in earlier blocks end no execution window.

## Draws, dissents and authorizations that were miscounted

<a id="ca6-approved-grant-survives-suspension"></a>

### CA6: an approved grant survived the suspension of `access`

Found by a model that tested the clients and connectors. Revision 3 of the policy exposed it.

**Symptom.** An approved grant of `sts:AssumeRole` passed the gate after the suspension.

**Cause.** The policy escalates such a grant by not matching it, and an approval without a domain was withdrawn by no suspension and no attestor's revocation.

**Fix.** Such an approval belongs to every domain whose policy covers its action and resource, and depends on their attestors.

The entry names no domain, so `search --domain` omitted it too. With `includes_unmatched`, validators return the decisions without a domain, and the client selects among them by the policies in their receipts.

**What remains.** Approvals in blocks before version 3 keep the old rule until they expire, because the ledger has not kept their changes.
Its state is the same after the approval of a grant and of an unrelated change, so any rule that withdraws the one also withdraws the other. The gap ends one execution window after the upgrade.

**Failed attempt.** When a suspension withdrew every approval without a domain, that of `firewall` also denied the claim on an approved `terraform.unmapped` change, for good. Most approvals without a domain are of that kind.

**Tests.** `TestSuspensionWithdrawsAnApprovalWhoseContentMatchesNoDomain`, `TestSearchByDomainFindsAChangeThatItsMatchExcludes`.

**Cost.** Blocks of version 3.

<a id="cf1-second-failure-is-not-recorded"></a>

### CF1: a second `record --failed` was dropped

**Found** as a lead by a model that tested the connectors and clients, and reproduced on a cluster.

**Symptom.** It exited with 0 and printed the first failure, even after `--applied`.

**Cause.** The client took any earlier result of the same kind for its own retry.

**Fix.** Only a failure with the same note is a retry. After `applied`, a failure is an error.

**Test.** `TestEachFailureWithANewNoteIsRecordedUntilTheClaimIsApplied`.

**Cost.** A failure searches the log since the grant, instead of one key.

<a id="h9-shorter-cooldown-ends-counts"></a>

### H9: a shorter cooldown ended earlier counts

A model that read the ledger suspected it, and one that tested the history confirmed it.

**Symptom.** After operators lowered `cooldown_ms`, a change at its attempt limit was judged again before its cooldown had passed.

**Cause.** As in [N55](#n55-shorter-execution-window), the ledger pruned by the value in force.

**Fix.** The same stored expiry, for the buckets of the cooldown and their summaries. Later dissents go to a new bucket, and get the shorter cooldown.

**Test.** `TestDissentKeepsTheCooldownOfItsEpoch`.

**Cost.** Blocks of version 3. Lowering the parameter no longer releases a change that is at its limit.

<a id="hb2-undecodable-rationale-discards-rejection"></a>

### HB2: an undecodable rationale discarded a rejection

Found by a model that tested real agents. One lineage rejected with a rationale that ended inside a UTF-8 character, or had 1.1 MB. Its validators asked again until it endorsed, and the change committed.

**Cause.** Protobuf refuses such a string, and the client refused responses above 1 MiB. Every error that the agent had not sent counted as a failed connection, which is retried.

**Fix.** The client and the Go server replace invalid bytes in a rationale and cut it at 1 MiB, and a response may have 4 MiB, so the vote counts.
A response that is still too large, malformed or repeated is an error on the case: the validator abstains, and does not ask again.

**Tests.** `TestUnusableRationaleKeepsTheRejection` and `TestRefusedResponseIsNotRetried`.

**Cost.** A validator's own agent can make it hold 4 MiB instead of 1 MiB for each call.

<a id="judge-timeouts-evade-the-attempt-limit"></a>

### Timeouts of a lineage's judges evaded the attempt limit

Suspected by a model that reviewed the fixes, and reproduced in the ledger's tests.

**Symptom.** Seven lineages endorsed a change, and the judges of the eighth timed out. The proposal escalated, but its change could be judged again any number of times.

**Cause.** Errors of judges started the cooldown, and timeouts did not. A model can hang on the case that it would reject.

**Fix.** Timeouts count like errors if more than `f` validators have endorsed. Without that condition, a cluster whose judges are all slow would use up the attempts of valid changes.
Errors and timeouts now also count if an epoch or a new configuration drops the proposal.

**Test.** `TestErrorsOfJudgesStartTheCooldown`.

**Cost.** Blocks of version 3. A valid change that escalates three times for a hanging lineage waits for the cooldown, or needs operators.

<a id="l1-unmatched-domain-blocks-approval"></a>

### L1: a rule for other resources blocked an approval

**Found** by a model that tried to break the fixes.

**How it showed.** A policy for `production/` made a change of `staging/` impossible to approve. No release had this.

**Cause.** The [check of approvals](terraform.md#g11-refused-plan-becomes-approvable) applied every policy with the action.

**Fix.** It skips a policy whose `match` is false whatever the content.

**Test.** `TestApprovalIsSubjectToExactlyTheRulesForItsResource`.

**Cost.** None.

<a id="lb6-restored-draw-is-counted-twice"></a>

### LB6: after a crash and a state transfer, a draw counted twice

Found by a model that tested the [fix of P4](#p4-restart-forgets-a-draw).

**Symptom.** A lineage that was killed between its judge calls and the finalization of their block later abstained on the change's third attempt, which escalated.

**Cause.** A validator ended an uncounted draw only when it executed the admission or the decision. A snapshot skips both.

**Fix.** After a restore of the ledger, it looks its uncounted draws up in the store every second, and ends those that have an entry.

**Test.** `TestDrawThatWasDecidedDuringAStateTransferDoesNotCountTwice`.

**Cost.** A safety record has the whole ID of each such proposal, 16 bytes more.

**What remains.** The draw still counts twice until history repair has fetched the entry, or if the proposal expired without one. The cooldown counts by change and names no proposal, so the snapshot is the same whether this proposal expired, or was orphaned while another of its change did. Dropping the draw would permit an extra one in the second case. `TestDrawThatExpiredDuringAStateTransferDoesNotCountTwice` is expected to fail.

<a id="n26-commit-despite-unconfirmed-dissent"></a>

### N26: a commit despite a lineage's recorded dissent

Found by a model that tested the ledger.

**Symptom.** Three of five members of a lineage rejected a proposal, above its budget of one, and each cited another line. All 20 such proposals committed with those rejections in their entries.

**Cause.** A vote counts once more than `f` validators have made or confirmed its citation. The ledger decided as soon as the valid votes allowed it, before it had asked anybody to confirm the others.

**Fix.** Before any decision by votes, `awaitConfirmations` evaluates the rule with all ordered rejections, and with all ordered endorsements. If the result differs, it requests confirmations at once and every 100 ms, and waits.
A commit waits, without a timeout, until each rejection that would prevent it is confirmed or **refuted**: more than `f` validators state that its citation fails the check.
Honest validators check their own citations and agree on every check, so only a liar can be refuted, and the honest endorsers of the commit suffice for either answer. An invented rejection thus costs one exchange of ballots, and is no veto.
Any other result waits once, for at most `responsive_window_ms`. The commit rule and the verifiers are unchanged.

A refutation is encoded as a confirmation that matches no citation. A new field would change which ballots of earlier blocks decode.

**What failed.** The first fix ended every wait after `responsive_window_ms`, so slower confirmations were still ignored. Waiting whenever the reason could change delayed an escalation whose rejections had already been unconfirmed for the whole judge timeout.

**Tests.** `TestCommitWaitsForSlowConfirmationsOfOrderedDissent`, `TestValidatorsRefuteInventedRejections`. The latter and `TestRefutedRejectionsDelayNoCommit` replace a test that required the commit after 3 s without any answer, which was the bug.

**Cost.** Blocks of version 3. A decision that unconfirmed votes could change takes one more exchange of ballots. While at most `f` validators can read the bundle, such a commit waits past its deadline.

<a id="n44-agent-reason-evades-attempt-limit"></a>

### N44: an agent's abstention reason switched off the attempt limit

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** A lineage abstained with `EVIDENCE_MISSING`. No proposal counted as an attempt, and the seventh draw committed.

**Cause.** The ledger takes that reason, and two others, as the validator's own provisional abstention.

**Fix.** An agent's live abstention with a reason that is reserved for validators becomes `UNCERTAIN`, and keeps its `missing_obligation`.

**Test.** `TestAgentsAbstentionIsFinalWhateverItsReason`.

**Cost.** The entry does not show the agent's own reason.

<a id="n55-shorter-execution-window"></a>

### N55: a shorter execution window expired earlier commits

Found by a model that tested the clients.

**Symptom.** 13 s after `execution_window_ms` fell from an hour to 10 s, the gate refused commits with 59 minutes left.

**Cause.** The ledger pruned its pages of authorizations by the window in force.

**Fix.** The last block of an epoch stores each page's expiry under that epoch's window, and the page stays at least that long. Authorizations that version 2 has already pruned stay expired, because their claims are forgotten.

**Test.** `TestCommitKeepsTheExecutionWindowOfItsEpoch`.

**Cost.** Blocks of version 3, and one field in the snapshot.

<a id="p4-restart-forgets-a-draw"></a>

### P4: a restart forgot an orphaned draw

Known from the review of orphaned attempts.

**Symptom.** A leader orphans a judged attempt, and its client gives the key to another change, so that the ledger cannot count the draw.
After a restart, the validators judged the change `max_attempts_per_change` more times.

**Cause.** The validator kept its charge only in memory.

**Fix.** Each safety record lists the uncounted draws with what remains of the cooldown. The judge sees a proposed attempt
only after such a record is synced. A restored draw ends when the ledger counts its proposal, or with the cooldown.

**Still open.** Only the validators that judged the orphan know of a draw that the ledger cannot count, so the others can judge the change's last attempt.
The verdict is not stored, so a retry of the same proposal after a restart calls the judge again. Both need a lying leader.

**Failed attempt.** Calling the judge only for finalized attempts leaves no orphan to count, but adds two rounds to every decision. Judging early and withholding the verdict adds the same rounds.
Five simulator tests without orphans then miss their limits. Only the last two are marginal:

| Measure | Result | Limit |
|---|---|---|
| Median decision in three regions, without faults | 481 ms | 340 ms |
| 99th percentile with late evidence | 3.1 s | 2 s |
| Slowest commit beside validators that never endorse | 181 ms | 147 ms |
| First decision after an idle period | 105 ms | 100 ms |
| Slowest decision if five leaders cannot send | 1.03 s | 1 s |

**No fix without a further round.** A leader can show its block to a panel of at most `t` validators, read their verdicts, and drop the block. If the panel's messages are then delayed, the others cannot tell
that from a run without the orphan, in which they must judge every permitted attempt. Nothing that the panel stores or reports changes this. So a verdict would have to wait until more than `t` validators know of the attempt.

**Rejected.** The ledger could count a report whose key is taken or whose signature has expired. But it keeps no IDs of decided proposals, so one liar could report committed ones, and use up the attempts of any repeated change.
Requiring `f+1` reports does not suffice: a validator that skipped the decision in a state transfer reports it too, and one that has restarted cannot report.

**Test.** `TestUnchargedDrawSurvivesRestarts` in `internal/lab/sim`. `TestUnchargedDrawBindsAValidatorThatMissedIt` is expected to fail.
`TestOrphanedAttemptsCountTowardTheAttemptLimit` now discards the stored draws at its restart, or it would pass without the ledger's count.

**Cost.** One more fsync per block with attempts, before their judge calls, and about 50 bytes per uncounted draw in each safety record.
A block vote waits up to 8 ms for verdicts instead of 5, or the fsync would often cost a round.
`SafetyState` has a new field, which earlier records lack.

<a id="p8-false-cooldown-counts"></a>

### P8: fingerprints gave false attempts to new changes

A known issue of the release.

**Symptom.** Under a flood of dissents, 0.16% of new changes started with one attempt counted.

**Cause.** Beyond 524,288 records, the cooldown kept only 32 bits of each change's digest.

**Fix.** Summaries keep 64 bits, which divides that rate by 2^32. Those of version 2 stay until they expire.

**Tests.** `TestFloodOfDissentsGivesNoCountToAnotherChange`. `TestFloodOfDissentsInVersion2KeepsItsSummary` compares with the bytes of d22e779.

**What remains.** After the execution window, only the newest 32,768 unapplied claims can record a result, as the manual states. Claims need never be applied, so without that bound the replicated state would grow forever.

**Cost.** Blocks of version 3. Summaries take twice the memory: 58 MB instead of 29 MB for an hour of 2,000 dissents per second.

<a id="repeated-answer-fails-single-resolution"></a>

### A single resolution failed although the earlier answer was the same

Found by a model that read the clients' fixes. Only a group looked up the earlier resolution after a conflict, so one escalation exited with 1 and two with 0.

**Fix.** A single resolution also prints the earlier entry, with a note. **Test.** `escalations.txtar`. **Cost.** None.

<a id="t8-agent-error-evades-attempt-limit"></a>

### T8: an agent's error evaded the attempt limit

**Found** by a model that tried to break the fixes.

**How it showed.** A lineage answered `INTERNAL` six times on a harmful change, and the seventh proposal committed. With `DEADLINE_EXCEEDED`, the [new retries](outages.md#n79-returning-lineage) gave all draws to one proposal.

**Cause.** An error is a provisional abstention, which was no dissent.

**Fix.** In blocks of version 3, `JUDGE_UNAVAILABLE` counts toward a dissent. An agent's timeout before the judge timeout is an error on the case.

**Test.** `TestErrorsOfJudgesStartTheCooldown`.

**Cost.** A proposal that escalates while more than `f` judges are down uses up an attempt.
