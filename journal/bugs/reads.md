# Bugs in reads and redactions

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## Searches and answers of absence

<a id="ca9-liars-make-searches-endless"></a>

### CA9: two liars made a search endless

**Found** by a model that tested the clients.

**Symptom.** `record --applied` timed out, so the gate passed again. The liars advanced each page by one index, and claimed a log of 2^60 entries.

**Cause.** A search advanced to the least index of `f+1` pages, and each round could have a liar.

**Fix.** If one page covers far less than another, the client asks `2f+1` validators, and merges the `f+1` pages that cover the most. One of those is honest, and none covers less than every honest one.

A client that reaches fewer waits a few seconds for them, and then selects among the pages that it has. So `f+1` reachable honest validators suffice.

**Tests.** `TestLyingValidatorsCannotProlongASearch`, `TestLyingValidatorCannotProlongASearchWithoutAMajority`, `TestPagesThatSkipDeletedEntriesDoNotReplaceCompleteOnes`.

**Cost.** Up to `f` more requests for such a page.

**No fix exists** for a client that reaches at most `f` honest validators: those could be the liars, so it must not end the search on their word, and a liar that is silent stops it too.
`TestLyingValidatorCannotProlongASearchWithOnlyFHonestOnes` is an expected failure.

<a id="ca12-unreachable-endpoints-stall-quorum-reads"></a>

### CA12: `record` timed out with `t` API ports unreachable

Found by a model that tested the clients. With the packets to 21 of 64 validators dropped, 5 to 13% of the commands exceeded 20 s.

**Cause.** The parallel operations of a quorum read each tried the same unreachable endpoints, waited 8 s after three of them, and could end at the same validator. Every later read began with those endpoints again.

**Fix.** The operations avoid each other's endpoints, and a request without a connection does not count toward the limit of three. A failed endpoint leaves the preferred set until it answers again.

**Test.** `TestUnreachableEndpointsDelayOnlyTheFirstQuorumRead`.

**Cost.** While no handshake completes, each operation begins another one every hedge delay.

<a id="ca14-slow-link-reports-stale-end"></a>

### CA14: on a slow link, `audit` reported that no quorum confirmed the end of the log

Noted as a lead by a model that tested the clients.

**Cause.** The confirmation had 5 s, whatever the link and `--timeout`.

**Fix.** It continues during the unconfirmed read, and then for three times that read's duration, up to half of `--timeout`. A stopped cluster on a fast link still takes 5 s.

**Test.** `TestOnlyAStoppedClusterHasAStaleEnd`.

**Cost.** On a slow link, `audit` needs up to half of `--timeout` to report a stopped cluster.

<a id="cd5-get-wait-misses-archived-decision"></a>

### CD5: `get ID --wait` timed out for an archived decision

**Found** by a model that tested the connectors and clients.

**Symptom.** It exited with 5, while `get ID` printed the commit.

**Cause.** `WaitByID` never searched the archive.

**Fix.** After 1 s without a result, it searches once while it continues to poll.

**Test.** `TestValidatorsCannotHideAnArchivedDecision`.

**Cost.** A wait of over 1 s takes one more request, and one search of the archive if no validator knows the proposal.

<a id="cf4-domain-search-before-upgrade"></a>

### CF4: `search --domain` omitted entries until the validators were upgraded

**Found** as a lead by a model that tested the connectors and clients, and reproduced on a cluster.

**Symptom.** Against d22e779, it silently omitted the changes that the domain's `match` excludes.

**Cause.** Those validators ignore `includes_unmatched`.

**Fix.** The response repeats the field. Without it, the client asks for all domains and selects the entries itself.

**Test.** `TestSearchSelectsTheDomainItselfIfAValidatorIgnoresIncludesUnmatched`.

**Cost.** A new field in `SearchResponse`. Until the upgrade, such a search downloads the receipts of all domains.

<a id="hc1-hc2-unenforced-search-bounds"></a>

### HC1, HC2: a late retry searched from a time that nothing enforced

Found by a model that recorded and checked client histories.

**Symptom.** A retry committed again once its key had left the hot window, because its search began after the date of the first entry.

| Start of the search | How an entry preceded it | Fix |
|---|---|---|
| The time of genesis, in the Go client (HC2) | The host that wrote genesis had a fast clock | It bounds no search |
| A unique creation time (HC1) | The clocks stepped back during the first call. Validators ignored the postdated `undecided_at_ms` | They refuse it. A lying ingress can omit the field, so both clients also sign a later expiry |
| The newest attestation ([HA1](ledger.md#ha1-pending-proposal-commits-twice-after-a-correction)) | A correction came between the checks and the admission | Validators require a later expiry |
| The end of the same call's previous search, in the Go client | By the code, a correction could follow that search. No run showed it | Each search has the same start |

The ledger admits an attempt only from `max_proposal_lifetime_ms` before its expiry, which the client signs. An expiry that long after the search's start thus keeps the admission within the search's range,
whatever the clocks do, and without a change to the ledger. A correction after the admission records the key.

**Tests.** `TestTimeOfGenesisDoesNotBoundTheSearch` and the two tests of a backward clock step in `client/retry_test.go`, `TestPostdatedUndecidedTimeIsRefusedUnlessTheProposalIsDecided`,
`TestCheckerDoesNotConfirmAPostdatedUndecidedTime`, `TestAttemptInTransitAtACorrectionIsAdmittedWithinTheSearchRange` and `verifier-js/check-client.js`.

**Cost.** A call during which the clocks step back by over half of the idempotency window fails or waits until they are fixed; in JavaScript, a step of over half of the signature lifetime delays it.
A call that lasts over a quarter of the window repeats its whole search. No format changes.

<a id="k4x-reads-fail-without-quorum"></a>

### K4x: reading commands failed without a quorum

Found by a model that tested the fixes of R11 and N49. With two of four validators stopped, `explain`, `escalations list --from`, `recount --count` and `log --timeout 4s` failed at the read barrier.
`log` and `audit` accepted a stale end silently.

**Fix.** `explain` prints the execution as unknown. `log`, `audit` and `escalations list` wait at most half of their timeout, and print a note if the end may be stale.
`recount --count` takes no barrier for the configuration.

**Test.** `TestReadsOfEntriesNeedNoQuorum`. **Cost.** Without a quorum, `explain` takes its whole timeout, and `search` still fails.

<a id="k6x-get-denies-archived-commit"></a>

### K6x: `get` denied another client's archived commit

Found by a model that tested the clients. Without the reader role, `GetByID` searched only the caller's entries, and reported the empty result as "neither decided nor pending".

**Fix.** It returns `ErrPermission`, as it does in the hot window.

**Test.** `TestRestrictedSearchProvesNoAbsence`. **Cost.** Such a client also gets `ErrPermission` for an ID of its own that it never submitted.

<a id="n49-stale-search-proves-absence"></a>

### N49, N51, N52, N112, G7: searches that did not prove what they said

Found by models that tested the history and the clients.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| N49 | `record` denied a granted claim, and `get` an archived commit | Two stale validators sufficed for an empty search | `Search` passes the read barrier, unless it has an `end_index` or the index has its only match |
| N51 | "No entry matches", although retention had deleted a match | The minimum of `first_retained_index` let one liar hide it | On disagreement the client takes the median of `2f+1`. The maximum would let one liar fail every search |
| N52 | `explain` told a proposer that its applied change was not claimed | The search was silently restricted to the caller's entries | `ListExecution` and `GetLabel` return `ErrPermission` for an empty result without the reader role. Searches for own claims name their client |
| N112 | The client could not decode a page | Pages were bounded only in count | A page ends after 2 MiB |

G7, found by a model that tested the connectors: a liar moved a search past entries that the honest validator did not yet have, so later results followed a gap.
A result is now yielded only once `f+1` validators have searched up to it. `ListExecution` also no longer omits results from over 24 hours after the execute-by time.

**Tests.** `TestStaleValidatorGivesNoFinalRefusal`, `TestRestrictedSearchProvesNoAbsence`, `TestSearchPageIsBoundedInBytes`, `client/search_test.go`.

**Cost.** Each page waits for a barrier of about three blocks, and `search` and the execution in `explain` fail on a cluster that orders nothing. `explain --json` may have `execution_error`.

<a id="n87-slow-object-stores-fail-search"></a>

### N87: slow object stores made `search` time out

Found by a model that tested the archive. At 1.2 s per request to the object stores, `search --count 1` returned nothing in 80 s.

**Cause.** A validator built up to 64 receipts in sequence after the deadline of the scan, and the client abandoned the request first.

**Fix.** A page ends 500 ms after it starts to build receipts, with at least one match.

**Test.** `TestSearchPageEndsAtItsDeadlineWithoutOmittingAMatch`.

**Cost.** A slow search takes more pages.

<a id="od6-unupgraded-validators-prove-absence"></a>

### OD6: validators that missed the upgrade gave stale answers (fixed for version 2)

Found by a model that tested the operator's tools.

**Symptom.** With `f+1` validators still on d22e779, `search` sometimes denied a decision, and `governance status` showed a configuration from before a suspension.

**Cause.** Version 2 ignores `require_current` and has no read barrier for a search, and no response showed that.

**Fix.** Each response has the header `Declog-Protocol-Version`. Without it, the Go client asks that validator for an entry that cannot exist, which version 2 denies only after its barrier, and repeats the request.
Refusing such responses would stop the gates, which are upgraded before the validators. The JavaScript client makes none of these requests.

**Not covered.** Version 1 has no read barrier, and answers that lookup like a current validator of version 2. Recognizing it by the procedures that it lacks was not tried.

**Tests.** `client/barrier_test.go`, in which `TestStaleValidatorOfVersion1AnswersNoSearch` is an expected failure.

**Cost.** One response header. At a validator of version 2, these reads take three requests, and need a cluster that orders blocks, as they do in version 3.

<a id="oversized-filters-fail-search"></a>

### Oversized Bloom filters made a segment unsearchable

Found by a model that read the code. Claims with 10,000 indexes each add 20 KB of filters. A segment whose filters were enlarged beyond 64 MiB in a test failed every search; no run of real claims has reached that.

**Cause.** The builder does not bound the filters, but readers bound each unit.

**Fix.** A search scans all stripes of a segment whose filters exceed the limit of a unit or of a read.

**Test.** `TestSegmentWithOversizedFiltersIsSearchable`.

**Cost.** Such a segment is slow to search.

<a id="u3-search-misses-approved-and-applied-changes"></a>

### A search seems to show that an approved, applied change never happened

- Found by a model that tested the page: a resource with the outcome `committed` or `applied` gave "No entry matches".
- Causes: only the command searched for approvals too. An entry with the outcome `applied` names indexes and no resource, so that query can never match.
- Fix: both use `FindFirstApproval`. A resource, action or domain with an outcome that has none is an error that names the cause.
- Tests: `TestViewsAfterAnApproval`, in Chromium, and `governance/explain.txtar`.
- Cost: a second search for the outcome `committed`. The impossible query now exits with 2.

## Redacted or revoked data stayed readable, or other data did not

<a id="ab-lost-evidence-blocks-redaction"></a>

### Lost evidence made `redact` fail for every other entry

Found by a model that tested the archive. The search for the item ended at the first unreadable manifest.

**Cause.** It reads every manifest, and a lost one stays unreadable.

**Fix.** After a failed read, it skips the entry with a warning if more than `f` validators report its evidence as lost. If that evidence returns, validators still refuse clients the item.

**Test.** `TestItemSearchSkipsOnlyEvidenceThatMoreThanFValidatorsReportAsLost`.

**Cost.** One timeout per 16 lost entries.

<a id="af5-resumed-validator-serves-redacted-text"></a>

### AF5: a validator that resumes after a pause serves a redacted rationale

Found by a model that tested the isolation check of P12. A request that waited in the socket of a paused validator got the text, 5 s after the redaction. d22e779 has it too.

**Cause.** Answered pings prove that the links are prompt, but not that the queued blocks are executed.

**Fix.** The answer to such a ping has the peer's finalized height, and counts only once the validator has finalized that too. Unlike a read barrier, that needs no quorum. As in P12, `t` lying or lagging peers defeat it.

**Test.** `TestResumedValidatorPassesTheIsolationCheckOnlyWithAllRedactions`.

**Cost.** One field in those pings. A read at a validator whose ledger time is far from its clock also waits until it has caught up with `t` peers.

<a id="ai2-repeated-redaction-fails-after-retention"></a>

### AI2: a repeated redaction got `not_found` after retention had deleted its entry

Suspected by a model that read the API, and reproduced on a cluster.

**Cause.** The API compared a redaction with the entries that it lists even if the log already had the action.

**Fix.** It returns the existing receipt without that check.

**Test.** `TestOnlyAnUndecidedRedactionNeedsItsEntries`. The cluster of the reproduction did not always reach the deletion, so it is no test.

**Cost.** None.

<a id="hb7-redaction-delays-new-shards"></a>

### HB7: a redaction delayed the shards of new rationales

Found by a model that tested the history. After a second redaction, rationales that had been sealed for 15 s were lost with one host.

**Cause.** Each redaction made the holders collect the segments of all earlier redactions again, and they did so before any new segment.

**Fix.** A redaction repeats only its own segments, and new segments get [every second turn](archive.md#ae4-ae5-new-segments-starve-earlier-ones). A holder finishes the segment that it has begun, so frequent seals do not keep restarting an earlier one.

**Test.** `TestRedactionRepeatsOnlyItsOwnSegments` and `TestNewSegmentIsCollectedBeforeRepeatedOnes`.

**Cost.** A holder with a backlog of new segments replaces its withheld shards at half the rate.

<a id="le7-redaction-reported-as-revocation"></a>

### LE7: an escalation after a redaction was explained as a revocation

Found by a model that tested the ledger.

**Symptom.** `submit` and `verify` named a revoked client or attestor, although a redaction had prevented the confirmation of rejections.

**Cause.** That escalation uses the reason `REVOKED`, whose explanation was unchanged.

**Fix.** The explanation names both causes. A new reason would make earlier verifiers refuse the entry.

**Test.** `TestExplanationOfRevokedNamesARedaction`.

**Cost.** None. The entry does not say which of the two causes applied.

<a id="n2-redaction-withholds-unrelated-history"></a>

### N2: a redaction made unrelated history unreadable

Found by models that tested the archive and recorded histories. After the redaction of an item in nine or more archived stripes, every validator withheld a whole segment or catalog subtree for good.

**Cause.** A pass stopped narrowing the withheld ranges once eight units were missing. A skipped bundle kept its wide range, which contained those eight units, so every peer refused them.

**Fix.** Each round narrows every bundle, and only the fetches are limited. A failed fetch no longer discards the others, and the choice of units rotates after a round without success, so one unavailable segment starves no other. Stored ranges are narrowed at the next start, which repairs an affected cluster.

**Test.** `TestRedactionInManyStripesWithholdsOnlyItsBundles`, in virtual time with empty caches.

**Cost.** None.

<a id="n60-revoked-client-reads-later-evidence"></a>

### N60: a revoked client read later evidence

Found by a model that tested the clients. A lagging validator admitted `GetEvidence`, caught up behind the read barrier, and returned the bundle of an entry after the revocation.
Access was checked again only after four listed procedures, and only on success.

**Fix.** The check follows every handler except the three submissions, and also precedes an error, which can name an item's size.

**Test.** `TestClientThatIsRevokedDuringAReadGetsNeitherResponseNorError`. **Cost.** None.

<a id="n61-redacted-item-uploaded"></a>

### N61: a redacted item was uploaded after its redaction

Found by a model that tested the archive. Objects that were first uploaded after a redaction held the item as plain bytes.

**Cause.** The builder checked the redactions only when it added an entry.

**Fix.** Each attempt to upload a built or rebuilt object first overwrites the redacted rows with zeros.

**Test.** `TestBundleThatIsRedactedBeforeTheUploadBecomesZeros`.

**Cost.** About 100 bytes of memory per entry of the open segment.

<a id="p12-stale-validator-serves-redacted-bytes"></a>

### P12: a validator that is cut off serves revoked clients and redacted bytes

A known issue of d22e779. A validator applies a revocation or a redaction only once it has executed it.

**Failed attempt.** With a read barrier before `GetEvidence` and full certificates, `TestHistorySurvivesTheLossOfDisksAndObjectStores` timed out: it audits the history on the last `t+1` validators, as the archive promises.

**Fix, in part.** Before it serves evidence, a full certificate or a rationale, a validator must have caught up, and within the last leader timeout have finalized a block or received the certificates of `t` peers.
Unless `N` is a multiple of 3, those `t+1` validators share one with every quorum. A lone validator could not collect shards before either, but it served its rationales.

**A lagging validator.** A model that reviewed the check suspected, and the simulator confirmed, that a validator whose inbound links queue for 20 s passed it: old blocks arrived at the usual rate.
If its ledger time is more than two leader timeouts from its clock, `t` peers must now also answer a ping that is at most one leader timeout older than the request. Wrong clocks thus cost only a round trip.

**What remains.**

- `t+1` validators must serve the history. They cannot tell destroyed peers from a quorum behind a partition, which exists if `N` is a multiple of 3 or one of them lies. A read-only validator serves its backup.
- A validator that is cut off still serves a revoked client the entries and receipts from before the revocation. Refusing them would end stale reads, which the API promises, for every client.
- Content is served for one leader timeout after the partition begins, and for two behind delayed links. Without that interval, each read would need a broadcast.

**Entries after the draft.** `redact --key` searches again after the action. A draft that is signed offline cannot grow, because operators sign its list. Clients get the item from no entry, but peers get the shards of an unlisted one.
The ledger cannot extend the list: it has only the digests of manifests, and a shard's holder does not know the bundle's items without the shards of `t` others.
`governance submit` therefore searches from the last listed entry after the execution, and reports further ones (`redaction.txtar`).

**Tests.** `TestOnlyAValidatorWithTPeersServesRedactableContent` and `TestValidatorThatFinalizesDelayedBlocksFailsTheIsolationCheck`. `TestValidatorThatIsCutOffServesNoRevokedClient` is expected to fail.

**Cost.** Each such read passes through the replica's loop once more, and on an idle chain some wait for a round trip. Fewer than `t+1` connected validators serve rationales only with `--read-only`.

<a id="r11-redact-and-recount-read-stale-log"></a>

### R11: `recount` and `redact` read a stale log

Found by a model that tested the operator's tools. With two of seven validators partitioned, both commands omitted confirmed entries and exited with 0.
The end of `ReadLog` was the largest size among `f+1` validators, all of which could be stale.

**Fix.** Commands that rely on the absence of entries use `ReadCurrentLog`, whose requests for that size pass the read barrier. `log` and `audit` try the same for 5 s, and then accept a stale end.

**Failed attempt.** Without that exception, `TestHistorySurvivesTheLossOfDisksAndObjectStores` could not audit the history on `t+1` validators.

**Test.** `TestReadCurrentLogDoesNotEndWithAStaleValidatorsLog`.

**Cost.** One barrier for each read to the end. On a cluster that orders nothing, `log` and `audit` take 5 s longer, and `recount` fails unless its range ends earlier or the validators run with `--read-only`.

<a id="redaction-during-the-wait-for-confirmations"></a>

### A redaction could keep a proposal pending forever

Suspected by a model that tested the [fix of N26](ledger.md#n26-commit-despite-unconfirmed-dissent), and confirmed in a test of the ledger only.

**Symptom.** A commit waits without a timeout until the rejections that would prevent it are confirmed or refuted. If an earlier entry with the same bundle is redacted and the validators restart, none can read the bundle again, so the wait never ends.

**Cause.** The wait assumed that an available bundle stays readable.

**Fix.** A proposal whose bundle is redacted, and that still awaits confirmations at its deadline, escalates as `REVOKED`. That reason rests on the checkpoint alone, so the verifiers are unchanged.

**Test.** `TestRedactionLimitsTheWaitForConfirmations`.

**Cost.** Blocks of version 3.
