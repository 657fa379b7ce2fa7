# Bugs in the operator's tools

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## Status, preflight, explain and the page

<a id="c4x-unknown-peer-name"></a>

### C4x: a mistyped name in `[peers]` passed a rolling restart

Found by a model that tested the fixes of consensus and membership. Each validator was ready, and exited 10 s later, so all four stopped.

**Cause.** The fix of R2 delayed the error, because a later epoch may have the name, and ran the replica meanwhile.

**Fix.** Until all names are known, the node only fetches and receives epochs, and is not ready. A read-only node also accepts the names of the epochs after its backup.

**Test.** `TestValidatorWithUnknownPeerNameExitsWithoutBecomingReady`.

**Cost.** The exit still comes after 10 s.

<a id="c9x-preflight-of-moved-cluster"></a>

### C9x: `preflight` ignored the peers of a moved cluster

Found by a model that tested the fixes of consensus and membership. It passed another log's genesis. It also failed for a founder with a rotated key and an empty disk, and did not mention a missing first-start marker.

**Cause.** It asked only the API address in the log, and knew only the epochs in the data directory.

**Fix.** It tries each peer address that the validator would dial, then the log's API port on that host, then a TLS handshake on the peer port, whose protocol name has the log ID.
It takes later epochs from the local copies and from the other nodes' APIs. It warns of an empty data directory without a marker; that is no failure, because a reinstalled host is in the same state.

**Tests.** `TestPreflightChecksThePeersOfAMovedCluster`, `TestPreflightAcceptsARotatedKeyAfterTheLossOfTheHost` and `TestPreflightReportsAMissingFirstStartMarker`.

**Cost.** Up to 3 s more with a silent peer. If the API ports have moved too, the clock is reported as unchecked. A reinstalled host that can reach no API address of genesis needs `seeds` to pass with a rotated key.

<a id="ca13-explain-omits-resolution"></a>

### CA13: `explain` did not show that operators had denied an escalation

Found by a model that tested the clients. A denied escalation looked open.

**Cause.** The command fetched the resolution only to find its claims.

**Fix.** It prints the resolution, and the JSON has `resolution`. `ui` uses the same code.

**Test.** `governance/explain.txtar`.

**Cost.** None: `explain` already fetched the resolution. Its JSON has one more member.

<a id="cf2-ui-omits-label-of-approval"></a>

### CF2: the UI did not mark the approval of a harmful escalation

**Found** as a lead by a model that tested the connectors and clients, and reproduced in a test.

**Symptom.** A search showed the withdrawn approval like any other.

**Cause.** Rows were marked by their own index, and the label names the escalation.

**Fix.** An approval takes the label of its escalation.

**Test.** `TestSearchMarksTheApprovalOfAHarmfulEscalation`.

**Cost.** The search for labels starts at the earliest such escalation.

<a id="cf5-wrong-advice-on-submitting-again"></a>

### CF5: the manual gave wrong advice on submitting again

**Found** as a lead by a model that tested the connectors and clients, and reproduced on a cluster.

**Symptom.** After a withdrawal, "submit the change again" returned the withdrawn commit. Adding a shared file renewed a plan's commits, but also replaced its approved escalations. A plan of 1,300 unmapped resources was throttled after 1,025.

**Cause.** Each is intended: a retry returns the first decision, an approval covers its evidence, and one client must not flood the operators. The guides omitted that.

**Fix.** The guides name a new idempotency key, the change's own evidence directory, and the limit.

**Test.** None; no code changed.

**Cost.** None.

<a id="cj7-log-fails-with-one-validator"></a>

### CJ7: `log`, `audit` and `escalations list --from` failed if only one validator answered

Found by a model that tested the clients. It remained from [K4x](reads.md#k4x-reads-fail-without-quorum).

**Symptom.** Each waited for its timeout and exited with 1.

**Cause.** The fallback to a stale end also needed `f+1` answers.

**Fix.** `ReadAvailableLog` waits for those for half of `maxWait`, and then takes the largest size that has arrived. It reports the end as stale. `ReadLog` cannot report that, so it still needs `f+1`. With one validator, `audit` still fails at the first decision, as it did at d22e779.

**Test.** `TestAvailableLogOfOneValidatorHasAStaleEnd`.

**Cost.** If only liars answer, they choose the end, down to the entries that the client has verified; the note says that entries may be missing. Such a command takes half of its timeout or more.

<a id="cj9-explain-lists-passed-gate-as-denied"></a>

### CJ9: `explain` listed a gate that had passed under "denied claims"

Found by a model that tested the clients.

**Cause.** The ledger answers the holder's retry with `already_claimed`, and the gate then passes with the first grant. `explain` listed every such entry.

**Fix.** It omits those with the grant's client, claim ID and indexes, unless the claim was already recorded as applied.

**Test.** `cmd/declog/testdata/governance/claims.txtar`.

**Cost.** Up to two more searches if the decision has a denied or repeated claim.

<a id="lb4-explain-reports-withdrawal-that-gate-ignores"></a>

### LB4: `explain` reported a withdrawal that the gate ignored

Found by a model that tested the fixes of the ledger.

**Symptom.** After a suspension, `explain` called an approval from before the upgrade withdrawn, and the online gate passed it.

**Cause.** The [rule for approvals without a domain](ledger.md#ca6-approved-grant-survives-suspension) holds only in blocks of version 3. An entry does not name its block's version, so `explain` always applied it.

**Fix.** The ledger records the height of its first block of version 3, and the status reports it. If the result depends on the version, `explain` takes the answer of the majority of its endpoints.

**Test.** `TestSuspensionWithdrawsAnApprovalWhoseContentMatchesNoDomain`.

**Cost.** One status request per endpoint for such an explanation. The answer is not certified, so it is wrong if most of the answering endpoints lie.

<a id="n43-draft-review-omits-fields"></a>

### N43: `governance show` and `sign` hid fields of a policy

**Found** by a model that tested membership and governance.

**How it showed.** A draft that enabled automatic waivers, or rewrote an obligation's description, printed like the unedited policy.

**Cause.** The description listed only some fields.

**Fix.** It has every field of a policy. For a profile it now also has each lineage's minimum and rejection budget, and the panels.

**Test.** `TestDescriptionShowsEveryFieldOfAPolicy`, which also covers later fields.

**Cost.** Longer output.

<a id="n98-timeout-ends-show"></a>

### The gate's timeout ended `show -json`

Found by a model that tested the connectors.

**Symptom.** A plan that took 21 s to read failed with `signal: killed`.

**Cause.** The plan was read within the timeout for the cluster.

**Fix.** `gate`, `submit` and `record` read it first.

**Test.** `TestOpenTofuScripts/saved_plan`.

**Cost.** `show` has no timeout, as in `declog plan`.

<a id="n115-resolution-lookup-ignores-wait"></a>

### N115: `resolution_of` ignored `wait_ms`

Found by a model that tested the clients. `GetDecision` answered `not_found` at once, because that selector did not receive the time.
It now waits until the store's index has the resolution.

**Test.** `TestLookupOfAResolutionWaits`. **Cost.** None.

<a id="n116-usage-error-ignores-json"></a>

### A usage error ignores --json

- Found by a model that tested the clients: `submit FILE --timeout 30 --json` printed its error as text. So did an unknown flag or command.
- Cause: flag parsing stops at the first invalid argument.
- Fix: after a usage error, `hasJSONFlag` reads the arguments.
- Test: `TestUsageErrorIsJSONAtAnyPositionOfTheFlag`. Cost: none.

<a id="ob7-preflight-passes-foreign-data-directory"></a>

### OB7: `preflight` passed another validator's data

**Found** by a model that tested the operator's tools.

**Symptom.** `preflight` exited with 0, and the node with 1.

**Cause.** It only checked that an identity file exists.

**Fix.** The check `data` reads the identity with the node's code, and writes nothing.

**Test.** `TestPreflightFailsForTheDataDirectoryOfAnotherValidator`.

**Cost.** None.

<a id="r4-status-after-attestor-revocation"></a>

### R4: `status` passed after the revocation of an obligation's only attestor

Found by a model that tested the operator's tools. None of 60 proposals committed, and every domain was `active`.

**Cause.** The assessment ignored attestors. The submissions were invalid arguments, which never make a domain `failing`.

**Fix.** A domain is `blocked` if one of its obligations has no registered attestor. The metrics and the page share that assessment.

**Test.** `TestDomainIsBlockedWithoutAnAttestorOfAnObligation`.

**Cost.** None.

<a id="r6-audit-resumes-on-rolled-back-log"></a>

### R6: a resumed audit passed a log that was rolled back

Found by a model that tested the operator's tools. `audit --state` reported 10 of 10 entries on a log that had been restored to 5, because the state held only an index, and a read beyond the end is empty.
The state now has the digest of its last entry, and a sweep resumes only if the log has that entry.

**Test.** `TestSweepDoesNotResumeOnAShorterOrDifferentLog`. **Cost.** One lookup and the field `last_entry_digest`. An earlier state is checked by its index alone.

<a id="r7-preflight-passes-foreign-genesis"></a>

### R7: `preflight` passed another log's genesis against a running cluster

Found by a model that tested the operator's tools. All peers "answered with their keys", and the validator then never became ready.

**Cause.** Only another `preflight` sent its log ID.

**Fix.** A validator's API sends `Declog-Log-Id` in its answer to a HEAD request. A missing header is still accepted, because earlier releases send none.

**Test.** `TestProbeOfPreflightGetsTheLogID`.

**Cost.** None.

<a id="status-exits-with-0"></a>

### `status` exited with 0 on a cluster that could not commit or serve its history

Found by the models that reported N1, N2, N3, N19 and N67.

**Cause.** `status` judged only the domains, from causes that the ledger knows.

| State | Fix |
|---|---|
| Entries that no verifier accepts (N1), or that cannot be read (N2) | `status` reads and verifies the first, the last and three other entries |
| An unreadable segment elsewhere (N2) | A validator repeats a failed archive read, and reports `read_error` after 5 s. More than `f` reports are a problem |
| A second history of an earlier committee (N3) | A validator of another epoch is not ready, and a ready quorum of an earlier epoch is a problem |
| Sealing has stopped (N19) | A validator reports `build_error` after 5 s. It is a problem once no quorum remains |
| Used-up quotas of block space (N67) | A validator reports all domains as `failing`, and the majority decides |

A sample cannot find every unverifiable entry; `audit` does.

**Tests.** `history_test.go` in `health`, and `status_test.go` in the simulator.

**Cost.** Five pages of the log per `status`, and up to 10 s if one is unreadable.

<a id="u1-view-is-silently-outdated"></a>

### A view of the page is outdated without a mark

- Found by a model that tested the page: under the pointer, Health said "16 of 16 validators are ready" for a stopped cluster. Escalations kept a resolved group.
- Cause: updates wait while the pointer, the focus or a selection is in a view, and only an enabled button showed that.
- Fix: a view without links, such as Health, does not wait for the pointer. A view that waits, or whose request fails, is dimmed and marked "Outdated".
- Test: `TestViewIsCurrentOrMarkedAsOutdated`, in Chromium. Cost: none.

<a id="u2-repeated-search-sends-no-request"></a>

### Repeating a search or an index sends no request

- Found by a model that tested the page: it kept "No entry matches", redacted text and "Nobody has claimed".
- Cause: views load on `hashchange`, which an unchanged fragment does not fire.
- Fix: `openView` loads the view again, for the form, the search field and a link to the current view.
- Test: `TestRepeatedInputSendsANewRequest`, in Chromium. Cost: none.

<a id="u5-group-vanishes-with-its-latest-member"></a>

### A group of escalations vanishes with its latest member

- Found by a model that tested the page: after the newest of seven was resolved, the group's page and `escalations list --group` were empty.
- Cause: the group was found only through its open members.
- Fix: `selectGroup` takes the group from the escalation's entry. It still selects no later member. An index that is no escalation is an error.
- Tests: `TestViewsAfterAnApproval`, in Chromium, and `governance/explain.txtar`. Cost: one more read in that case.

<a id="u6-explain-omits-withdrawals"></a>

### The page and explain omit withdrawals, denied claims and labels

- Found by a model that tested the page: after a suspension and a resumption, a withdrawn commit showed only "Nobody has claimed this authorization".
- Cause: both read only granted claims and their results.
- Fix: `FetchReferences` searches for the label, for denied claims, and for suspensions and revocations up to the execute-by time. `ledger.FindWithdrawal` applies the ledger's own rules to those.
  A part that cannot be fetched becomes a warning. So does a search that examines more than 2,000 denials, because no index relates them to an authorization.
- Tests: `TestViewsShowLaterWithdrawalsAndLabels`, in Chromium, and `governance/explain.txtar`.
- Cost: up to five more searches for each explanation.

<a id="u7-edited-address-shows-false-state"></a>

### An edited address, or a search on a stopped cluster, shows a false state

- Found by a model that tested the page: `before=5000` on a shorter log gave "No entries yet", `#/calibration/9` "every proposal escalates", and `#/calibration/firewall` another domain. A search on a stopped cluster advised a shorter range.
- Cause: arguments were not validated, and every failure of a search had the same advice.
- Fix: `before` is limited to the log's size, a domain can be named, an unknown domain or view is an error, and a search names a missing quorum.
- Tests: `TestEditedAddressShowsItsPageOrTheCause` and `TestViewIsCurrentOrMarkedAsOutdated`, in Chromium. Cost: none.

<a id="y8-preflight-of-reinstalled-moved-host"></a>

### Y8: `preflight` failed a reinstalled founder of a moved cluster

Found by a model that tested the fix of C9x. It refused a later validator's name in `[peers]`, although the node then rejoined.

**Cause.** It asked only `seeds` and the log's API addresses for later epochs.

**Fix.** It also asks the hosts in `[peers]`, at the log's API ports.

If a name or its own key is still unknown, it listens on the peer port, where validators deliver the epochs as to a running node.

**Test.** `TestPreflightOfAReinstalledFounderFindsTheEpochsOfAMovedCluster`.

**Cost.** One more request for each moved peer. `preflight` takes 10 s to report a wrong name or key.

<a id="z5-hanging-request-leaves-view-unmarked"></a>

### Z5: a view whose request hung was not marked as outdated

Found by a model that tested the fix of U1. With `declog ui` suspended, Health showed a stopped cluster as ready, without the mark.

**Cause.** `followView` set the mark only after a request had ended.

**Fix.** A timer sets it after 5 s. The request continues, so a slow response is still shown.

**Test.** `TestViewIsMarkedAsOutdatedWhileItsRequestHangs`. **Cost.** None.
