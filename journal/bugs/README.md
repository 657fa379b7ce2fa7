# All bugs since release 0.2

## The bugs of release 0.5

| ID | State | Bug |
|---|---|---|
| [V6-370 to V6-372](../measurements/changed-tests-of-the-hard-cases.md#four-changes-of-the-data-plane) | Closed | `skipped_members` had no size limit, a restart could trust the repeated payload of an orphan, and a missed retry could hide a lost shard |
| [V6-385](v6-385-identical-anchors-omit-the-last-segment.md) | Closed | `recover` omitted the last segment of an archive from before release 0.5 |
| [V6-360](v6-360-replica-outlives-its-epoch.md) | Closed | a validator with agents kept the replica of every ended epoch in memory |
| [V6-380](v6-380-tests-of-parts-lost-their-setup.md) | Closed | two simulator tests of parts no longer reached the code that they test |
| [V6-321](v6-321-content-hides-a-volume.md) | Closed | an emergency authorization covered a write of a volume whose content stated another kind |
| [V6-320](v6-320-emergency-needs-the-signer.md) | Closed | no emergency change passed while the signer of the executor's key was down |
| [V6-390](v6-390-overload-of-256-validators.md) | Open | 256 validators commit nothing in an overload |
| [V6-302](v6-302-chaos-fault-during-a-handover.md) | Open | `declog chaos` fails if a kill spans the end of a handover |
| [V6-301](v6-301-policy-compiled-in-each-call.md) | Closed | a restarted agent compiled a policy in each concurrent call |
| [V6-300](v6-300-repeated-dissent-without-rationale.md) | Closed | a dissent that outlasted its epoch could lose its rationale |
| [V6-240](v6-240-vote-latency-under-load.md) | Closed | under load, proposals were widened as late although their judges were on time |
| [V6-210](v6-210-parked-tasks-keep-decided-proposals.md) | Closed | a parked task kept the decided proposals of 32 s in memory |
| [V6-200](v6-200-cold-window-across-regions.md) | Closed | an idle cluster across regions throttled a load that it can hold |
| [V6-191](v6-191-unreadable-spool.md) | Closed | a bundle that was unreadable in the spool was not fetched again |
| [V6-100 to V6-102](v6-100-resignation-in-a-partition.md) | Open | the cost of a lost push; the resignation in a partition and the batch that was pushed twice are closed |
| [V6-1](v6-1-eviction-trusts-trailers.md) | Closed | eviction deleted the last copy of a segment whose rows were corrupt |
| [V6-2](v6-2-shared-store-counts-many-times.md) | Closed | one object store that all validators shared reported the maximum redundancy |
| [V6-3](v6-3-blocked-log-output.md) | Closed | a blocked standard error stopped all commits |
| [V6-4](v6-4-leaked-connections.md) | Closed | leaked connections used up the validators' descriptors |
| [V6-5](v6-5-burst-after-retry-after.md) | Closed | each pause of a rate limit ended with a burst |
| [V6-6](v6-6-mixed-versions.md) | Closed | validators of two releases looked like a network failure, and [an old client](../decisions/client-versions.md) reported a forgery |
| [V6-7](v6-7-median-hides-slow-judges.md) | Closed | `report` understated a lineage's p99 |
| [V6-8](v6-8-list-omits-withdrawals.md) | Closed | the page's search showed withdrawn commits as usable |
| [V6-9](v6-9-search-results-outdated.md) | Closed | open search results missed later events; also U2 and U3 |
| [V6-10](v6-10-page-and-command-errors.md) | Open | redacted evidence stayed on the page (U6), and V6-10 to V6-17; only the warnings V6-11 and V6-13 are missing |
| [V6-18](v6-18-readers-in-every-generator.md) | Closed | `bench` started its readers and followers in every generator |
| [V6-19](v6-19-follow-omits-escalations.md) | Closed | `escalations list --follow` never printed the escalations that its first list omitted |
| [V6-30](v6-30-deleted-spare-segment.md) | Closed | the deletion of the spare segment failed a sync |
| [V6-31](v6-31-read-only-awaits-dispersal.md) | Closed | a read-only validator reported durable texts as not yet durable |
| [V6-50](v6-50-stage-awaits-unasked-validators.md) | Closed | a stage waited for validators that nobody had asked |
| [V6-90](v6-90-wildcard-permits-copies.md) | Closed | a pattern of the disclosure file permitted some copies of sensitive values; also V6-91 |
| [V6-92](v6-92-terraform-output-has-copies.md) | Closed | `plan --create` and `apply` printed the copies in Terraform's output |
| [V6-93](v6-3-blocked-log-output.md#v6-93-the-children-of-an-attestor-or-a-gateway) | Closed | a blocked standard error stopped an attestor's commands |
| [V6-94](v6-2-shared-store-counts-many-times.md#v6-94-a-replaced-id-counted-a-shared-store-twice) | Closed | a shared object store counted twice while its ID was replaced |

## The bugs of release 0.4, and those found while fixing them

Each has a file. "Open" means that all or a part of it is still a [known issue](../../README.md#known-issues); the file says which.
The IDs from V5-138 on were found during the fixes, and have gaps. [Lessons](../decisions/fixing-release-0.4.md) has what the fixes taught.

| ID | State | Bug |
|---|---|---|
| [L1](l1-clients-without-a-pin.md) | Closed | clients without a pin accepted a second history |
| [L2](l2-expired-validator-installs-second-history.md) | Closed | a validator older than the retention period installed another history |
| [L3](l3-shrink-evicts-irreplaceable-shards.md) | Closed | after a shrink, `t` lost disks lost evidence |
| [L4](l4-objects-without-digest.md) | Closed | objects without a digest counted as redundancy |
| [L5](l5-reinstalled-simulation-forks.md) | Closed | a simulation that was installed again from the output of `init` had two commits at index 0 |
| [L6](l6-handover-abandons-rationales.md) | Closed | `member handover` passed although only the departing disk had a rationale |
| [L7](l7-tags-hidden-by-environment.md) | Closed | a hold tag that the environment hid permitted a deletion |
| [L8](l8-state-move-evades-restriction.md) | Closed | `state mv` evaded the restriction of an address |
| [L9](l9-retry-after-eviction.md) | Closed | A keyed retry was executed again after the eviction of its key |
| [L10](l10-retry-without-a-key.md) | Closed | A retry without an idempotency key was executed again |
| [L11](l11-exempt-change-and-evidence.md) | Closed | an exempt change outdated no evidence |
| [L12](l12-caller-approves-own-change.md) | Closed | A caller approved its own change |
| [L13](l13-data-written-after-plan.md) | Closed | Data that was written after the plan was deleted without a verified backup |
| [L14](l14-exempt-tag.md) | Closed | an exempt tag ended a change freeze, or granted access |
| [L15](l15-admission-counts-as-applied.md) | Closed | A Kubernetes admission counted as applied |
| [L16](l16-deferred-write-address.md) | Closed | a deferred write was checked and logged under another resource's address |
| [L17](l17-old-name-from-secret.md) | Closed | a deletion logged an old name that came from a secret |
| [L18](l18-liar-stores-secret-of-javascript-client.md) | Closed | one liar could store the secret of a JavaScript submission |
| [L19](l19-export-hides-commits.md) | Closed | a damaged, foreign or edited export hid commits |
| [L20](l20-canceled-submission.md) | Closed | A canceled submission kills a validator |
| [L21](l21-agent-without-probe.md) | Closed | a repaired agent that cannot answer the probe stayed failed |
| [L22](l22-stalled-uploads-exclude-clients.md) | Closed | stalled uploads excluded other clients' large bundles |
| [L23](l23-long-round-trip.md) | Open | with a long round trip, faulty leaders stop commits for over 10 s |
| [L24](l24-minimum-and-budget.md) | Closed | a change committed whose honest rejections exceeded a lineage's budget |
| [L25](l25-restart-on-saturated-cpus.md) | Open | after a kill of all validators on saturated CPUs, commits resume late |
| [L26](l26-uncounted-draw.md) | Closed | liars together with lost disks could give an uncounted draw |
| [L27](l27-history-exceeds-limit.md) | Closed | the history of writes exceeded its limit |
| [L30](l30-dropped-proposal-uses-attempt.md) | Closed | a proposal that an epoch change dropped used an attempt |
| [L31](l31-receipt-does-not-prove-waiver.md) | Closed | a receipt did not prove its waiver |
| [L33](l33-slow-link-test.md) | Closed | the test of slow links accepted needless leader changes |
| [L34](l34-mutant-pattern.md) | Closed | a mutant accepts either of two failures |
| [L38](l38-harmful-commits-in-tests.md) | Closed | two tests permit harmful commits |
| [L39](l39-goodput-without-margin.md) | Closed | A flood leaves very slow CPUs under 90% of their goodput |
| [L40](l40-adapted-reproductions.md) | Closed | adapted reproductions, and a test that sent no request |
| [L43](l43-skipped-tests.md) | Closed | tests that skip without a kernel feature or Python |
| [L46](l46-snapshot-without-proof.md) | Closed | a snapshot replaced a damaged log without a proof |
| [L47](l47-damaged-validator-adopts-second-history.md) | Closed | a damaged validator adopted a second history |
| [L48](l48-small-hot-window-stops-commits.md) | Closed | validators with a smaller hot window stopped for good |
| [MB2](mb2-withheld-votes-stop-slow-quorum.md) | Closed | liars that withheld their votes stopped a slow quorum for good |
| [OA8](oa8-backup-serves-redacted-item.md) | Closed | a read-only backup served a redacted item |
| [P1](p1-vote-precedes-its-rationale.md) | Closed | a rationale was lost with its author's disk just after the vote |
| [P12](p12-cut-off-validator-serves-revoked-key.md) | Open | a cut-off validator serves earlier entries to a revoked key |
| [P20](p20-read-among-liars-times-out.md) | Open | a read of archived evidence among liars times out |
| [HA2](ha2-clock-error-makes-proposals-need-the-archive.md) | Open | after a long clock error, every proposal needs the archive |
| [HA6](ha6-full-certificate-times-out.md) | Open | the full certificate of an archived decision with widely spread votes times out |
| [P23](p23-final-log-read-too-early.md) | Closed | a fault run's final log was two entries short of a checkpoint |
| [P24](p24-long-block-interval.md) | Closed | a long block interval broke the 10 s |
| [V4-1](v4-1-small-window-pauses-admission.md) | Open | a small hot window paused admission for four evidence timeouts |
| [V4-5](v4-5-claim-without-result.md) | Closed | an interrupted `apply` left a claim without a result |
| [V4-7](v4-7-null-variable.md) | Closed | A null variable counted as an unknown value |
| [V4-17](v4-17-rewording.md) | Closed | rewording gave a client 128 draws |
| [V4-6](v4-6-equal-replacements.md) | Closed | `apply` blocked the deletion in one of two equal replacements |
| [V4-21](v4-21-guessed-evidence.md) | Closed | after a redaction, a guess of the evidence could decrypt its rationales |
| [V4-27](v4-27-noisy-judges-without-a-zone.md) | Open | without a zone and with five liars, noisy judges escalate valid proposals |
| [V4-36](v4-36-member-of-local-value.md) | Closed | A public value counted as a secret |
| [V4-55](v4-55-wildcard-for-computed-id.md) | Closed | Every restriction blocks another provider's resource that has a secret |
| [V4-37](v4-37-sibling-of-restricted-object.md) | Closed | One segment of a restricted name blocked a resource |
| [V4-40](v4-40-follower-lag.md) | Closed | `FollowLog` lagged by over 8 s |
| [V4-45](v4-45-large-bucket-with-object-lock.md) | Open | The attestor times out on a large bucket with Object Lock |
| [V4-48](v4-48-state-growth-test.md) | Closed | the test of state growth was replaced after a failure |
| [V4-50](v4-50-votes-differ-from-sample.md) | Closed | `apply --votes` accepted a file that differed from the logged sample |
| [V4-51](v4-51-report-counts-other-labels.md) | Closed | the report counted labels that a calibration leaves out |
| [V4-54](v4-54-observed-call-executed-again.md) | Closed | An observed call was executed again |
| [V4-56](v4-56-summed-predicate-cost.md) | Closed | the summed cost of a bundle's predicates had no bound |
| [V4-60](v4-60-second-history-is-not-reported.md) | Closed | a proven second history kept committing |
| [V4-62](v4-62-unrelated-suspension.md) | Closed | a denial named an unrelated suspension |
| [V4-63](v4-63-claim-test-timeout.md) | Closed | A test of archived claims reached its time limit |
| [V5-1](v5-1-deleted-log-segment.md) | Closed | a deleted log segment went unnoticed |
| [V5-2](v5-2-departed-rationales-after-upgrade.md) | Closed | an upgrade lost a departed validator's rationales |
| [V5-3](v5-3-flipped-bit-in-anchor.md) | Closed | one flipped bit in an anchor shortened `recover` and `audit` |
| [V5-4](v5-4-handover-before-the-change.md) | Closed | `member handover` passed before the ordered change applied |
| [V5-5](v5-5-offline-transition.md) | Closed | `preflight` passed a lifecycle rule that takes old history offline |
| [V5-6](v5-6-deleted-safety-file.md) | Closed | a deleted safety file was never written again |
| [V5-7](v5-7-read-faults.md) | Closed | a corrupt inode or a bad sector stopped a validator for good |
| [V5-8](v5-8-format-accepts-second-history.md) | Closed | `format --from-data` accepted data of a second history |
| [V5-9](v5-9-successor-restores-operator.md) | Closed | `successor` restored a removed operator |
| [V5-10](v5-10-successor-drops-restrictions.md) | Closed | a successor silently ended quarantines and restrictions |
| [V5-11](v5-11-sample-drops-errors.md) | Closed | the sample dropped wrong endorsements as near-duplicates |
| [V5-12](v5-12-missing-votes-weaken-profile.md) | Closed | missing votes lowered the threshold and removed vetoes |
| [V5-13](v5-13-redacted-cases-count.md) | Closed | after a redaction, cases that no judge saw counted as caught |
| [V5-14](v5-14-observation-drops-settings.md) | Closed | an observation dropped the settings of the last profile |
| [V5-15](v5-15-agents-lose-rejections.md) | Closed | The shipped agents turned a rejection into an abstention or an endorsement |
| [V5-16](v5-16-misspelled-votes-file.md) | Closed | another spelling in a votes file disabled its checks |
| [V5-17](v5-17-pending-proposal-while-uncalibrated.md) | Closed | a pending proposal committed after its domain had become uncalibrated |
| [V5-18](v5-18-pause-repeats-judge-call.md) | Closed | A pause of a validator repeated a judge call |
| [V5-19](v5-19-crashing-agent-draws-again.md) | Closed | An agent that crashed on a case was asked until it endorsed |
| [V5-20](v5-20-brief-provider-failure.md) | Closed | A provider's brief failure escalated valid proposals |
| [V5-21](v5-21-team-approves-ineligible-change.md) | Closed | a team approved a refused change, or the proposal of a revoked key |
| [V5-22](v5-22-self-approval-through-second-team.md) | Closed | a reviewer approved their own change through a second team |
| [V5-23](v5-23-answer-for-next-escalation.md) | Closed | `review` gave a piped answer to the next escalation |
| [V5-24](v5-24-drift-tests-that-cannot-fail.md) | Closed | A drift test cannot fail, or names no lineage |
| [V5-25](v5-25-crashing-candidate.md) | Closed | A candidate that crashes on a fifth of the cases passes |
| [V5-26](v5-26-expired-label.md) | Closed | `judge collect` accepted a case whose date had passed |
| [V5-27](v5-27-shadow-after-redaction.md) | Closed | A shadow judge gets an item after its redaction |
| [V5-28](v5-28-labels-exclude-sound-lineage.md) | Closed | Labels exclude a sound lineage that rejects slowly |
| [V5-29](v5-29-early-label-and-comma.md) | Closed | an early label, or a comma in a source, prevented calibration |
| [V5-30](v5-30-degenerate-output.md) | Closed | a model with degenerate output counted as healthy |
| [V5-31](v5-31-late-result.md) | Closed | a late result outdated no evidence |
| [V5-32](v5-32-retry-stops-blocking.md) | Closed | a retry stopped blocking dependent changes seconds after its pass |
| [V5-33](v5-33-corrupt-backup-omitted.md) | Closed | after a refusal for a corrupt backup, the proposer omitted that report and committed |
| [V5-34](v5-34-newer-rule-set.md) | Closed | a refusal on a newer rule set withdrew nothing |
| [V5-35](v5-35-record-without-member.md) | Closed | a refusal on a record that lacks a member withdrew nothing |
| [V5-36](v5-36-slow-clocks.md) | Closed | slow clocks passed conflicting and withdrawn changes |
| [V5-37](v5-37-older-item-replaces-denial.md) | Closed | under clock skew, an older item replaced a denial |
| [V5-38](v5-38-approvals-without-single-use.md) | Closed | Under a policy without `single_use`, old and expired approvals passed |
| [V5-39](v5-39-reads-that-return-credentials.md) | Closed | actions that return credentials counted as plain reads |
| [V5-40](v5-40-approval-passes-twice.md) | Closed | one approval passed the gate twice |
| [V5-41](v5-41-equivalent-names.md) | Closed | another spelling of a name evaded a restriction |
| [V5-42](v5-42-missed-dependencies.md) | Closed | a dependency on a subtree or on a part missed a conflicting change |
| [V5-43](v5-43-object-differs-from-resource.md) | Closed | a cluster-wide role binding committed under a harmless name |
| [V5-44](v5-44-forbidden-notations.md) | Closed | four forbidden notations passed the shipped policies |
| [V5-45](v5-45-favorable-evidence-withdraws.md) | Closed | a proposer withdrew another client's commit with favorable evidence |
| [V5-46](v5-46-older-refusal-withdraws-approval.md) | Closed | a refusal on older evidence withdrew an approval |
| [V5-47](v5-47-reserved-resource-name.md) | Closed | a change of the resource `#any resource` blocked unrelated claims |
| [V5-48](v5-48-second-failure.md) | Closed | a second failure was not recorded |
| [V5-49](v5-49-retry-after-retention.md) | Closed | a retry committed again once retention had deleted its decision |
| [V5-490](v5-490-undated-proposal-decided-twice.md) | Closed | an undated proposal was decided again after retention |
| [V5-50](v5-50-http2-reset-repeats-call.md) | Closed | After an HTTP/2 reset, one claimed call reached the upstream system three times |
| [V5-51](v5-51-mcp-403-repeats-call.md) | Closed | After a 403 that followed the execution, one MCP call ran seven times |
| [V5-52](v5-52-volume-update-destroys-data.md) | Closed | An unguarded update of a volume destroyed data under a legal hold |
| [V5-53](v5-53-error-responses-attested.md) | Closed | Error responses were attested as a verified backup and as "no hold" |
| [V5-54](v5-54-half-bound-claim-and-missing-etags.md) | Closed | A half-bound claim was attested as without a volume, and an outdated copy as a backup |
| [V5-55](v5-55-keyed-call-executed-twice.md) | Closed | A pause or overlapping retries executed a keyed call twice |
| [V5-56](v5-56-retries-overrule-withdrawal.md) | Closed | Two retries overruled a withdrawal |
| [V5-57](v5-57-accepted-counts-as-applied.md) | Closed | Status 202 counted as applied |
| [V5-58](v5-58-executed-call-recorded-as-failed.md) | Closed | An executed call was recorded as failed |
| [V5-59](v5-59-executed-call-answered-pending.md) | Closed | An executed call was answered as pending or refused |
| [V5-60](v5-60-owned-snapshot-counts-as-backup.md) | Closed | A snapshot that is deleted with its volume was attested as a backup |
| [V5-61](v5-61-other-name-evades-restriction.md) | Closed | Another Unicode spelling, or the webhook's name of a namespace, evaded a restriction |
| [V5-62](v5-62-request-affects-another-object.md) | Closed | An admitted request affected another object, or had another effect, than was decided |
| [V5-63](v5-63-empty-list-approves-everyone.md) | Closed | `clients = []` extended a standing approval to everyone |
| [V5-64](v5-64-later-step-of-deletion-refused.md) | Closed | The webhook refused a later step of an approved deletion |
| [V5-65](v5-65-mcp-result-rounds-integers.md) | Closed | The MCP proxy rounded large integers in a result |
| [V5-66](v5-66-location-reveals-upstream-path.md) | Closed | `Location` revealed the credential in an upstream URL |
| [V5-67](v5-67-withdrawn-oidc-key-stays-valid.md) | Closed | A key that the issuer had withdrawn stayed valid |
| [V5-68](v5-68-sigterm-abandons-call.md) | Closed | SIGTERM, or an outage of the log, discarded a known result |
| [V5-69](v5-69-mcp-failure-affects-other-calls.md) | Closed | One MCP call's failure blocked the others, or made them `unknown` |
| [V5-70](v5-70-paused-mcp-server-defeats-timeout.md) | Closed | A paused MCP server made calls hang past their timeout |
| [V5-71](v5-71-retry-of-deletion-unavailable.md) | Closed | The retry of an executed deletion stayed unavailable |
| [V5-72](v5-72-dead-connections.md) | Closed | After a dead connection or child process, every call is unknown |
| [V5-73](v5-73-example-issuer-refuses-service-accounts.md) | Closed | The example issuer refused Kubernetes service accounts |
| [V5-74](v5-74-strict-mcp-server-cannot-start.md) | Closed | The gateway could not start some conforming MCP servers |
| [V5-75](v5-75-versioned-backup-and-unicode-tag.md) | Closed | A versioned backup or a non-ASCII tag blocked an S3 attestation |
| [V5-76](v5-76-gateway-and-walkthrough-domain.md) | Closed | The gateway cannot use the walkthrough's domain |
| [V5-77](v5-77-replica-destroyed.md) | Closed | a table's deletion destroyed its replica under a legal hold |
| [V5-78](v5-78-unknown-value-evades-restriction.md) | Closed | an unknown value or a new object evaded a restriction |
| [V5-79](v5-79-exempt-rule.md) | Closed | an exempt rule ignored a freeze, or opened a group to the internet |
| [V5-80](v5-80-owner-restriction-missed.md) | Closed | a freeze or lock that a data source shows was missed |
| [V5-81](v5-81-update-logs-state-values.md) | Closed | a role's new description logged its sensitive policy |
| [V5-82](v5-82-sensitive-call-in-other-syntax.md) | Closed | a call of `sensitive()` in another syntax was missed |
| [V5-83](v5-83-blocked-write-removes-mark.md) | Closed | a blocked write removed a sensitivity mark |
| [V5-84](v5-84-untrusted-provider-runs.md) | Closed | an untrusted provider ran before it was refused |
| [V5-85](v5-85-listed-encodings-enter-log.md) | Closed | the secret scan missed credentials in encodings that it claimed to read |
| [V5-86](v5-86-apply-records-wrong-result.md) | Closed | `apply` recorded a failed write as applied, and an applied one as failed |
| [V5-87](v5-87-ordinary-resource-cannot-escalate.md) | Closed | Ordinary resources ended with an error, so nobody could approve them |
| [V5-88](v5-88-javascript-claims-after-epoch-1.md) | Closed | the JavaScript gate refused its granted claim after the first epoch |
| [V5-89](v5-89-archived-redaction-never-applies.md) | Closed | a redaction of many archived entries never applied |
| [V5-90](v5-90-zero-entry-lease.md) | Closed | `entry_lease_seconds = 0` silently meant 300 |
| [V5-91](v5-91-liar-hides-search-result.md) | Closed | one liar hid an escalation from a search by domain |
| [V5-92](v5-92-search-by-id-omits-entries.md) | Closed | a search by ID returned only the first of several entries |
| [V5-93](v5-93-reused-key-returns-earlier-decision.md) | Closed | a lookup by a reused key returned the earlier decision |
| [V5-94](v5-94-final-refusal-of-a-retry.md) | Closed | a retry got a final refusal although its proposal committed |
| [V5-95](v5-95-derived-client-misses-own-key.md) | Closed | a client from `WithIdentity` got a false `ErrNotFound` for its own key |
| [V5-96](v5-96-successor-answers-for-old-log.md) | Closed | a successor's answers counted for the old log |
| [V5-97](v5-97-escalations-ignore-pin.md) | Closed | `escalations list` ignored the pin |
| [V5-98](v5-98-explain-contradicts-gate.md) | Closed | `explain` contradicted the gate on withdrawals |
| [V5-99](v5-99-status-passes-while-nothing-commits.md) | Closed | `status` exited with 0 while nothing could commit |
| [V5-100](v5-100-recount-with-export-misses-commits.md) | Closed | with an export, `recount` missed commits of release 0.1 |
| [V5-101](v5-101-rationales-of-slow-judges.md) | Closed | archived rationales of slow judges were unreadable |
| [V5-102](v5-102-page-shows-stale-or-false-states.md) | Closed | The web page showed stale or false states |
| [V5-103](v5-103-sample-of-deleted-range.md) | Closed | `audit --sample` reported failures of entries that do not exist |
| [V5-104](v5-104-preflight-passes-unusable-host.md) | Closed | `preflight` passed a host that cannot work |
| [V5-105](v5-105-proposal-file-drops-caller.md) | Closed | a proposal file dropped `Caller` |
| [V5-106](v5-106-record-fails-on-release-2.md) | Closed | on validators of release 0.2, the gate passed but `record` failed |
| [V5-107](v5-107-removal-limit.md) | Closed | a change removed more validators than the manual permitted |
| [V5-108](v5-108-s3-error-under-status-200.md) | Closed | an S3 error under status 200 counted as an empty listing |
| [V5-109](v5-109-alerts-miss-rate-limit.md) | Closed | no alert for a rate limit, and an alert with an earlier state |
| [V5-110](v5-110-escalation-not-announced-or-listed.md) | Closed | An open escalation was never announced, or not listed |
| [V5-111](v5-111-ordinary-files-refused.md) | Closed | ordinary files were refused without their cause |
| [V5-112](v5-112-lookups-stop-commits.md) | Closed | one client's lookups stopped all commits |
| [V5-113](v5-113-backlog-fills-disk.md) | Closed | a backlog doubled the data on disk |
| [V5-380](v5-380-full-disk-deletes-last-copy.md) | Closed | a full disk deleted the last copy of entries |
| [V5-381](v5-381-full-disk-stops-eviction.md) | Open | a full disk stops eviction |
| [V5-430](v5-430-eviction-trusts-unread-objects.md) | Closed | eviction deleted the last copy of segments whose loss nobody had noticed |
| [V5-432](v5-432-peers-confirm-corrupt-objects.md) | Closed | peers confirmed objects that they knew to be corrupt, and eviction deleted the last copy |
| [V5-433](v5-433-eviction-checks-skipped-history.md) | Closed | after a state transfer, eviction awaited reads of history that the validator never had |
| [V5-434](v5-434-slow-stores-delay-eviction.md) | Open | with slow object stores, the files exceed 9/8 of a small hot window |
| [V5-435](v5-435-stopped-validator-delays-rebuild.md) | Open | one stopped validator delays the rebuild from the hot windows |
| [V5-382](v5-382-backlog-excludes-other-clients.md) | Closed | one client's backlog excluded the other clients of its domain |
| [V5-114](v5-114-overload-of-links.md) | Open | an overload of the links stopped all commits |
| [V5-115](v5-115-unsealed-entries-never-arrive.md) | Closed | a returning validator never got the unsealed entries |
| [V5-116](v5-116-catch-up-waits-for-silent-peers.md) | Closed | catching up waited for dead and silent peers |
| [V5-117](v5-117-hung-credential-process.md) | Closed | one hung `credential_process` stopped sealing for good |
| [V5-118](v5-118-slow-link-catch-up.md) | Closed | over a slow link, catching up took a minute and a large shard was never repaired |
| [V5-119](v5-119-crafted-evidence-blocks-scans.md) | Closed | crafted evidence blocked other clients' scans for minutes |
| [V5-120](v5-120-requests-exceed-memory-budget.md) | Closed | a reviewer's requests took three times the memory budget |
| [V5-121](v5-121-liar-exhausts-client-memory.md) | Closed | one liar exhausted the memory of either client |
| [V5-122](v5-122-liar-stalls-download.md) | Closed | one liar stalled a download until its timeout |
| [V5-123](v5-123-cluster-unreachable-after-move-back.md) | Closed | no client reached a cluster that had moved back to earlier addresses |
| [V5-124](v5-124-executor-stops-at-future-date.md) | Closed | one future-dated entry stopped the example executor at every start |
| [V5-125](v5-125-clock-after-2157.md) | Closed | a validator that started with a date after 2157 hung once its clock was corrected |
| [V5-126](v5-126-mptcp-listener.md) | Closed | CI fails on a kernel with MPTCP |
| [V5-127](v5-127-output-overwrites-key.md) | Closed | an output flag overwrote a private key |
| [V5-128](v5-128-handover-beside-lost-evidence.md) | Closed | `member handover` reported a complete history beside lost evidence |
| [V5-129](v5-129-team-overrides-denial.md) | Closed | a team approved a change that operators had denied, and a path outside its scope |
| [V5-130](v5-130-old-votes-and-split-lineages.md) | Closed | old votes, a candidate without a veto, and split lineages |
| [V5-131](v5-131-further-wrong-passes.md) | Closed | eight further wrong passes |
| [V5-132](v5-132-firewall-form-and-volume-holds.md) | Closed | a second /24 could be approved in another form, and a hold on a volume withdrew nothing |
| [V5-133](v5-133-wildcard-and-configured-header.md) | Closed | The approval of one path forwarded another, and a configured header caused a resend |
| [V5-134](v5-134-canceled-mcp-call.md) | Closed | A canceled MCP call was forwarded |
| [V5-134](v5-134-masked-hold-and-dropped-condition.md) | Closed | A later record hid another source's hold, and `If-Match` was dropped |
| [V5-135](v5-135-short-lines-and-octal-dumps.md) | Closed | the secret scan missed short lines of base64 and octal dumps |
| [V5-136](v5-136-export-gap-and-unwritten-output.md) | Closed | a resumed export left a gap, and `audit` ignored a full output |
| [V5-137](v5-137-late-handover.md) | Open | a replacement's handover was late in `declog chaos` with 64 validators |
| [V5-431](v5-431-withheld-shards-keep-history-incomplete.md) | Closed | withheld shards kept `history_complete` false under load |
| [V5-138](v5-138-approval-beside-revocation.md) | Closed | an approval passed after the revocation of its attestor in the same block |
| [V5-139](v5-139-mcp-ignores-idempotency-header.md) | Closed | MCP calls ignored the header `Idempotency-Key` |
| [V5-140](v5-140-map-iteration-changes-call-id.md) | Closed | A mapping that iterated over an object gave each retry another call ID |
| [V5-141](v5-141-slow-recorder.md) | Closed | a recorder's clock that was 1 s behind let both copies of some data be deleted |
| [V5-142](v5-142-parallel-equal-calls.md) | Closed | Parallel equal calls stay pending |
| [V5-143](v5-143-javascript-gate-future-date.md) | Closed | the JavaScript gate passed an authorization from the future |
| [V5-144](v5-144-fast-gateway-clock.md) | Closed | A gateway's clock that is 5 s ahead refuses approved calls |
| [V5-145](v5-145-gateway-trusts-its-clock.md) | Closed | The gateway decides a call's state by its own clock |
| [V5-146](v5-146-paused-process-holds-pin.md) | Closed | one paused process stopped every client that shared its pin |
| [V5-147](v5-147-outage-consumes-approval.md) | Closed | A short outage of an HTTP upstream server uses up an approval |
| [V5-148](v5-148-conflicting-calls-refused.md) | Closed | Concurrent conflicting calls get a final refusal |
| [V5-149](v5-149-unknown-provisioner-connection.md) | Closed | a provisioner could run on a host that no plan showed |
| [V5-150](v5-150-recover-after-missed-deletion.md) | Closed | `recover` wrote nothing if one of `t+1` stores had missed a deletion |
| [V5-151](v5-151-recover-writes-redacted-item.md) | Closed | `recover` wrote an item that one of its stores recorded as redacted |
| [V5-152](v5-152-recount-ignores-condition.md) | Closed | `recount` blames the attestor of an obligation that does not apply |
| [V5-153](v5-153-survey-keeps-outdated-report.md) | Closed | a waiting handover or change ignored a validator that failed meanwhile |
| [V5-154](v5-154-conversion-with-unmounted-store.md) | Closed | the conversion skipped the rationales of an unmounted object store |
| [V5-155](v5-155-legal-hold-after-long-stop.md) | Closed | retention deleted the ballots of a held entry that was pending during a long stop |
| [V5-156](v5-156-explain-omits-refusal.md) | Closed | `explain` omits some withdrawals by a refusal |
| [V5-157](v5-157-backup-inside-an-arn.md) | Closed | two log groups that held each other's backup were both deleted |
| [V5-158](v5-158-header-record-withdraws.md) | Closed | a header line in an approval withdrew another client's commit |
| [V5-159](v5-159-hold-in-another-spelling.md) | Closed | a hold did not withdraw a commit of another spelling of its resource |
| [V5-160](v5-160-explain-after-upgrade.md) | Closed | after the upgrade, `explain` omitted withdrawals by earlier refusals |
| [V5-161](v5-161-read-only-role-refused.md) | Closed | the revised access policy refused read-only roles |
| [V5-162](v5-162-outage-after-shrink-fills-disk.md) | Closed | An outage of object stores after a shrink fills the disk for good |
| [V5-163](v5-163-gradual-outage-escalates.md) | Closed | An outage with a gradual onset escalated valid proposals |
| [V5-164](v5-164-three-brief-outages-escalate.md) | Open | Three outages of 1 s escalated a valid proposal |
| [V5-165](v5-165-lost-mcp-session-completes-call.md) | Closed | After a lost MCP session, a call that never ran was `completed` |
| [V5-166](v5-166-slow-mcp-handshake.md) | Closed | A remote MCP server with a slow handshake never got a write |
| [V5-167](v5-167-unrelated-caller-matches-approver.md) | Closed | An unrelated caller matched the approver |
| [V5-168](v5-168-stored-budget-below-one-member.md) | Open | after the upgrade, one stopped validator stopped all commits |
| [V5-169](v5-169-second-deferred-group-blocked.md) | Closed | `apply` blocked the second of two groups that differ only in an inline rule |
| [V5-170](v5-170-review-retries-final-refusal.md) | Closed | `review` retried an approval that the ledger had refused for good |
| [V5-171](v5-171-recount-ignores-enforced-minimum.md) | Closed | `recount` passed a commit that the enforced minimums would not give |
| [V5-172](v5-172-cost-of-required-minimums.md) | Open | four tests missed their limits under the required minimums |
| [V5-173](v5-173-hanging-lineage-admits-proposals.md) | Closed | Proposals are admitted while a lineage of two hangs |
| [V5-180](v5-180-default-group-evades-restriction.md) | Closed | `aws_default_security_group` rewrote a restricted group |
| [V5-181](v5-181-import-logs-secret-name.md) | Closed | an import with an update logged a secret name |
| [V5-190](v5-190-old-client-releases-validator.md) | Closed | the client of 0.4 released a validator with an unfinished handover |
| [V5-191](v5-191-second-replacement-never-finishes.md) | Closed | the second replacement of one index never finished its handover |
| [V5-192](v5-192-backup-ignores-old-anchor.md) | Closed | a read-only validator ignored the deletions in its anchor of release 0.4 |
| [V5-193](v5-193-second-recovery-hides-redaction.md) | Closed | a second run of `recover` was silent about a redaction that one store records |
| [V5-194](v5-194-waiting-backlog-stops-eviction.md) | Closed | the backlog of a waiting domain stopped all other domains |
| [V5-195](v5-195-hold-record-taken-for-header.md) | Closed | A hold record without its resource was taken for a header |
| [V5-196](v5-196-case-error-occupies-judge-slot.md) | Closed | An error on a case occupied a judge slot for 5 s |
| [V5-197](v5-197-unanswered-mcp-handshake.md) | Closed | One unanswered `initialize` blocked all writes to an MCP server |
| [V5-198](v5-198-rationales-after-quorum-loss.md) | Closed | Rationales stay undispersed after a brief loss of the quorum |
| [V5-199](v5-199-repaired-hole-needs-restart.md) | Closed | Intact blocks above a repaired hole are ignored until another restart |
| [V5-200](v5-200-backup-with-extra-slash.md) | Closed | A backup inside the deleted resource commits with a fourth slash |
| [V5-201](v5-201-late-pull-responses.md) | Closed | Late responses to pulls kept a slow link full |
| [V5-202](v5-202-forced-replacement-hides-departure.md) | Closed | After a forced second replacement, `member handover` omitted an unfinished departure |
| [V5-203](v5-203-upgrade-blocks-changes.md) | Open | After the upgrade, a change is refused if the last epoch of release 0.4 removed a validator |
| [V5-204](v5-204-kept-name-logs-secret.md) | Closed | An update logs a secret name that the block no longer configures |
| [V5-205](v5-205-expiry-beyond-attempt-limit.md) | Closed | an entry that no client could verify stopped every reader of the log |
| [V5-210](v5-210-children-recovery-with-rationales.md) | Closed | a lost header could not be recovered on a log with rationales |
| [V5-230](v5-230-late-receiver-asks-late-holders.md) | Closed | a validator with late input pulled shards from the late holders |
| [V5-240](v5-240-deleted-grant-cannot-be-closed.md) | Closed | A claim that outlasted its retention could not be closed |
| [V5-241](v5-241-running-gateway-misses-withdrawal.md) | Closed | A running gateway missed the withdrawal of an evicted call |
| [V5-242](v5-242-several-abandoned-admissions.md) | Closed | Several abandoned admissions on one key were never closed |
| [V5-250](v5-250-hold-on-terminating-claim.md) | Closed | A hold on a terminating claim ended with that claim |
| [V5-260](v5-260-freeze-in-inline-rule.md) | Closed | A change freeze in an inline rule's description was missed |
| [V5-261](v5-261-policy-variable-evades-restriction.md) | Closed | A policy variable evaded the restriction of grants |
| [V5-262](v5-262-grant-evades-bucket-restriction.md) | Closed | A grant evaded the restriction of a bucket's name |
| [V5-263](v5-263-forbidden-change-in-other-notation.md) | Closed | A forbidden change could be approved in another notation |
| [V5-264](v5-264-metadata-beside-rule-change.md) | Closed | A rule's change hid that of its tags from a restriction |
| [V5-300](v5-300-creation-lacks-its-arn.md) | Closed | An approved creation did not outdate an attestation of the object's absence |
| [V5-301](v5-301-selector-drops-mark.md) | Closed | A name that a secret selects was logged |
| [V5-302](v5-302-instance-destroys-held-volume.md) | Closed | The deletion of an instance destroyed a volume under a legal hold |
| [V5-303](v5-303-interrupt-overrules-withdrawal.md) | Closed | After an interrupt, `apply` wrote a withdrawn change |
| [V5-265](v5-265-late-claim-answer-passes.md) | Closed | a late answer to a claim passed after a withdrawal |
| [V5-266](v5-266-no-successor-for-log-of-release-1.md) | Closed | a log of release 0.1 got no successor without data from after its upgrade |
| [V5-267](v5-267-restart-ends-overflow-pause.md) | Closed | each restart of a paused validator grew its disk |
| [V5-268](v5-268-beyond-limit-evades-throttle.md) | Closed | escalations beyond the attempt limit evaded the throttle |
| [V5-269](v5-269-sample-after-removal.md) | Closed | after one removal of a validator, a domain refused the votes of its sample |
| [V5-270](v5-270-dev-directory-policies.md) | Closed | an upgraded development directory could not install the shipped policies |
| [V5-271](v5-271-javascript-claim-after-rotation.md) | Closed | after a key rotation, the JavaScript gate used up an authorization without passing |
| [V5-272](v5-272-format-refuses-caught-up-data.md) | Closed | `format --from-data` refused a validator that had regained the whole log |
| [V5-273](v5-273-owner-approves-own-grant.md) | Closed | An owner's approval covered a grant to herself |
| [V5-275](v5-275-replaced-directory-loses-epochs.md) | Closed | a data directory that was replaced under a running validator never got its epoch proofs |
| [V5-276](v5-276-procedure-serves-redacted-evidence.md) | Closed | the procedure after a loss of entries served redacted evidence |
| [V5-277](v5-277-recover-overwrites-another-log.md) | Closed | `recover` overwrote the certificates of another log |
| [V5-278](v5-278-outage-blocks-sample.md) | Closed | a lineage's outage in one domain blocked `sample` in another |
| [V5-274](v5-274-overload-test-depends-on-seed.md) | Closed | a simulator test of slow evidence depended on its seed |
| [V5-280](v5-280-sealer-retries-lost-header.md) | Closed | a lost header stopped a validator's sealing for good |
| [V5-281](v5-281-partial-redaction-false-alarm.md) | Closed | an intact object was reported as replaced after a partial redaction |
| [V5-282](v5-282-recovery-awaits-hung-store.md) | Closed | `recover` waited for a hung store that it did not need |
| [V5-279](v5-279-explain-misses-unproven-waiver.md) | Closed | `explain` gave no warning for a commit that the offline gate refuses |
| [V5-320](v5-320-extended-term-after-second-heal.md) | Open | liars can keep an extended term after a second heal |
| [V5-321](v5-321-liar-sets-fetch-timeout.md) | Closed | one liar set the timeout of block requests |
| [V5-322](v5-322-queries-use-claim-reserve.md) | Closed | polling queries used up a client's reserve of a full hot window |
| [V5-290](v5-290-attestor-restricts-outside-scope.md) | Closed | an attestor placed a restriction outside its scope |
| [V5-291](v5-291-waiver-skips-pending-proposals.md) | Closed | after a change of the operators, a waiver left pending proposals without a decision |
| [V5-292](v5-292-upgrade-under-fast-clocks.md) | Closed | an upgrade after fast clocks made the gate deny all dependent evidence |
| [V5-310](v5-310-call-forwarded-after-its-wait.md) | Closed | A paused gateway forwarded calls after their wait |
| [V5-311](v5-311-propagation-policy.md) | Closed | A deletion's propagation policy could change without a decision |
| [V5-312](v5-312-cancellation-ends-batch.md) | Closed | The cancellation of one call ended its whole batch |
| [V5-313](v5-313-deletion-step-without-decision.md) | Closed | The webhook admitted the later steps of a deletion without a decision |
| [V5-314](v5-314-large-claim-never-passes.md) | Closed | A large claim never passed, and used up its authorizations |
| [V5-315](v5-315-read-ignores-gateway-scope.md) | Closed | A read-only tool ignored the gateway's own scope and revocation |
| [V5-316](v5-316-rejected-write-answered-completed.md) | Closed | A write that the upstream server had rejected was answered as completed |
| [V5-317](v5-317-team-approves-kubernetes-names-outside-scope.md) | Closed | A team approved a Kubernetes change that affects names outside its scope |
| [V5-318](v5-318-late-answer-to-other-claims.md) | Closed | Three checks still passed on a late answer |
| [V5-319](v5-319-collected-denial-withdraws-nothing.md) | Closed | A denial beside an approval withdrew nothing |
| [V5-330](v5-330-destroyed-names-outdate-nothing.md) | Closed | The objects that a Kubernetes change destroys outdated no evidence |
| [V5-400](v5-400-pending-record-waives-denial.md) | Closed | A pending record waived a later denial |
| [V5-401](v5-401-pending-record-ends-approval.md) | Closed | A pending record ended the operators' approval |
| [V5-402](v5-402-revoked-approval-withdraws-nothing.md) | Closed | A revoked approval withdrew nothing |
| [V5-403](v5-403-throttled-cancellation.md) | Closed | A throttled cancellation let its write run |
| [V5-404](v5-404-retracted-denial.md) | Open | a change escalates after its denier has approved it |
| [V5-405](v5-405-new-gateway-needs-archive.md) | Open | a gateway that starts can need the archive |
| [V5-491](v5-491-retry-leaves-second-commit.md) | Closed | a gateway's late retry left a commit that another executor could claim |
| [V5-470](v5-470-suspended-gate.md) | Closed | a gate passed on an old answer after a suspension of its machine |
| [V5-471](v5-471-hold-ends-with-namespace.md) | Closed | a forced finalization ended the hold on a namespace's claims |
| [V5-472](v5-472-denied-call-after-eviction.md) | Closed | a call that operators had denied was forwarded after a failed retry |
| [V5-473](v5-473-claim-of-other-executor-expires.md) | Closed | a call that another executor had applied was forwarded after its authorization ended |
| [V5-474](v5-474-denial-during-archive-outage.md) | Closed | a gateway that started during an archive outage forwarded a denied call |
| [V5-475](v5-475-open-escalation-decided-again.md) | Closed | a gateway without its index decided an escalated call again |
| [V5-476](v5-476-denial-of-older-escalation.md) | Closed | the denial of an older escalation did not stop a call's unclaimed commit |
| [V5-477](v5-477-observed-call-overrules-operators.md) | Closed | an observed domain forwarded a withdrawn or denied call |
| [V5-478](v5-478-withdrawal-races-with-other-claim.md) | Closed | a withdrawal could miss the claim of the call's other authorization |
| [SB3](sb3-concurrent-large-bundles.md) | Closed | concurrent large bundles exceeded `memory_bytes` |
| [N107](n107-four-validators-cannot-replace-one.md) | Open | four validators with `f` = 1 cannot replace one |
| [V5-480](v5-480-executed-mcp-call-recorded-as-failed.md) | Closed | an executed MCP call was recorded as failed, and each retry executed it again |
| [V5-481](v5-481-example-client-follows-redirect.md) | Closed | the gateway's example client followed a redirect with its token |
| [V5-350](v5-350-slow-links-replace-leaders.md) | Open | links of 10 KB/s replace honest leaders |
| [V5-351](v5-351-narrowing-refused.md) | Open | a narrowing of an IAM condition is refused |
| [V5-370](v5-370-unbounded-wait-for-rationale.md) | Closed | a partial partition withheld the votes that had rationales |
| [V5-371](v5-371-refusing-holder-stops-commits.md) | Closed | one holder that refused a bundle of rationales stopped commits |
| [V5-372](v5-372-rationales-miss-fault-targets.md) | Open | with rationales, three fault tests miss their targets |
| [V5-360](v5-360-favorable-evidence-blocks-others.md) | Closed | Favorable evidence beyond the attempt limit blocked other authorizations |
| [V5-361](v5-361-variants-judged-three-at-a-time.md) | Open | valid variants of one resource are decided three at a time |
| [V5-362](v5-362-favorable-items-outdate-evidence.md) | Open | a favorable attested note beyond the attempt limit outdates older evidence of its change |
| [V5-410](v5-410-probe-blocks-test-of-socket.md) | Closed | a test hung if a probe overtook its case |
| [V5-411](v5-411-same-bucket-name-in-another-cloud.md) | Closed | a backup under the same bucket name in another cloud is refused |
| [V5-440](v5-440-replayed-failure-closes-claim.md) | Closed | a replayed failure let a withdrawal close a claim whose holder was writing |
| [V5-412](v5-412-backlog-omits-rationales.md) | Closed | a backlog of the judges made votes omit their rationales |
| [V5-460](v5-460-python-rejection-without-usage.md) | Closed | the Python agent lost a rejection that came without `usage` |
| [V5-461](v5-461-objection-checks-lower-vote-latency.md) | Closed | objection checks lowered the measured latency of the judges |
| [V5-462](v5-462-redaction-test-without-a-control.md) | Closed | a test of a redaction passed with any key |
| [V5-463](v5-463-partial-partition-in-backlog.md) | Closed | a partial partition during a backlog escalates valid proposals |
| [V5-441](v5-441-single-use-denial-spares-other-changes.md) | Closed | under a policy without `single_use`, a denial withdrew only its own change |
| [V5-442](v5-442-leader-biases-sample.md) | Closed | a lying leader can choose among the samples of a draw |
| [V5-443](v5-443-s3-prefix-refuses-deletions.md) | Closed | some values of `resource_prefix` made the policy refuse every deletion |
| [V5-444](v5-444-valid-backup-is-refused.md) | Closed | a valid backup in an unknown notation is refused |
| [V5-445](v5-445-clock-wait-throttles-calls.md) | Closed | a gateway with a slow clock throttled valid calls |
| [V5-446](v5-446-clock-wait-consumes-timeout.md) | Closed | the wait for the validators' clocks consumed a result's timeout |
| [V5-420](v5-420-template-fails-on-secret.md) | Closed | a fallback of `try` showed that a template had failed on a secret |
| [V5-421](v5-421-data-source-without-values.md) | Closed | a copy from a postponed, disabled or removed data source was logged |
| [V5-422](v5-422-selected-value-in-other-attributes.md) | Closed | a selected value was logged through `tags_all`, an ARN or a provider's region |
| [V5-423](v5-423-can-tests-member-of-secret.md) | Closed | `can` showed whether a decoded secret had a member |
| [V5-424](v5-424-harmless-selectors-refused.md) | Closed | a policy document or a disabled remote state gets a plan refused |
| [V5-450](v5-450-location-through-data-source.md) | Closed | a sensitive account or region was logged through a data source |
| [V5-451](v5-451-further-selectors.md) | Closed | `templatestring`, `count` and `merge` dropped the mark of a secret |
| [V5-452](v5-452-removed-region-source.md) | Closed | an old name from a removed `aws_region` was logged |
| [V5-453](v5-453-template-selects-with-own-secret.md) | Closed | a template can select a logged name with a secret that it reads itself |
| [V5-454](v5-454-absence-reveals-secret.md) | Closed | the log shows an absence that a secret has determined |
| [V5-455](v5-455-sibling-of-selected-member.md) | Closed | a secret or template beside the member that is read failed a plan |
| [V5-456](v5-456-refusals-without-a-secret.md) | Closed | a region from a template, or a disabled parameter, fails a plan without a secret |
| [V5-457](v5-457-sibling-behind-second-reference.md) | Closed | `try` on a member fails a plan if a second reference leads to a secret sibling |
| [V5-458](v5-458-null-through-iterator.md) | Closed | a secret selected a logged name through `each.value` and `merge` |
| [V5-459](v5-459-template-and-count-refused.md) | Closed | the fix of V5-451 refuses a count that reveals no secret |
| [V5-482](v5-482-backup-unreadable-after-rotation.md) | Closed | after a key rotation, commands failed on an earlier read-only backup |
| [V5-483](v5-483-no-anchor-before-first-seal.md) | Closed | a backup served an item that was redacted before the first seal |
| [V5-484](v5-484-export-stops-at-later-redaction.md) | Closed | the export of a backup stopped at a later redaction |
| [V5-485](v5-485-joining-node-exits.md) | Closed | a joining validator exited if its `[peers]` named a later member |
| [V5-486](v5-486-export-of-old-follower.md) | Closed | an export that release 0.4 continued after the upgrade looked like a fork |
| [V5-487](v5-487-gateway-fault-test-without-a-call.md) | Closed | the gateways' fault test failed once on starved CPUs |
| [V5-488](v5-488-two-tests-failed-in-a-full-run.md) | Closed | two tests failed in a full run, although the product was right |
| [V5-489](v5-489-explain-omits-earlier-dated-revocation.md) | Closed | `explain` omitted a revocation that slow clocks had dated before the commit |

## The open bugs of release 0.3

Release 0.3 listed 104 open bugs. This is their state in release 0.4. A bug with several parts has the state of its worst part.

| State | Bugs | Meaning |
|---|---|---|
| Open | 7 | Still a [known issue](../../README.md#known-issues) |
| Partly fixed | 8 | The remainder is a known issue |
| Limit | 19 | No protocol could tell the bad run from a good one. [Promises](../../docs/reference/promises.md#limits-that-no-protocol-avoids) has the argument |
| Refusal | 25 | It ends with an error that names the cause |
| Promise changed | 1 | The promise that it broke is replaced by a weaker one |
| Fixed | 44 | It cannot happen |

| ID | State | Result | Test |
|---|---|---|---|
| HA2 | Open | A long clock error still makes every proposal depend on the archive, now for one lookup in the index ([decision](../decisions/retry-bound.md)) | Expected failure |
| P20 | Open | Not worked on | Expected failure |
| HA6 | Partly fixed | Ballots are collected from both ends of a decision's blocks, so the blocks of an outage are not read | Expected failure |
| N74 | Fixed | A validator whose window overflows stops following the log, unless the quorum needs it ([decision](../decisions/admission.md)) | `TestSmallHotWindowIsKeptWhileLargerOnesAdmitProposals` |
| P23 | Open | Not reproduced | None |
| MB2 | Fixed later | [Long terms are extended after two cycles of failures](mb2-withheld-votes-stop-slow-quorum.md) | `TestWithheldVotesDoNotStopASlowQuorum` |
| N107 | Open | The change is refused with a clear cause, as before. That is no limit, because another coding could avoid it | `TestFourValidatorsThatTolerateALiarCanReplaceOne` |
| P1 | Partly fixed | A rationale is durable 2 s after its vote, and can be lost before. A liar's rationales have a budget ([decision](../decisions/rationale-bundles.md)) | `TestUnsealedRationaleSurvivesTheLossOfItsAuthor`, `TestLiarStoresNoMoreThanItsBudgetOfRationales` |
| N14 | Refusal | The refusal of an expired entry first advances `first_retained_index` | `TestFirstRetainedIndexPassesARefusedEntryAtOnceUnlessItIsUnexpired` |
| CJ5, CM3, R10 | Partly fixed | A call outlives its connection and its validator, if the agent resumes calls ([decision](../decisions/provider-failures.md)) | `TestCallLeavesAStalledConnectionWithoutASecondDraw`, `TestCallSurvivesALostConnectionAndARestartOfTheValidator` |
| P14 | Partly fixed | The client's retries share one budget. The cost of handshakes and refusals at validators remains ([decision](../decisions/client-retries.md)) | `TestRefusedCallsAtMostDoubleTheRequestsAndResumeAfterTheOverload` |
| LG5 | Limit | Such a case escalates after two call timeouts, because one may be a lost request ([decision](../decisions/provider-failures.md)) | `TestCaseOnWhichAReturningLineageHangsEscalatesAtItsDeadline` |
| P11 | Limit | A quoted value under a password's key is now refused. An unquoted sentence, or one that reads like a message, passes ([decision](../decisions/linear-secret-scan.md)) | `TestQuotedPasswordWithSpacesIsFound`, `TestWordsAreAPasswordOnlyInASecret` |
| P2 | Limit | Rolled-back machines continue the log. A client with a pin refuses that history ([decision](../decisions/safety-file.md)) | `TestOnlyObjectStoresRevealTheRestoreOfAllMachines`, `TestPinRefusesTheSecondHistoryAfterARollbackOfAllFiles` |
| N3 | Limit | An ended epoch continues only with more than its `f` false witnesses ([decision](../decisions/safety-file.md)) | `TestEndedEpochContinuesOnlyWithMoreThanFFalseWitnesses` |
| C1x | Limit | A validator that has lost its safety file waits while `t` others are silent ([decision](../decisions/safety-file.md)) | `TestValidatorWithoutSafetyFileWaitsOnlyWhileTOthersAreStopped` |
| MJ2 | Limit | Before its first vote, such a validator waits for a failed witness ([decision](../decisions/safety-file.md)) | `TestTimeoutBeforeTheFirstVoteWaitsForALostWitness` |
| P13 | Limit | An offline gate cannot know of a later epoch | `TestRetiredKeysPassAnOfflineGateOnlyUntilItLearnsTheLaterEpoch` |
| CA9 | Limit | The search times out, and never counts as complete | `TestSearchWithOnlyFHonestValidatorsEndsWithATimeoutAndNotAsComplete` |
| P6 | Limit | A withheld vote looks like a slow one | `TestWithheldVotesDelayTheEntryOfACanaryByHalfTheJudgeTimeout` |
| P22 | Limit | A hanging model looks like a slow one ([decision](../decisions/signed-waivers.md)) | `TestLineageWithAHangingModelStopsCommitsUntilOperatorsWaiveIt` |
| W1 | Limit | The absent validators could still commit the proposal | `TestProposalThatOnlyAbsentValidatorsCanCommitWaitsUntilItsDeadline` |
| P9 | Limit | Operators can now resolve and label such entries. The offline gate still accepts them at their dates ([decision](../decisions/old-dates-and-backups.md)) | `TestOfflineGateAcceptsACommitFromDuringAJumpOnlyAtItsDate` |
| OA8 | Limit | A backup cannot tell a later redaction from an invented one ([decision](../decisions/old-dates-and-backups.md)) | `TestBackupWithoutItsAnchorAppliesOnlyRedactionsThatMoreThanFPeersRecord` |
| OE2 | Limit | The stores look the same as after a loss ([decision](../decisions/old-dates-and-backups.md)) | `TestRecoveryOfVersion2ReportsOnlyTheSegmentsThatTheLastSealDeleted` |
| CA4 | Limit | The JSON does not show the tags. The saved plan commits ([decision](../decisions/terraform-unknown-values.md)) | `TestEmptyDefaultTagsFromAVariableCommitOnlyWithTheSavedPlan` |
| Z3 | Limit | The refused word has the bytes of a weak password ([decision](../decisions/linear-secret-scan.md)) | `TestWordUnderAnUncommonKeyOfAKubernetesSecretIsRefused` |
| P10 | Limit | JSON that can omit code is refused, and unproved policies and roles escalate. Only `declog apply` sees other changes outside the state ([decision](../decisions/terraform-apply.md)) | `TestJSONThatCanOmitCodeRequiresTheSavedPlan`, `TestApplyScripts` |
| FE3, FE4, ME4, MF3, MJ3, MK3 | Refusal | Nothing is inferred from a watermark of release 0.2. Operators run `format --from-data` ([decision](../decisions/safety-file.md)) | `TestOnlyDataThatCoversItsOwnWatermarkIsConverted`, `TestValidatorsConvertInASharedDirectory` |
| C6x | Refusal | The validator no longer exits. `status` and `preflight` name `declog format` ([decision](../decisions/safety-file.md)) | `TestUndeletableBlankFileIsIgnored` |
| OD6, RA3 | Refusal | An unproven answer of release 0.2 or earlier gives `ErrOldValidator` ([decision](../decisions/pins.md)) | `TestValidatorsBeforeVersion3GiveOnlyProvenAnswers` |
| K5x | Refusal | A timed key needs no archive. Without one, the error names that remedy ([decision](../decisions/retry-bound.md)) | `TestOldEvidenceNeedsTheArchiveOnlyWithoutATimedKey` |
| CB10, CD2, CG3, CH2, FE5, N93, N94 | Refusal | An unknown value is an error. `declog apply` decides the final one ([decision](../decisions/terraform-unknown-values.md)) | `TestConfiguredUnknownValueIsAnError` |
| T6 | Refusal | The error asks for `vpc_id` ([decision](../decisions/terraform-unknown-values.md)) | `TestNarrowingInAReplacedGroupNeedsAProvedVPC` |
| CA3 | Refusal | A copy of a sensitive output's member is an error ([decision](../decisions/terraform-sensitive-copies.md)) | `TestUnmarkedCopyIsAnErrorForEachOrigin` |
| ME2, MK4 | Refusal | `format --from-data` refuses data that lacks a block of an intact safety file ([decision](../decisions/safety-file.md)) | `TestBackupAndRestore` |
| CJ8 | Refusal | Every label needs a confirmation that has not expired ([decision](../decisions/calibration-labels.md)) | `TestCaseWithAnExpiredLabelIsRefused` |
| R3 | Promise changed | Supplements could not keep up with history. Any `t` stores may be lost, but not any `t+1` suffice after a change of size ([decision](../decisions/stable-shards.md)) | `TestAnyTObjectStoresMayBeLostAfterAChangeOfSize` |
| C2x, MB1 | Fixed | The safety file holds each sector twice ([decision](../decisions/safety-file.md)) | `TestDamagedSectorsDoNotBlockARestartedQuorum` |
| P3 | Fixed | A client no longer states the bound of the search, which also covers the entries of earlier releases ([decision](../decisions/retry-bound.md)) | `TestRetryFindsAPostdatedDecisionOfAnEarlierVersion` |
| LG4 | Fixed | Deadlines stop while too few judges work ([decision](../decisions/provider-failures.md)) | `TestOutageThatSlowProbesDetectLateEscalatesNothing` |
| LG3 | Fixed | The probable cause is removed. The original failure was never reproduced ([decision](../decisions/client-retries.md)) | `TestClientLeavesLiarsThatAdmitAFewCalls` |
| FE1, FE2 | Fixed | The conversion raises the old watermark, so earlier releases refuse to sign ([decision](../decisions/safety-file.md)) | `TestConversionSurvivesACrashAtEachWrite` |
| MF6, MG3, MG5 | Fixed | An uncertified vote blocks no recovery ([decision](../decisions/safety-file.md)) | `TestUncertifiedVoteOnEntriesDoesNotEndTheLog` |
| MG2 | Fixed | One safety file proves the dropped terms to all ([decision](../decisions/safety-file.md)) | `TestOneSafetyFileProvesTheTermsThatAllBackupsLack` |
| MK2 | Fixed | Restored validators wait instead of exiting ([decision](../decisions/safety-file.md)) | `TestRestoredFoundersWaitForALaterMember` |
| MJ5 | Fixed | A new member has a blank safety file from `keygen` or `format` ([decision](../decisions/safety-file.md)) | `TestNewMembersRecoverWhileAFounderIsAbsent` |
| N22, N25, P7 | Fixed | Only operators waive a lineage ([decision](../decisions/signed-waivers.md)) | `TestPartitionKeepsTheVetoWithContinueInOutage`, `TestProposalThatCrashesTheAgentsOfALineageDoesNotCommit` |
| LB6, P4 | Fixed | A verdict is released only once its attempt is irrevocable. The duration of the call can still show (V4-10) ([decision](../decisions/verdict-release.md)) | `TestOrphanedAttemptsRevealNoVoteAndUseNoAttempt` |
| HA1 | Fixed | The ledger ignores a postdated attempt ([decision](../decisions/retry-bound.md)) | `TestAttemptIsAdmittedOnlyWithinTheRangeThatItsRetrySearches` |
| CA6 | Fixed | A suspension withdraws such an approval | `TestSuspensionWithdrawsAnApprovalWhoseContentMatchesNoDomain` |
| OA10 | Fixed | Votes keep their rationales with up to `t` failed object stores ([decision](../decisions/rationale-bundles.md)) | `TestVotesKeepTheirRationalesInALongOutageOfTheObjectStore` |
| AE6, AG2 | Fixed | The copy of rationales to a successor is deleted, with its warning ([decision](../decisions/rationale-bundles.md)) | `TestRationalesThatAreQueuedAtTheEndOfAnEpochAreDispersedBeforeTheHandoverEnds` |
| LC2 | Fixed | Such a search counts as incomplete ([decision](../decisions/old-dates-and-backups.md)) | `TestEntriesBeforeAnUnrecordedCorrectionMayHaveAnyDate` |
| AJ2, AK1 | Fixed | `--read-only` serves such a backup ([decision](../decisions/old-dates-and-backups.md)) | `TestBackupIsReadableAfterItHasEnteredALaterEpoch` |
| AK3 | Fixed | Readable objects are verified soon after the outage | `TestReadableObjectsAfterAnUnreadablePrefixAreVerifiedSoonAfterAReadOutage` |
| OE4 | Fixed | Hanging writes are reported within 10 s | `TestHangingWritesAreReportedAsSoonAsHangingReads` |
| CE10 | Fixed | Old policies are digests ([decision](../decisions/terraform-unknown-values.md)) | `TestOldValuesThatCanBeSensitiveStayOutOfChanges` |
| CL5, FE6 | Fixed | A public value commits, however it is computed ([decision](../decisions/terraform-unknown-values.md)) | `TestValuesFromPublicParametersAndModulesCommit` |
| CB4, Y1 | Fixed | A default tag that can be unknown escalates ([decision](../decisions/terraform-unknown-values.md)) | `TestGroupWithUnchangedTagsEscalatesIfADefaultTagCanBeUnknown` |
| SB4 | Fixed | The scan's work is linear in the item's size ([decision](../decisions/linear-secret-scan.md)) | `TestWorkIsLinearInTheSizeOfAnItem` |
| CJ2, CJ11, CM2 | Fixed | The example agent makes one request per case, over HTTP/1.1 ([decision](../decisions/example-agent-requests.md)) | `TestCaseTakesOneRequest` |
| CJ10, CM4 | Fixed | A valid case that always fails counts as an unusable vote ([decision](../decisions/example-agent-requests.md)) | `TestOnlyAHarmfulCaseThatAlwaysFailsOrAnOutageStopsTheRun` |
| P15, P17 | Open | The second admission controller improved them ([decision](../decisions/admission.md)) | Expected failure |
| N84 | Fixed | Unfinished frames share one bound ([decision](../decisions/unfinished-frames.md)) | `TestUnfinishedFramesShareOneMemoryBoundAndBlockNoOtherFrame` |
| SB3 | Partly fixed | Large bodies share one limit ([decision](../decisions/admission.md)) | None |
| MD4 | Fixed | Both histories report the fork, also across epochs ([decision](../decisions/safety-file.md)) | `TestForkIsReportedIfTheFirstHistoryHasChangedTheEpoch` |
| P12 | Limit | A read polls the peers, and a receipt needs a poll or a later ballot. Only a validator that is cut off with both clocks stopped can be late ([decision](../decisions/read-leases.md)) | `TestLaggingValidatorGivesARevokedKeyNoEarlierReceipt` |
| N17 | Fixed | The replay searches for the limit if the earlier segment is deleted ([decision](../decisions/old-dates-and-backups.md)) | `TestSealReplayFindsALimitThatTheClocksPassWithoutAJump` |
| LF1 | Limit | A lost call that no probe explains looks like a case that hangs ([decision](../decisions/provider-failures.md)) | `TestTimeoutsOfAtMostFJudgesAreNotRepeated` |
| N82 | Fixed | The failure is stored ([decision](../decisions/provider-failures.md)) | `TestRestartDoesNotEndTheFailureOfAnAgentWithoutAnyVerdict` |
| P24 | Partly fixed | A change keeps admission open, and a stored timeout is capped. A stored long block interval remains ([decision](../decisions/quorum-delay.md)) | `TestStoredLongLeaderTimeoutResumesWithinTenSeconds` |
| Y5, CB7 | Refusal | A short or encoded copy needs a line of the disclosure file ([decision](../decisions/terraform-disclosure-file.md)) | `TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine` |

## Bugs that the checks of release 0.4 found

Their IDs begin with `V4-`. Those that this table omits are open, and the [known issues](../../README.md#known-issues) describe them.

| ID | State | Result | Test |
|---|---|---|---|
| V4-1 | Partly fixed | An early snapshot ends a long partition of the hot window. It can be deleted only four evidence timeouts later ([decision](../decisions/admission.md)) | `TestWindowBelowASnapshotIntervalKeepsAdmitting` |
| V4-22 | Not reproduced | The cause was the burst that admission let in. 48 of 48 seeds now pass, without a fix of its own ([decision](../decisions/admission.md)) | `TestFloodOnFullLinksCausesNoPullStorm` |
| V4-21 | Partly fixed | New evidence without an attestation has a salt. Old entries, and those whose attestations are readable elsewhere, have none ([decision](../decisions/rationale-bundles.md)) | `TestGuessedEvidenceWithoutAttestationsDecryptsNoRationale` |
| V4-17 | Limit | Reworded changes share 128 failed attempts ([decision](../decisions/facts-that-validation-missed.md)) | `TestRewordedChangesShareALimitUnlessTheirContentIsAttested` |
| V4-2 | Fixed | A compressed stream is scanned or refused after any prefix ([decision](../decisions/linear-secret-scan.md)) | `TestEncodedStreamAfterAPrefixIsScannedOrRefused` |
| V4-3 | Fixed | The example agent sends large integers exactly | `TestLargeIntegerParametersAreSentExactly` |
| V4-4 | Fixed | The gate compares every value of a plan with the restricted names ([decision](../decisions/terraform-affected-names.md)) | `TestRestrictionCoversEachResourceThatNamesItsObject` |
| V4-8 | Fixed | A rejection cites every contradicted obligation, within the bound of V4-19 ([decision](../decisions/facts-that-validation-missed.md)) | `TestRejectionCitesEveryObligationThatAttestedRecordsContradict` |
| V4-9 | Fixed | An error that the judge attributes to its case is stored ([decision](../decisions/verdict-release.md)) | `TestRestartRepeatsAFailedCallOnlyAfterAFailedProbe` |
| V4-11 | Fixed | Only reports of a recovery end an outage ([decision](../decisions/outage-end.md)) | `TestLostObservationsDoNotEndAnOutage` |
| V4-13 | Fixed | The status has the exact entries with lost evidence, and names a silent departed validator | `TestLostEntriesOmitThoseBetweenTwoLosses` |
| V4-15 | Fixed | A backup depends on everything inside its location ([decision](../decisions/facts-that-validation-missed.md)) | `TestChangeInsideALocationOutdatesItsSubtree` |
| V4-25 | Fixed | The scrub compares each object with a local digest, and proves one that has none ([decision](../decisions/shard-adoption.md)) | `TestScrubFindsAForgedObjectAfterTheLossOfDataDirectories` |
| V4-32 | Refusal | Watermarks are signed. The first fix let peers overrule a true one, which a second model turned into a fork in the simulator. An unsigned one now binds each validator that may have written it ([decision](../decisions/shard-adoption.md)) | `TestUnsignedWatermarkBindsEachValidatorThatMayHaveWrittenIt` |
| V4-19 | Fixed | The search always ends with a citation or a refusal ([decision](../decisions/agents-only-judge.md)) | `TestObligationWithoutAttestorsIsAlwaysDecided` |
| V4-30 | Fixed | An epoch decides all proposals from before its change ([decision](../decisions/epoch-changes.md)) | `TestProposalsAroundAChangeAreDecidedByTheirFirstJudges` |
| V4-10 | Fixed | By default, an agent gets no call before its attempt is irrevocable ([decision](../decisions/verdict-release.md)) | `TestOrphanedAttemptReachesNoJudgeWithDependentCalls` |
| V4-12 | Refusal | The gate denies every authorization from before version 4 ([decision](../decisions/facts-that-validation-missed.md)) | `TestInheritedAuthorizationNeverPassesTheGate` |
| V4-16 | Refusal | An attested wrapper refuses the change ([decision](../decisions/facts-that-validation-missed.md)) | `TestWrappedRecordSupersedesAVerifiedBackup` |
| V4-18 | Refusal | `roles/viewer` escalates, because some of its permissions return keys ([decision](../decisions/attestors.md)) | `TestGrantOfTheViewerRoleEscalates` |
| V4-20 | Fixed | The ledger rejects the action ([decision](../decisions/rationale-bundles.md)) | `TestLedgerRejectsActionsThatCouldLoseUnconvertedRationales` |
| V4-23 | Fixed | Idle time does not count toward a proposal's age ([decision](../decisions/round-waits.md)) | `TestWideningDoesNotWaitForAnIdleBlock` |
| V4-24 | Fixed | The table lists what may be exempt ([decision](../decisions/terraform-affected-names.md)) | `TestChangeThatCanOutdateEvidenceIsNeverExempt` |
| V4-28 | Fixed | An idle judge is probed every 2 s ([decision](../decisions/status.md)) | `TestStatusReportsStoppedModels` |
| V4-31 | Fixed | Each silent validator costs one hedge delay ([decision](../decisions/client-retries.md)) | `TestEachSilentValidatorCostsOneHedgeDelay` |
| V4-33 | Limit | A silent departed validator may have the shard ([decision](../decisions/shard-adoption.md)) | `TestEarlierConfirmationOfALossNeedsMoreThanFMembers` |
| V4-34, V4-35 | Fixed | The false alarms are gone, and the diagnoses exist ([decision](../decisions/shard-adoption.md)) | `TestUnknownStorageClassIsReported` |
| V4-38 | Fixed | A call is repeated only after the ledger has counted it ([decision](../decisions/provider-failures.md)) | `TestSerialEndpointKeepsItsSlowCase` |
| V4-39 | Fixed | The simulated judge reads JSON Lines ([decision](../decisions/attestors.md)) | `TestJudgeReadsJSONLines` |
| V4-41 | Fixed | `recover` ignores the anchors that a predecessor planted ([decision](../decisions/shard-adoption.md)) | `TestRecoveryIgnoresTheAnchorsOfPredecessors` |
| V4-42 | Refusal | `export` opened only its last part | `export.txtar` |
| V4-43 | Refusal | Server-side apply keeps a `deletionTimestamp` in a new object, which then vanishes without a DELETE. The webhook refuses that creation | `TestCreationOfATerminatingObjectIsDenied` |
| V4-44 | Fixed | Terraform and the attestor had different names for one Kubernetes object, or for another provider's bucket | `TestChangeOfAnotherProviderAffectsTheAttestedName` |
| V4-46 | Partly fixed | Each judge call in progress held 160 KB ([decision](../decisions/memory-of-judge-calls.md)) | `TestCallInProgressHoldsNoEvidence` |
| V4-47 | Partly fixed | Timeouts learned of a slow quorum only from failed terms ([decision](../decisions/quorum-delay.md)) | `TestPausingSurvivorsOfAZoneLossEndNoTerm` |
| V4-48 | Fixed | The test counted the records of two outages as growth per request. It now bounds each field, and the sum in both later rounds | `TestStateDoesNotGrowWithHistory` |
| V4-57 | Fixed | A gateway that governance registered never took effect, and a gateway could evade the limit on variants by inventing callers ([decision](../decisions/gateway-role.md)) | `TestCallersShareTheVariantLimitOfTheirGateway` |
| V4-58 | Fixed | A draw omitted the pending observations, on which judges had failed, and repeated draws lowered the confidence ([decision](../decisions/sample-enlargement.md)) | `TestDrawCoversTheObservationsThatWerePending` |
| V4-59 | Fixed | A validator answered repeated judge calls with the cached failure ([measurement](../measurements/reproductions-0.4.md)) | `TestRepeatedCallReachesTheAgentOnlyAfterAFailure` |
| V4-61 | Fixed | A validator that had not seen a restriction refused its release as superseded ([check](../measurements/promise-check-new-features.md)) | `TestStaleValidatorDoesNotRefuseTheReleaseOfALaterRestriction` |

## The state at release 0.3

The first four states were open. Many of those bugs were partly fixed; the state is that of the remainder.

| State | Bugs | Meaning |
|---|---|---|
| Tried and failed | 36 | An attempt failed, or was undone because it caused a worse bug |
| No fix | 26 | Its record argues that no fix exists |
| Not reached | 40 | No fix of the remainder was attempted |
| Not reproduced | 2 | A part was seen once, and has no test |
| Kept as a cost | 2 | A cost of another fix, on the performance page |
| Manual corrected | 2 | The refusal is correct, and the manual was wrong |
| Fixed | 467 | Its record may name a cost or a limit of the fix |

| ID | State | Bug |
|---|---|---|
| AE6 | Tried and failed | [A finished handover is reported as unfinished in the next epoch](rationales.md#ae6-finished-handover-reported-again) |
| CA3 | Tried and failed | [The value of a sensitive output entered the log](terraform.md#ca3-sensitive-output-enters-log) |
| CA6 | Tried and failed | [An approved grant survived the suspension of `access`](ledger.md#ca6-approved-grant-survives-suspension) |
| CB7 | Tried and failed | [A copy of `tags_all` put a sensitive default tag into the log](terraform.md#cb7-copied-tags-all-leaks-default-tag) |
| CE10 | Tried and failed | [A merged sensitive policy entered the log at its removal](terraform.md#ce10-old-merged-policy-enters-log) |
| CG3 | Tried and failed | [A policy that moved to a new role counted as already granted](terraform.md#cg3-moved-admin-policy-can-be-approved) |
| CH2 | Tried and failed | [An unchanged policy with a computed role was refused](terraform.md#ch2-unchanged-policy-with-computed-role-refused) |
| CJ2 | Tried and failed | [The truncation check multiplies a slow provider's latency](agents.md#cj2-slow-provider-escalates-valid-proposals) |
| CJ5 | Tried and failed | [After a partition, commits waited for the connections to the agents](agents.md#cj5-agent-connection-delays-commits-after-heal) |
| CJ11 | Tried and failed | [After a partition, commits waited for the example agent's connection to its provider](agents.md#cj11-provider-connection-delays-commits-after-heal) |
| CM2 | Tried and failed | [A concurrent case could not use another's early padded request](agents.md#cm2-concurrent-case-loses-early-padded-request) |
| FE1 | Tried and failed | [D22e779 forks the log from a backup that precedes the upgrade](recovery.md#fe1-rollback-to-d22e779-forks) |
| FE2 | Tried and failed | [The data of an abandoned upgrade passes a later watermark of d22e779](recovery.md#fe2-abandoned-upgrade-passes-watermark) |
| HA1 | Tried and failed | [A proposal that was pending at a correction of ledger time committed twice](ledger.md#ha1-pending-proposal-commits-twice-after-a-correction) |
| ME2 | Tried and failed | [A restore dropped certified empty blocks](recovery.md#me1-me2-restore-drops-empty-blocks) |
| MF3 | Tried and failed | [Regressions of the first fixes of ME1, ME2 and ME4](recovery.md#mf1-to-mf5-watermark-regressions) |
| MF6 | Tried and failed | [An uncertified vote on entries ended the log after two lost disks](recovery.md#mf6-uncertified-vote-ends-the-log) |
| MG3, MG5 | Tried and failed | [An uncertified vote still blocked recovery](recovery.md#mg3-mg5-uncertified-vote-blocks-recovery) |
| MJ2 | Tried and failed | [Recovered validators waited for each other's timeouts](recovery.md#mj2-recovered-validators-end-no-term) |
| MJ5 | Tried and failed | [One crash stopped the log after a growth without first-start markers](recovery.md#mj5-new-members-without-markers-wait) |
| N17 | Tried and failed | [Lost objects were never rebuilt from the disks](archive.md#n17-objects-not-rebuilt-from-disks) |
| N25 | Tried and failed | [Large proposals got a lineage behind a slow link waived](outages.md#n25-flood-waives-slow-link) |
| OE2 | Tried and failed | [`recover` reported expired entries of a version 2 archive as lost](archive.md#oe2-recover-of-version-2-reports-expired-entries) |
| P3 | Tried and failed | [Late retries that missed their first decision](ledger.md#n30-late-retry-decided-twice) |
| P4 | Tried and failed | [A restart forgot an orphaned draw](ledger.md#p4-restart-forgets-a-draw) |
| P10 | Tried and failed | [A plan does not show all that its application does](terraform.md#p10-plan-omits-effects) |
| P11 | Tried and failed | [Go's Submit, the JavaScript client and the plain API store secrets](secret-scan.md#p11-clients-and-api-store-secrets) |
| P12 | Tried and failed | [A validator that is cut off serves revoked clients and redacted bytes](reads.md#p12-stale-validator-serves-redacted-bytes) |
| P14 | Tried and failed | [Overload collapses goodput when CPU time is short](overload.md#p14-overload-collapses-goodput) |
| P15 | Tried and failed | [`judge-overload` fails its gate, and a flood slows quiet clients](overload.md#p15-judge-overload-fails-its-gate) |
| P17, P22 | Tried and failed | [Faults of one lineage lower the cluster's throughput](overload.md#p17-p22-lineage-faults-lower-throughput) |
| P24 | Tried and failed | [A permitted leader timeout broke the 10 s, and a change closes admission](consensus.md#p24-long-leader-timeout) |
| R10 | Tried and failed | [A rolling restart delays a pending request by one judge time](agents.md#r10-restart-repeats-judge-calls) |
| Y5 | Tried and failed | [A sensitive default tag entered the log through its copies](terraform.md#y5-default-tag-leaks-through-copies) |
| C1x | No fix | [One silent validator kept reinstalled validators from signing](recovery.md#c1x-silent-validator-vetoes-reinstalled-hosts) |
| C2x | No fix | [A corrupt watermark needed a quorum of other witnesses](recovery.md#c2x-corrupt-watermark-needs-quorum) |
| C6x | No fix | [The first start failed with a read-only key directory](archive.md#c6x-read-only-key-directory) |
| CA4 | No fix | [Ordinary default tags made a valid rule escalate](terraform.md#ca4-default-tags-escalate-valid-rule) |
| CA9 | No fix | [Two liars made a search endless](reads.md#ca9-liars-make-searches-endless) |
| CB4 | No fix | [An update of a security group passed a new change freeze](policies.md#cb4-group-update-passes-change-freeze) |
| CJ8 | No fix | [Moving a calibration case to the present can invert its right answer](calibration.md#cj8-shifted-case-time-inverts-past-cases) |
| K5x | No fix | [A new proposal with old attestations waits for the object stores](ledger.md#k5x-new-proposal-waits-for-object-stores) |
| LB6 | No fix | [After a crash and a state transfer, a draw counted twice](ledger.md#lb6-restored-draw-is-counted-twice) |
| MB1 | No fix | [One corrupt watermark blocked a restarted quorum](recovery.md#mb1-corrupt-watermark-blocks-restarted-quorum) |
| ME4 | No fix | [A relocated validator adopted another's watermark of d22e779](recovery.md#me4-relocated-validator-adopts-obsolete-watermark) |
| MJ3 | No fix | [A late upgrade in a shared watermark directory did not replace a crashed validator](recovery.md#mj3-late-upgrade-in-shared-directory-waits) |
| N3 | No fix | [Reinstalled founders began a second history](recovery.md#n3-reinstalled-founders-fork) |
| N22 | No fix | [A partition removed the veto of the one lineage that was right](outages.md#n22-partition-removes-lineage-veto) |
| N82 | No fix | [On a busy cluster, agents that failed every call caused no outage](outages.md#n82-busy-cluster-failing-agents) |
| N93 | No fix | [Narrowings were refused](terraform.md#n93-narrowings-refused) |
| N107 | No fix | [Four validators with `f` = 1 cannot replace one](consensus.md#n107-four-validators-cannot-replace) |
| OA8 | No fix | [A read-only backup ignored later deletions and redactions](archive.md#oa5-oa8-backup-ignores-later-anchor) |
| OA10 | No fix | [The spool of rationales had no limit](rationales.md#oa10-rationale-spool-has-no-limit) |
| P2 | No fix | [A cluster restored from very recent copies began a second history](recovery.md#p2-restore-younger-than-watermark) |
| P6 | No fix | [One withheld vote delayed a suspension by 45 s](calibration.md#p6-withheld-vote-delays-suspension) |
| P7 | No fix | [Evidence that crashed a lineage's agents removed its veto](outages.md#p7-crashing-evidence-removes-veto) |
| P9 | No fix | [Dates and waivers after a correction of ledger time](ledger.md#p9-future-dates-after-a-correction) |
| P13 | No fix | [Retired keys pass an offline gate that has not seen the later epoch](verifiers.md#p13-retired-keys-pass-offline-gate) |
| T6 | No fix | [Narrowings in a replaced group were still refused](terraform.md#t6-narrowing-in-replaced-group-still-refused) |
| Y1 | No fix | [A hidden tag let a change pass a change freeze](policies.md#y1-hidden-tag-passes-change-freeze) |
| AG2 | Not reached | [A restarted successor reports a finished handover as unfinished](rationales.md#ag2-restarted-successor-reports-unfinished-handover) |
| AJ2 | Not reached | [A normal start beside a departed validator makes a backup unreadable](archive.md#aj2-normal-start-makes-backup-unreadable) |
| AK1 | Not reached | [A running replaced host makes a read-only backup unreadable](archive.md#ak1-replaced-host-makes-backup-unreadable) |
| AK3 | Not reached | [With unreadable old objects, a short read outage stops admission](archive.md#ak3-read-outage-with-cold-objects-stops-admission) |
| CB10 | Not reached | [One unknown CIDR hid a public one](terraform.md#cb10-unknown-list-hides-public-cidr) |
| CD2 | Not reached | [A postponed policy document hid a permanent grant](terraform.md#cd2-postponed-document-hides-grant) |
| CJ10 | Not reached | [One valid case that an agent always fails stops a collection](calibration.md#cj10-refused-valid-case-stops-collection) |
| CL5 | Not reached | [A plain SSM data source under a computed index makes a valid rule escalate](terraform.md#cl5-indexed-ssm-parameter-escalates-valid-rule) |
| CM3 | Not reached | [A missing route discards the judge calls in progress](agents.md#cm3-missing-route-discards-judge-calls) |
| CM4 | Not reached | [A malformed answer without a finish reason stops `judge collect`](calibration.md#cm4-malformed-answer-stops-calibration) |
| FE3 | Not reached | [A restart revokes a first start that was declared after the upgrade](recovery.md#fe3-restart-revokes-declared-first-start) |
| FE4 | Not reached | [A validator that was upgraded early in a shared watermark directory is no witness](recovery.md#fe4-early-upgrade-in-shared-directory-stalls) |
| FE5 | Not reached | [A string function or an override file hides `iam:*`](terraform.md#fe5-listed-functions-hide-admin-grant) |
| FE6 | Not reached | [A formatted constant beside a resource makes a valid rule escalate](terraform.md#fe6-formatted-sibling-escalates-valid-rule) |
| HA2 | Not reached | [After a correction of ledger time, every proposal searched the archive](ledger.md#ha2-correction-makes-every-proposal-search) |
| HA6 | Not reached | [The full certificate of a long-pending archived decision timed out](archive.md#ha6-long-pending-decision-has-no-full-certificate) |
| LC2 | Not reached | [A search did not report deleted entries with future dates](ledger.md#lc2-search-misses-deleted-future-dated-entries) |
| LF1 | Not reached | [Judge timeouts escalated a backlog at a heal](outages.md#lf1-judge-timeouts-escalate-backlog) |
| LG4 | Not reached | [Proposals escalate before slow probes have shown an outage](outages.md#lg4-slow-probes-escalate-before-outage) |
| LG5 | Not reached | [After an outage, cases on which a lineage hangs wait for ten deadlines](outages.md#lg5-hanging-case-waits-ten-deadlines) |
| MB2 | Not reached | [A validator that could not vote canceled the extended timeout](consensus.md#mb2-stalled-disk-cancels-extended-timeout) |
| MD4 | Not reached | [A holder of the first history kept running after a certified fork](recovery.md#md4-holder-of-first-history-keeps-running) |
| MG2 | Not reached | [A validator that skips terms alone stays unready](recovery.md#mg2-validator-skips-terms-alone) |
| MK2 | Not reached | [Restored founders without epoch proofs exit instead of waiting for a later member](recovery.md#mk2-founders-without-epoch-copy-exit) |
| MK3 | Not reached | [One corrected `watermark_directory` stalls an upgrade while a validator is down](recovery.md#mk3-corrected-watermark-directory-stalls-upgrade) |
| MK4 | Not reached | [A validator that catches up from a holder of a dropped chain exits](recovery.md#mk4-absent-validator-spreads-dropped-chain) |
| N14 | Not reached | [Retention left entries without their configuration or ballots](archive.md#n14-retention-leaves-incomplete-entries) |
| N74 | Not reached | [An outage of one object store overflowed its hot window](archive.md#n74-hot-window-overflows) |
| N84 | Not reached | [Large bundles took twice `memory_bytes`](overload.md#n84-large-bundles-exceed-the-memory-budget) |
| N94 | Not reached | [Rules that never act together were refused as one range](policies.md#n94-unrelated-rules-combined) |
| OD6 | Not reached | [Validators that missed the upgrade gave stale answers (fixed for version 2)](reads.md#od6-unupgraded-validators-prove-absence) |
| OE4 | Not reached | [An S3 store whose writes alone hang is reported after 60 s](archive.md#oe4-hanging-writes-are-reported-late) |
| P1 | Not reached | [Rationales had one copy (fixed for sealed ones)](rationales.md#p1-rationales-have-one-copy) |
| P20 | Not reached | [A read of archived evidence among liars can time out](archive.md#p20-subset-search-among-liars) |
| R3 | Not reached | [Repeated shards counted twice after growth](archive.md#r3-repeated-shards-after-growth) |
| RA3 | Not reached | [`search` fails on a backup that version 2 serves read-only](archive.md#ra3-search-fails-on-read-only-version-2) |
| SB3, SB4 | Not reached | [Limits that do not fit a small `memory_bytes`](overload.md#sb1-sb3-sb4-small-memory-budgets) |
| W1 | Not reached | [The straggler test left out proposals that reach their deadline](tests.md#w1-straggler-test-omits-deadlines) |
| Z3 | Not reached | [Wider rules refused evidence without a credential](secret-scan.md#z3-wider-rules-refuse-clean-evidence) |
| LG3 | Not reproduced | [Liars that admit a few calls may make a client's short calls time out](overload.md#lg3-intermittent-liars-fail-client-calls) |
| P23 | Not reproduced | [The load generator ran out of file descriptors](tests.md#p23-generator-exhausts-descriptors) |
| E5 | Kept as a cost | [The scan multiplied the CPU time of a decision](secret-scan.md#e5-scan-multiplies-cpu-per-decision) |
|  | Kept as a cost | [The secret scans lowered the capacity of one machine](secret-scan.md#scans-lower-one-machine-capacity) |
| OD2 | Manual corrected | [The manual omitted that an idle seal outdates a backup](archive.md#od2-idle-seal-invalidates-backup) |
| OE5 | Manual corrected | [The policy upgrade of a `dev` directory refused its own `votes.csv`](calibration.md#oe5-policy-upgrade-refuses-simulated-votes) |
| A1 | Fixed | [A handover archived zeros for evidence that still existed](archive.md#a1-zeros-for-recoverable-evidence) |
| A2 | Fixed | [Recover wrote nothing if one of t+1 stores lagged](archive.md#a2-recover-with-a-lagging-store) |
| A3 | Fixed | [Validators in a shared bucket overwrote each other's rationales](rationales.md#a3-shared-bucket-overwrites-rationales) |
| A4 | Fixed | [One unresponsive store delayed recover by 125 s](archive.md#a4-recover-waits-for-anchors) |
| A5 | Fixed | [A stale validator reverted the anchor of a shared bucket](archive.md#a5-stale-validator-reverts-shared-anchor) |
| A6 | Fixed | [A lost data directory hid rows of zeros](archive.md#a6-zero-filled-segments-forgotten) |
| A7 | Fixed | [A stale validator replaced the anchor of a later upload](archive.md#a7-stale-validator-reverts-upload-anchor) |
| A8 | Fixed | [Unreadable history and a stalled seal raised no alert](archive.md#a8-archive-errors-without-alert) |
| AB1 | Fixed | [After a change of size, `t+1` object stores lacked the rationales](rationales.md#ab1-rationales-lost-despite-supplements) |
| AB2 | Fixed | [A validator that was restored from a backup lacked its later rationales](rationales.md#ab2-backup-never-restores-rationales) |
| AB3 | Fixed | [A crash ended the repair of a lost object store](rationales.md#ab3-crash-ends-repair-of-rationales) |
| AB4 | Fixed | [The shards of an absent author's rationales were never repaired](rationales.md#ab4-shards-of-absent-author) |
| AB5 | Fixed | [A restoration abandoned a part whose other holder was down](rationales.md#ab5-restoration-skips-silent-holder) |
| AB6 | Fixed | [The next epoch cancelled the handover of rationales](rationales.md#ab6-next-epoch-cancels-handover) |
| AB7 | Fixed | [Rationales of late votes on a redacted entry reached peers](rationales.md#ab7-late-votes-escape-redaction) |
| AC1 | Fixed | [Reads from supplements stalled or failed](archive.md#ac1-reads-from-supplements-stall) |
| AC2 | Fixed | [Late uploads outlived retention](archive.md#ac2-late-uploads-outlive-retention) |
| AC3 | Fixed | [Peers kept the shards of a wholly redacted rationale part](rationales.md#ac3-shards-of-wholly-redacted-part-remain) |
| AC4 | Fixed | [A rationale part over 8 MiB had no shards and stopped the handover](rationales.md#ac4-oversized-rationale-part) |
| AC5 | Fixed | [A read-only backup's refusal of redacted evidence ended in a timeout](archive.md#ac5-backup-refusal-times-out) |
| AD1 | Fixed | [The handover omitted the rationales of a validator's last ballots](rationales.md#ad1-handover-omits-last-ballots) |
| AD2 | Fixed | [A vote could be sent before its rationale was durable](rationales.md#ad2-vote-precedes-sync-of-rationale) |
| AD3 | Fixed | [A rollback of an object store under load evaded the probe](archive.md#ad3-rollback-evades-probe) |
| AD4 | Fixed | [Errors and epoch changes delayed the supplements](archive.md#ad4-supplement-sweep-stalls) |
| AE1, AE2 | Fixed | [A slow committee counted as the silence of a departed validator](rationales.md#ae1-ae2-committee-delay-ends-handover) |
| AE3 | Fixed | [A successor that lost its object store did not repeat the handover](rationales.md#ae3-successor-loses-store-in-handover) |
| AE4, AE5 | Fixed | [Under load, holders collected no shards of earlier segments](archive.md#ae4-ae5-new-segments-starve-earlier-ones) |
| AF1 | Fixed | [One unreadable object made a whole store count as missing](archive.md#af1-unreadable-object-stops-probe) |
| AF2, AF4 | Fixed | [A loss of the successor's store after the copy did not repeat the handover](rationales.md#af2-af4-loss-at-end-of-handover) |
| AF3 | Fixed | [A finished handover is reported as unfinished in the next epoch](rationales.md#ae6-finished-handover-reported-again) |
| AF5 | Fixed | [A validator that resumes after a pause serves a redacted rationale](reads.md#af5-resumed-validator-serves-redacted-text) |
| AF6 | Fixed | [A rollback that lost only copied rationales did not repeat the handover](rationales.md#af6-rollback-loses-copied-rationales) |
| AF7 | Fixed | [One liar made holders withhold the rationale shards that they derived](rationales.md#af7-liar-makes-derived-shards-withheld) |
| AG1 | Fixed | [An object store that was lost during its rebuild counted as healthy](archive.md#ag1-loss-during-rebuild-counts-as-healthy) |
| AG3 | Fixed | [An unreadable first object made a whole store count as missing](archive.md#ag3-unreadable-first-object-counts-whole-store) |
| AH1 | Fixed | [A loss of the objects since the last snapshot left an absent author's shards unrepaired](archive.md#ah1-loss-after-snapshot-leaves-shards-unrepaired) |
| AI1 | Fixed | [Retention could delete held entries with future dates](ledger.md#ai1-retention-deletes-held-entries-with-future-dates) |
| AI2 | Fixed | [A repeated redaction got `not_found` after retention had deleted its entry](reads.md#ai2-repeated-redaction-fails-after-retention) |
| AJ1 | Fixed | [Read-only validators stayed in different epochs](archive.md#aj1-read-only-backup-ignores-epoch) |
| AJ3, AJ6 | Fixed | [`status` misjudged the recovery of a lineage](archive.md#aj3-aj6-recovery-of-a-lineage) |
| AJ4 | Fixed | [One failed read during a redaction made an intact object store count as lost](archive.md#aj4-rewritten-page-counts-as-lost) |
| AJ5 | Fixed | [Unreadable old objects stopped admission](archive.md#aj5-unreadable-old-objects-stop-admission) |
| AJ7 | Fixed | [A joining validator exited while `credential_process` failed](archive.md#aj7-joiner-exits-during-credential-outage) |
| AK2 | Fixed | [Fast clocks hid a loss from `recover`](archive.md#ak2-fast-clocks-hide-loss-from-recover) |
| AK4 | Fixed | [After a restart, a commit in another domain counted as a lineage's recovery](archive.md#ak4-other-domain-counts-as-recovery) |
| C3x | Fixed | [The configured leader timeout was ignored on slow links](consensus.md#c3x-configured-leader-timeout-ignored) |
| C4x | Fixed | [A mistyped name in `[peers]` passed a rolling restart](operations.md#c4x-unknown-peer-name) |
| C5x | Fixed | [A successor that stopped after its handover blocked every change](consensus.md#c5x-stopped-successor-blocks-changes) |
| C7x | Fixed | [A backup that follows the earlier manual did not continue on new hosts](recovery.md#c7x-backup-without-watermarks) |
| C8x | Fixed | [A change was accepted although an added validator had never started](rationales.md#c8x-change-during-handover-after-growth) |
| C9x | Fixed | [`preflight` ignored the peers of a moved cluster](operations.md#c9x-preflight-of-moved-cluster) |
| C10x | Fixed | [A client with only genesis could not read a backup from before a key rotation](archive.md#c10x-new-client-and-rotated-backup) |
| CA1 | Fixed | [JavaScript rejected every committed grant](verifiers.md#ca1-javascript-rejects-committed-grants) |
| CA2 | Fixed | [A plan with a denied change exited as approved](terraform.md#ca2-denied-plan-exits-as-approved) |
| CA5 | Fixed | [A plain SSM parameter made unrelated changes escalate](terraform.md#ca5-plain-parameter-escalates-plan) |
| CA7 | Fixed | [The example agent endorsed after most of a JSON prompt was dropped](agents.md#ca7-agent-endorses-truncated-json) |
| CA8 | Fixed | [The JavaScript client retried with an unregistered key until its timeout](verifiers.md#ca8-javascript-client-retries-refused-key) |
| CA10 | Fixed | [A withheld "false" asserted a change freeze](policies.md#ca10-withheld-negation-asserts-freeze) |
| CA11 | Fixed | [The JavaScript client returned a receipt without its epoch proofs](verifiers.md#ca11-javascript-returns-receipt-without-epochs) |
| CA12 | Fixed | [`record` timed out with `t` API ports unreachable](reads.md#ca12-unreachable-endpoints-stall-quorum-reads) |
| CA13 | Fixed | [`explain` did not show that operators had denied an escalation](operations.md#ca13-explain-omits-resolution) |
| CA14 | Fixed | [On a slow link, `audit` reported that no quorum confirmed the end of the log](reads.md#ca14-slow-link-reports-stale-end) |
| CA15 | Fixed | [The JavaScript client retried an oversized bundle](verifiers.md#ca15-javascript-client-retries-oversized-bundle) |
| CB1 | Fixed | [A null tag let a rule pass a change freeze](policies.md#cb1-null-tag-passes-change-freeze) |
| CB2 | Fixed | [A rate limit caused a livelock in the example agent](agents.md#cb2-rate-limit-livelocks-example-agent) |
| CB3 | Fixed | [A deletion under a hidden legal hold could be approved](policies.md#cb3-derived-name-lets-legal-hold-be-approved) |
| CB5 | Fixed | [The allowlist of settings admitted passwords in a Kubernetes Secret](secret-scan.md#cb5-setting-prefix-hides-password) |
| CB6 | Fixed | [The ARN of a target group was refused as a secret key](secret-scan.md#cb6-target-group-arn-refused) |
| CB8 | Fixed | [A sensitive output with the members `id` and `arn` hid nothing](terraform.md#cb8-output-with-id-and-arn-leaks-member) |
| CB9 | Fixed | [An apostrophe in a CEL comment made JavaScript reject valid receipts](verifiers.md#cb9-comment-in-match-fails-javascript) |
| CD1 | Fixed | [A rule resource passed the change freeze of its group](policies.md#cd1-separate-rule-passes-frozen-group) |
| CD3 | Fixed | [Values beyond 4 KiB hid a legal hold](policies.md#cd3-large-tags-hide-legal-hold) |
| CD4 | Fixed | [A sensitive policy entered the log through `source_policy_documents`](terraform.md#cd4-merged-document-leaks-sensitive-policy) |
| CD5 | Fixed | [`get ID --wait` timed out for an archived decision](reads.md#cd5-get-wait-misses-archived-decision) |
| CD6 | Fixed | [Terraform source with a comment was refused as a plan](terraform.md#cd6-terraform-comment-refused-as-plan) |
| CD7 | Fixed | [`LegalHold = "disabled"` blocked a deletion](policies.md#cd7-disabled-hold-blocks-deletion) |
| CD8 | Fixed | [JavaScript refused a `match` that converts Unix seconds](verifiers.md#cd8-javascript-refuses-timestamp-conversion) |
| CD9 | Fixed | [The example agent abstained on Hindi evidence](agents.md#cd9-agent-abstains-on-hindi-evidence) |
| CD10 | Fixed | [A narrowing that merged two statements was refused](terraform.md#cd10-narrowing-across-statements-refused) |
| CD11 | Fixed | [A sensitive account and the keys of sensitive tags entered the log](terraform.md#cd11-sensitive-account-and-tag-keys-enter-log) |
| CD12 | Fixed | [A tag named `resource` hid a change freeze](policies.md#cd12-resource-tag-hides-change-freeze) |
| CE1 | Fixed | [An unchanged inline policy was refused](terraform.md#ce1-postponed-read-refuses-unchanged-policy) |
| CE2 | Fixed | [The plan that ends a change freeze was refused](policies.md#ce2-freeze-tag-cannot-be-removed) |
| CE3 | Fixed | [A tag that mentioned a freeze blocked a group's rules](policies.md#ce3-tag-that-mentions-freeze-blocks-rules) |
| CE4 | Fixed | [`lookup` hid a public CIDR](terraform.md#ce4-lookup-hides-public-cidr) |
| CE5 | Fixed | [Common expressions hid a permanent grant](terraform.md#ce5-common-expressions-hide-admin-grant) |
| CE6 | Fixed | [A name beside an encoded password made a grant escalate](terraform.md#ce6-output-sibling-escalates-grant) |
| CE7 | Fixed | [A shared base document escalated](terraform.md#ce7-shared-base-document-escalates) |
| CE8 | Fixed | [A Secret template with a note was refused](secret-scan.md#ce8-secret-template-with-note-refused) |
| CE9 | Fixed | [JavaScript refused `string` of a timestamp](verifiers.md#ce9-javascript-refuses-string-of-timestamp) |
| CF1 | Fixed | [A second `record --failed` was dropped](ledger.md#cf1-second-failure-is-not-recorded) |
| CF2 | Fixed | [The UI did not mark the approval of a harmful escalation](operations.md#cf2-ui-omits-label-of-approval) |
| CF3 | Fixed | [The scan missed three forms of credentials, and refused grant types](secret-scan.md#cf3-scan-misses-stack-parameters) |
| CF4 | Fixed | [`search --domain` omitted entries until the validators were upgraded](reads.md#cf4-domain-search-before-upgrade) |
| CF5 | Fixed | [The manual gave wrong advice on submitting again](operations.md#cf5-wrong-advice-on-submitting-again) |
| CG1 | Fixed | [A freeze tag that named a contact let a rule pass](policies.md#cg1-freeze-with-contact-passes-gate) |
| CG2 | Fixed | [Evidence that only referred to a stack password was refused](secret-scan.md#cg2-stack-parameter-reference-refused) |
| CG4 | Fixed | [A freeze could not end while another tag mentioned it](policies.md#cg4-freeze-with-contact-tag-cannot-end) |
| CG5 | Fixed | [An empty override document hid each statement with a Sid](terraform.md#cg5-empty-override-hides-admin-grant) |
| CG6 | Fixed | [A lifted freeze blocked the rules of its group](policies.md#cg6-lifted-freeze-blocks-rules) |
| CG7 | Fixed | [JavaScript took a missing CEL conversion for a mismatch](verifiers.md#cg7-javascript-missing-conversion-counts-as-mismatch) |
| CG8 | Fixed | [`judge cases` failed when retention deleted a segment](calibration.md#cg8-cases-since-fails-during-retention) |
| CH1 | Fixed | [A comparison with an unknown ID selected the wrong statement](terraform.md#ch1-id-comparison-shows-wrong-grant) |
| CH3 | Fixed | [A tag that refers to a freeze calendar blocked rules](policies.md#ch3-referral-clause-blocks-unfrozen-group) |
| CH4 | Fixed | [Placeholders for stack passwords were refused](secret-scan.md#ch4-stack-password-placeholders-refused) |
| CH5 | Fixed | [A quoted stack password counted as an expression](secret-scan.md#ch5-quoted-stack-password-enters-log) |
| CH6 | Fixed | [A link to a freeze calendar made rules escalate](policies.md#ch6-link-to-freeze-calendar-escalates) |
| CH7 | Fixed | [A second status tag lifted an active freeze](policies.md#ch7-status-tag-overrides-active-freeze) |
| CI1 | Fixed | [The monitor sampled a node that was not fully initialized](tests.md#ci1-monitor-sampled-a-partly-initialized-node) |
| CJ1 | Fixed | [A provider's outage was recorded as calibration votes](calibration.md#cj1-provider-failure-recorded-as-calibration-vote) |
| CJ3 | Fixed | [A CIDR from a plain SSM data source made a valid rule escalate](terraform.md#cj3-ssm-data-source-escalates-valid-rule) |
| CJ4 | Fixed | [The JavaScript client kept trying every unreachable validator](verifiers.md#cj4-javascript-failover-repeats-unreachable-zone) |
| CJ6 | Fixed | [An error advised operators to record an outage as abstentions](calibration.md#cj6-error-advises-to-record-outage-as-abstention) |
| CJ7 | Fixed | [`log`, `audit` and `escalations list --from` failed if only one validator answered](operations.md#cj7-log-fails-with-one-validator) |
| CJ9 | Fixed | [`explain` listed a gate that had passed under "denied claims"](operations.md#cj9-explain-lists-passed-gate-as-denied) |
| CK1 | Fixed | [A parameter change made judges assess proposals twice](agents.md#ck1-epoch-change-judges-proposals-twice) |
| CL1 | Fixed | [Early counting requests filled the provider's queue](outages.md#cl1-early-counts-escalate-burst) |
| CL2 | Fixed | [A constant beside a resource in an object made a valid rule escalate](terraform.md#cl2-sibling-of-resource-escalates-valid-rule) |
| CL3 | Fixed | [A heredoc in the other branch of a known condition hid `iam:*`](terraform.md#cl3-heredoc-sibling-hides-admin-grant) |
| CL4 | Fixed | [A role's partly unknown `inline_policy` hid `iam:*` in a `.tf.json` file](terraform.md#cl4-json-inline-policy-hides-admin-grant) |
| CL6 | Fixed | [An interrupted generation without a finish reason became a calibration vote](calibration.md#cl6-partial-answer-recorded-as-calibration-vote) |
| CL7 | Fixed | [The example agent aborted a request that its provider left unread for 5 s](agents.md#cl7-queued-request-aborted-after-five-seconds) |
| CM1 | Fixed | [An early padded request without a timeout made every proposal escalate](agents.md#cm1-slow-padded-request-escalates-every-proposal) |
| CM5 | Fixed | [Three tests of `judge/remote` failed for a user without root](tests.md#cm5-partition-tests-fail-without-root) |
| CM6 | Fixed | [The slowest agent sent a padded request for every case](agents.md#cm6-slowest-agent-pads-every-case) |
| D1 | Fixed | [A profile of few cases had no drift test of the committee](calibration.md#small-profile-has-no-drift-test) |
| E1 | Fixed | [An AWS key pair entered the log](secret-scan.md#e1-aws-key-pair-enters-log) |
| E2 | Fixed | [Kubernetes Secrets and delimited gzip records entered the log](secret-scan.md#e2-kubernetes-secrets-and-gzip-records-enter-log) |
| E3 | Fixed | [Hedges canceled every long scan](secret-scan.md#e3-hedges-cancel-long-scan) |
| E4 | Fixed | [One client's short scans delayed all others](secret-scan.md#e4-short-scans-block-other-clients) |
| E6 | Fixed | [Scans at the ingress exceeded the memory budget and delayed other clients](secret-scan.md#e6-scans-exceed-memory-and-delay-proposals) |
| E7 | Fixed | [New rules refused evidence without a credential](secret-scan.md#e7-new-false-refusals) |
| FA1 | Fixed | [`first-start` had no effect beside a corrupt watermark](recovery.md#fa1-first-start-beside-corrupt-watermark) |
| FA2 | Fixed | [A validator that restarted across its removal omitted its recent rationales](rationales.md#fa2-restarted-departed-validator-omits-rationales) |
| FA3 | Fixed | [Peers held no shards of rationales from a handover](rationales.md#fa3-late-handover-has-one-copy) |
| FB2 | Fixed | [A Secret template with a placeholder in its host was refused](secret-scan.md#fb2-host-setting-refused) |
| FB3 | Fixed | [A padded request blocked the example agent for a minute](agents.md#fb3-padded-request-blocks-agent) |
| FC1 | Fixed | [A comparison in a `.tf.json` file hid a grant](terraform.md#fc1-json-comparison-hides-admin-grant) |
| FC2 | Fixed | [A freeze tag that began with a URL let a rule pass](policies.md#fc2-leading-url-hides-active-freeze) |
| FD1 | Fixed | [Validators evicted the last readable copies of unreadable objects](archive.md#fd1-unreadable-prefix-lets-validators-evict) |
| FD2 | Fixed | [A function call in a `.tf.json` file hid a grant or a CIDR](terraform.md#fd2-json-function-hides-admin-grant) |
| FD3 | Fixed | [The loop read a restoration's parts while a job wrote them](rationales.md#fd3-data-race-in-rationale-restoration) |
| FD4 | Fixed | [After a restart, object stores with unreadable older objects counted as healthy](archive.md#fd4-failed-record-lookup-passes-probe) |
| G1 | Fixed | [An access key took the account of another provider block](terraform.md#g1-access-key-in-other-account) |
| G2 | Fixed | [A module's local name for the provider hid the root's role](terraform.md#g2-provider-local-name) |
| G3 | Fixed | [A new grant counted as a narrowing of one in another account](terraform.md#g3-grant-of-other-account-narrows) |
| G4 | Fixed | [Policies of one name in two accounts collided](terraform.md#g4-policy-names-collide-across-accounts) |
| G5 | Fixed | [A template's variables, a number and a URL's token entered the log](terraform.md#g5-unmarked-plan-secrets) |
| G6 | Fixed | [Timeouts of the example agent's API got its lineage waived](outages.md#g6-agent-timeouts-waive-lineage) |
| G8 | Fixed | [The JavaScript client never finished a slow upload](verifiers.md#g8-javascript-client-never-uploads-large-bundle) |
| G9 | Fixed | [A narrowing was refused if its role was replaced](terraform.md#g9-narrowing-with-replaced-role) |
| G9 | Fixed | [An attribute named sensitive, or a long evidence file name, blocks a plan](terraform.md#g9-sensitive-attribute-and-long-file-name) |
| G10 | Fixed | [Simulated judges missed a hold in UTF-16, and records after the 64th](tests.md#g10-simulated-judges-misread) |
| G11 | Fixed | [A refused change could be approved after its fourth submission](terraform.md#g11-refused-plan-becomes-approvable) |
| G12 | Fixed | [An upgraded development cluster refused its own votes file](tests.md#g12-dev-votes-file) |
| H2 | Fixed | [Clocks that were ahead at the first block were never corrected](ledger.md#h2-wrong-clock-at-first-start) |
| H3 | Fixed | [The log refused everything when real time reached a corrected period](ledger.md#h3-correction-revokes-current-expiries) |
| H6 | Fixed | [A moved validator never learned a missed epoch](consensus.md#h6-moved-validator-misses-epoch) |
| H7 | Fixed | [A validator never rejoined over a slow link](consensus.md#h7-transfer-timeout-on-slow-link) |
| H8 | Fixed | [A short clock jump after a claim blocked all proposals](ledger.md#h8-clock-jump-after-claim) |
| H9 | Fixed | [A shorter cooldown ended earlier counts](ledger.md#h9-shorter-cooldown-ends-counts) |
| H10 | Fixed | [An agent's `JUDGE_TIMEOUT` or `JUDGE_UNAVAILABLE` evaded the attempt limit](agents.md#h10-agent-failure-reasons) |
| HA3 | Fixed | [An extended leader timeout delayed commits after a heal](consensus.md#ha3-extended-timeout-after-heal) |
| HA4, MB5 | Fixed | [Restored validators never caught up from one survivor](consensus.md#ha4-survivor-lacks-snapshot-certificate) |
| HA5 | Fixed | [One brief clock error lowered throughput for good](ledger.md#ha5-correction-disables-undecided-time) |
| HB1 | Fixed | [A retry drew every judge again within one counted attempt](agents.md#hb1-retry-calls-the-judge-again) |
| HB2 | Fixed | [An undecodable rationale discarded a rejection](ledger.md#hb2-undecodable-rationale-discards-rejection) |
| HB3 | Fixed | [A crash lost the rationale of a committed vote](rationales.md#hb3-crash-loses-signed-rationale) |
| HB4 | Fixed | [One transient agent error escalated a backlog at its first deadline](outages.md#hb4-transient-error-escalates-a-backlog) |
| HB5 | Fixed | [Briefly cutting off a backlogged lineage escalated its backlog](outages.md#hb5-partition-escalates-a-backlog) |
| HB6 | Fixed | [A few slow clocks hid a lineage outage](outages.md#hb6-slow-clocks-hide-an-outage) |
| HB7 | Fixed | [A redaction delayed the shards of new rationales](reads.md#hb7-redaction-delays-new-shards) |
| HC1, HC2 | Fixed | [A late retry searched from a time that nothing enforced](reads.md#hc1-hc2-unenforced-search-bounds) |
| HC3 | Fixed | [An epoch change ended a validator that awaited a writable watermark directory](consensus.md#hc3-epoch-change-ends-waiting-validator) |
| HC4 | Fixed | [An epoch change stopped the log while `credential_process` failed](consensus.md#hc4-epoch-change-during-credential-outage) |
| K1x | Fixed | [An endless response canceled every honest hedge](overload.md#k1x-endless-response-cancels-honest-hedges) |
| K2x | Fixed | [One slow route held a large submission for 60 s](overload.md#k2x-slow-ingress-blocks-large-submit) |
| K3x | Fixed | [One liar made the retry of a commit invalid](overload.md#k3x-one-validator-makes-retry-invalid) |
| K4x | Fixed | [Reading commands failed without a quorum](reads.md#k4x-reads-fail-without-quorum) |
| K6x | Fixed | [`get` denied another client's archived commit](reads.md#k6x-get-denies-archived-commit) |
| L1 | Fixed | [A rule for other resources blocked an approval](ledger.md#l1-unmatched-domain-blocks-approval) |
| L2 | Fixed | [A postdated commit passed the online gate after its window](ledger.md#l2-postdated-commit-passes-online-gate) |
| L3 | Fixed | [800 other actions hid a forbidden one from the check of approvals](policies.md#l3-padded-grant-evades-approval-check) |
| LB1 | Fixed | [One lineage's outage postponed the escalations that another caused](outages.md#lb1-outage-postpones-unrelated-escalation) |
| LB2 | Fixed | [A mistyped `direction` evaded the check of approvals](policies.md#lb2-mistyped-direction-evades-rule) |
| LB3 | Fixed | [The age of an attestation identified a calibration case](calibration.md#lb3-attestation-age-identifies-calibration-case) |
| LB4 | Fixed | [`explain` reported a withdrawal that the gate ignored](operations.md#lb4-explain-reports-withdrawal-that-gate-ignores) |
| LB5 | Fixed | [After a second short clock error, every proposal searched the archive](ledger.md#lb5-second-clock-error-makes-every-proposal-search) |
| LB7 | Fixed | [One withheld vote delayed the suspension of a profile of few cases](calibration.md#lb7-withheld-vote-delays-suspension-of-small-profile) |
| LC1 | Fixed | [A correction postponed a membership change during an outage](ledger.md#lc1-correction-postpones-membership-change) |
| LC3 | Fixed | [An epoch change hid an outage for good](outages.md#lc3-epoch-change-hides-an-outage) |
| LC4 | Fixed | [Quarantined validators could refute a rejection](calibration.md#lc4-quarantined-validators-refute-rejections) |
| LD1 | Fixed | [Values that an executor may read differently evaded a rule](policies.md#ld1-all-ports-range-evades-rule) |
| LD2 | Fixed | [Verifier-js rejected the escalation of a large grant](verifiers.md#ld2-javascript-rejects-escalation-of-large-grant) |
| LD3 | Fixed | [A recovered lineage's final error postponed an escalation](outages.md#ld3-recovered-lineage-postpones-escalation) |
| LE1 | Fixed | [Removing a stopped validator during a clock error stopped the log](consensus.md#le1-removal-of-stale-validator-stops-log) |
| LE2 | Fixed | [A proposal that crashes a lineage's agents was never decided](outages.md#le2-crashing-case-is-never-decided) |
| LE3 | Fixed | [An epoch change admitted proposals and then escalated them](outages.md#le3-reopened-admission-escalates-valid-proposals) |
| LE4 | Fixed | [Cutting off a zone escalated the backlog](outages.md#le4-zone-partition-escalates-backlog) |
| LE5 | Fixed | [The start of an agent outage escalated part of a backlog](outages.md#le5-start-of-agent-outage-escalates-backlog) |
| LE6 | Fixed | [A final error waited for ten deadlines if the agents refuse the probe case](outages.md#le6-agent-without-probe-postpones-escalation) |
| LE7 | Fixed | [An escalation after a redaction was explained as a revocation](reads.md#le7-redaction-reported-as-revocation) |
| LF2 | Fixed | [An agent outage just before the deadline escalated valid proposals](outages.md#lf2-agent-outage-just-before-deadline) |
| LF3 | Fixed | [A refused probe counted as a working model](outages.md#lf3-refused-probe-counts-as-working-model) |
| LF4 | Fixed | [The waiver of a removed lineage prevented automatic waivers](outages.md#lf4-waiver-of-removed-lineage) |
| LF5 | Fixed | [A backlog escalated while the returning lineage judged it](outages.md#lf5-returning-lineage-escalates-backlog) |
| LG1 | Fixed | [A backlog escalated if the returning lineage needed over 10 s for a call](outages.md#lg1-slow-returning-lineage-escalates-backlog) |
| LG2 | Fixed | [An upgrade during an outage could give different snapshots](outages.md#lg2-upgrade-during-outage-diverges) |
| MB3 | Fixed | [A validator whose watermark write hung counted as healthy](recovery.md#mb3-stalled-watermark-counts-as-healthy) |
| MB4 | Fixed | [Censoring leaders stopped commits for 12 to 17 s after a heal](consensus.md#mb4-censoring-leaders-exceed-ten-seconds) |
| MC1 | Fixed | [Restored validators with corrupt watermarks forked the log](recovery.md#mc1-corrupt-watermarks-fork) |
| MC2 | Fixed | [A small `segment_bytes` caused endless seals, or none](archive.md#mc2-small-segment-bytes) |
| MC4 | Fixed | [A stalled watermark closed the API at an epoch change](recovery.md#mc4-stalled-watermark-reported-as-data-directory) |
| MD1 | Fixed | [A lost watermark was replaced with one that was too low](recovery.md#md1-rewritten-watermark-too-low) |
| MD2 | Fixed | [Validators whose keys share a directory overwrote one watermark](recovery.md#md2-shared-watermark-directory) |
| MD3 | Fixed | [`status` omitted a failing `watermark.epoch`](recovery.md#md3-epoch-record-error-unreported) |
| MD5 | Fixed | [A validator with a frozen watermark disk ignored SIGTERM](recovery.md#md5-stalled-watermark-blocks-shutdown) |
| MD6 | Fixed | [A start did not wait for the watermark in the object store](recovery.md#md6-start-ignores-unread-object-store) |
| MD7 | Fixed | [The watermark of a failed term counted for the next term's entry](recovery.md#md7-watermark-of-an-orphaned-entry) |
| ME1 | Fixed | [A restore dropped certified empty blocks](recovery.md#me1-me2-restore-drops-empty-blocks) |
| ME3 | Fixed | [A stalled archive directory ended the validators at an epoch change](recovery.md#me3-stalled-archive-directory-blocks-epoch-change) |
| ME5 | Fixed | [A key rotation left a first-start marker](recovery.md#me5-key-rotation-leaves-first-start-marker) |
| ME6 | Fixed | [An unread watermark beside a backup of version 1 counted as a first start](recovery.md#me6-unread-watermark-counts-as-first-start) |
| MF1, MF2, MF4, MF5 | Fixed | [Regressions of the first fixes of ME1, ME2 and ME4](recovery.md#mf1-to-mf5-watermark-regressions) |
| MG1 | Fixed | [The record of a term delayed its first vote on entries](recovery.md#mg1-term-record-delays-vote-on-entries) |
| MG4 | Fixed | [A relocated validator adopted another's watermark of d22e779](recovery.md#me4-relocated-validator-adopts-obsolete-watermark) |
| MH1 | Fixed | [One restored watermark overrode intact ones](recovery.md#mh1-restored-watermark-overrides-intact-ones) |
| MH2 | Fixed | [An absent leader certified a vote that its signers had dropped](recovery.md#mh2-absent-leader-certifies-dropped-vote) |
| MH3 | Fixed | [Reinstalled validators forgot votes that a leader still held](recovery.md#mh3-reinstalled-voters-forget-held-votes) |
| MJ1 | Fixed | [Relocated validators with data of version 3 adopted another's watermark of d22e779](recovery.md#mj1-upgraded-data-adopts-ownerless-watermark) |
| MJ4 | Fixed | [A validator that had the entry vouched for a dropped chain](recovery.md#mj4-witness-vouches-for-dropped-chain) |
| MK1 | Fixed | [A retried upgrade ignored the watermarks that d22e779 had written since the first attempt](recovery.md#mk1-retried-upgrade-ignores-later-watermark) |
| N1, R8, H1 | Fixed | [The ledger wrote entries that no verifier accepted](outages.md#n1-waiver-of-quarantined-lineage) |
| N2 | Fixed | [A redaction made unrelated history unreadable](reads.md#n2-redaction-withholds-unrelated-history) |
| N4 | Fixed | [A hanging object store stopped the local watermark](recovery.md#n4-hanging-object-store-stops-watermark) |
| N5 | Fixed | [A restart dropped committed blocks](consensus.md#n5-restart-drops-committed-blocks) |
| N6 | Fixed | [A repaired block made the next start drop every later block](consensus.md#n6-repaired-block-drops-later-blocks) |
| N7 | Fixed | [A restart at the end of an epoch stopped the log](consensus.md#n7-restart-at-epoch-end-stops-log) |
| N8 | Fixed | [`history_complete` was reported before repaired shards were synced](archive.md#n8-complete-before-sync) |
| N9 | Fixed | [`history_complete` ignored stored proposals](archive.md#n9-complete-omits-pending-shards) |
| N10 | Fixed | [`least_redundancy` was too high after a shrink](archive.md#n10-redundancy-ignores-earlier-codes) |
| N11 | Fixed | [One liar completed `member handover` for others](rationales.md#n11-liar-completes-handover) |
| N12 | Fixed | [A restart deleted the last copy of history](archive.md#n12-restart-evicts-unarchived-history) |
| N13 | Fixed | [Corruption that the scrub had found was forgotten](archive.md#n13-scrubbed-corruption-is-forgotten) |
| N15, N62, N100 | Fixed | [`recover` relied on an outdated anchor](archive.md#n15-n62-n100-stale-anchor) |
| N16, N88, N99 | Fixed | [`recover` failed on throttled, unresponsive and shared stores](archive.md#n16-n88-n99-recover-faulty-stores) |
| N18 | Fixed | [A corrupt snapshot part voided all later snapshots](archive.md#n18-snapshot-parts-not-scrubbed) |
| N19 | Fixed | [A corrupt tree node stopped sealing](archive.md#n19-corrupt-tree-node-stops-sealing) |
| N20 | Fixed | [Two restarts lost rationales](rationales.md#n20-rationales-lost-after-restart) |
| N21 | Fixed | [A late upload lost rationales after a parameter change](archive.md#n21-late-build-uses-current-parameters) |
| N23 | Fixed | [One pushback got a working lineage waived](outages.md#n23-pushback-waives-lineage) |
| N24 | Fixed | [A burst that filled `max_concurrency` got a busy lineage waived](agents.md#n24-probe-beyond-max-concurrency) |
| N26 | Fixed | [A commit despite a lineage's recorded dissent](ledger.md#n26-commit-despite-unconfirmed-dissent) |
| N27 | Fixed | [`judge collect` recorded an outage as abstentions](calibration.md#n27-collect-records-outage) |
| N28 | Fixed | [`judge collect` recorded votes under other validators](calibration.md#n28-collect-attributes-votes) |
| N29, N30, H4, H5, N54 | Fixed | [Late retries that missed their first decision](ledger.md#n30-late-retry-decided-twice) |
| N31, N57, N50, P5 | Fixed | [Quorums that were not `f+1` validators](verifiers.md#n31-one-validator-counts-twice) |
| N32, N56 | Fixed | [Retired committees at the online gate](verifiers.md#n32-executor-accepts-retired-checkpoint) |
| N33 | Fixed | [A citation inside a record met an obligation](policies.md#n33-citation-inside-a-record) |
| N34 | Fixed | [A deletion passed for another account](terraform.md#n34-deletion-in-other-account) |
| N35 | Fixed | [A grant was certified for one account and applied to another](terraform.md#n35-grant-in-other-account) |
| N36 | Fixed | [A sensitive rule hid port 22 from `0.0.0.0/0`](terraform.md#n36-sensitive-rule-hides-violation) |
| N37 | Fixed | [A grant on an incomplete ARN committed](terraform.md#n37-incomplete-arn) |
| N38 | Fixed | [Grants of permission-changing actions committed](policies.md#n38-permission-changing-grant) |
| N39 | Fixed | [Three rules that overlap in part exceeded a /24](policies.md#n39-overlapping-port-ranges) |
| N40 | Fixed | [Removing a protection tag was exempt](policies.md#n40-protection-tag-removal-exempt) |
| N41 | Fixed | [`resolve --plan` approved a foreign change that passed the gate alone](terraform.md#n41-foreign-change-in-plan) |
| N42 | Fixed | [A decision with a large receipt could not be labelled or resolved](calibration.md#n42-large-receipt-cannot-be-labelled) |
| N43 | Fixed | [`governance show` and `sign` hid fields of a policy](operations.md#n43-draft-review-omits-fields) |
| N44 | Fixed | [An agent's abstention reason switched off the attempt limit](ledger.md#n44-agent-reason-evades-attempt-limit) |
| N45 | Fixed | [No canary was decided while commits continued](calibration.md#n45-canaries-undecided-while-commits-continue) |
| N46 | Fixed | [A validator that endorsed every canary was not excluded](calibration.md#n46-canary-endorser-not-excluded) |
| N47 | Fixed | [Canaries reported the wrong hypothetical outcome](calibration.md#n47-canary-outcome-without-confirmations) |
| N48, N102 | Fixed | [`recount` excluded the wrong validators, or aborted](calibration.md#n48-n102-recount) |
| N49, N51, N52, N112, G7 | Fixed | [Searches that did not prove what they said](reads.md#n49-stale-search-proves-absence) |
| N53 | Fixed | [A repeated action that had left the hot window](ledger.md#n53-repeated-action-after-window) |
| N55 | Fixed | [A shorter execution window expired earlier commits](ledger.md#n55-shorter-execution-window) |
| N58 | Fixed | [A damaged cursor restarted the executor at index 0](verifiers.md#n58-executor-accepts-damaged-cursor) |
| N59 | Fixed | [The example agent endorsed after its model read 4,096 tokens of 117 KB](agents.md#n59-agent-endorses-truncated-prompt) |
| N60 | Fixed | [A revoked client read later evidence](reads.md#n60-revoked-client-reads-later-evidence) |
| N61 | Fixed | [A redacted item was uploaded after its redaction](reads.md#n61-redacted-item-uploaded) |
| N63 | Fixed | [Addresses, notes and reasons enter entries without a scan](secret-scan.md#n63-notes-and-reasons-are-not-scanned) |
| N64 | Fixed | [Sensitive values entered the log](terraform.md#n64-sensitive-values-enter-log) |
| N65 | Fixed | [The scan misses Kubernetes Secrets, ordinary passwords, dumps and undecodable streams](secret-scan.md#n65-scan-misses-ordinary-secrets) |
| N66 | Fixed | [A certificate written through a link was readable by all](verifiers.md#n66-certificate-through-link) |
| N67 | Fixed | [One client's expiring requests stopped the log](overload.md#n67-expiring-requests-stop-the-log) |
| N68 | Fixed | [Canceled evidence reads stopped commits](overload.md#n68-canceled-reads-stall-commits) |
| N69 | Fixed | [A predicate in `JudgeCase` evaded the cost limit and stopped the log](policies.md#n69-predicate-evades-cost-limit) |
| N70 | Fixed | [An epoch change stopped the log while the object stores were down](consensus.md#n70-epoch-change-waits-for-object-stores) |
| N71 | Fixed | [Adding a validator stopped all with a small hot window](archive.md#n71-growth-stops-small-hot-window) |
| N72 | Fixed | [Validators that missed an epoch delayed commits after a heal](consensus.md#n72-epoch-poll-delays-commits) |
| N73 | Fixed | [Large scopes stopped commits at each configuration change](overload.md#n73-large-scopes-stall-commits) |
| N74b | Fixed | [An overfull window trimmed unsealed entries](archive.md#n74b-full-window-trims-unsealed-entries) |
| N75 | Fixed | [Claims entered a full hot window without limit](archive.md#n75-claims-exceed-the-hot-window) |
| N76 | Fixed | [Sealing stopped after a shrink with `t` object stores down](archive.md#n76-sealing-stops-after-shrink) |
| N77 | Fixed | [Some founders did not rejoin after a lost disk](recovery.md#n77-founder-cannot-rejoin) |
| N78 | Fixed | [New votes with the same verdicts did not renew a profile](calibration.md#n78-recollected-votes) |
| N79 | Fixed | [A returning lineage never judged the proposals that waited for it](outages.md#n79-returning-lineage) |
| N80 | Fixed | [A rate limit escalated valid proposals at their first deadline](outages.md#n80-rate-limit-escalates) |
| N81 | Fixed | [A backlogged proposal escalated when its last endorsements arrived](outages.md#n81-backlog-escalates-before-confirmations) |
| N83 | Fixed | [A stalled disk buffered writes without limit](consensus.md#n83-stalled-disk) |
| N85 | Fixed | [One client filled `max_pending_per_ingress`](overload.md#n85-one-client-fills-the-pending-limit) |
| N86, N87 | Fixed | [Clients on a slow link or a slow validator](overload.md#n86-hedges-starve-slow-link) |
| N87 | Fixed | [Slow object stores made `search` time out](reads.md#n87-slow-object-stores-fail-search) |
| N89, N113 | Fixed | [The JavaScript client hung, or timed out](verifiers.md#n89-javascript-client-hangs-or-times-out) |
| N90 | Fixed | [The secret scan panics on a truncated escape](secret-scan.md#n90-secret-scan-panics) |
| N91 | Fixed | [One saved plan had a different digest in each command](terraform.md#n91-unstable-plan-digest) |
| N92 | Fixed | [Identifiers and password metadata are refused as credentials](secret-scan.md#n92-identifiers-refused-as-credentials) |
| N95 | Fixed | [Targeted plans were rejected as edited](terraform.md#n95-targeted-plan-rejected) |
| N96 | Fixed | [A policy's update collided with itself](terraform.md#n96-policy-collides-with-itself) |
| N97 | Fixed | [`allowed_account_ids = [var.x]` bound no account](terraform.md#n97-allowed-account-variable) |
| N98 | Fixed | [The gate's timeout ended `show -json`](operations.md#n98-timeout-ends-show) |
| N101 | Fixed | [`get ID` failed for archived entries under `--read-only`](archive.md#n101-read-only-get-by-id) |
| N103 | Fixed | [A removed operator's signature displaced a valid one](consensus.md#n103-removed-operator-displaces-signature) |
| N104 | Fixed | [A change was accepted during an incomplete handover](rationales.md#n104-change-during-handover) |
| N105 | Fixed | [After a replacement, the votes file in force was refused](calibration.md#n105-votes-file-after-replacement) |
| N106 | Fixed | [`--byzantine` could not change `f` of a calibrated log](consensus.md#n106-byzantine-count) |
| N108 | Fixed | [Parameter limits were skipped until the upgrade was signed](consensus.md#n108-parameter-limits-before-upgrade) |
| N109 | Fixed | [A draft of 5,000 resolutions outgrew the file limit](consensus.md#n109-resolution-draft-size) |
| N110 | Fixed | [An action of 85 KB was refused](consensus.md#n110-action-field-limit) |
| N111 | Fixed | [Clients refused a bundle within a raised limit](consensus.md#n111-bundle-within-raised-limit) |
| N114 | Fixed | [The JavaScript and Go verifiers disagreed](verifiers.md#n114-javascript-and-go-verifiers-disagree) |
| N115 | Fixed | [`resolution_of` ignored `wait_ms`](operations.md#n115-resolution-lookup-ignores-wait) |
| N116 | Fixed | [A usage error ignores --json](operations.md#n116-usage-error-ignores-json) |
| N117 | Fixed | [A lineage that erred as calibrated was reported as deviating](calibration.md#n117-sound-lineage-reported-as-deviating) |
| N118 | Fixed | [An agent could recognize every calibration case](calibration.md#n118-agent-recognizes-calibration) |
| OA1 | Fixed | [`status` counted excluded validators as usable](calibration.md#oa1-status-ignores-exclusions) |
| OA2 | Fixed | [`judge collect --generate` failed on an upgraded log](calibration.md#oa2-generated-cases-after-upgrade) |
| OA3 | Fixed | [A validator that could not write its watermark counted as healthy](recovery.md#oa3-unwritable-watermark-counts-as-healthy) |
| OA4 | Fixed | [`log` failed at random after retention](archive.md#oa4-log-starts-at-deleted-entry) |
| OA5 | Fixed | [A read-only backup ignored later deletions and redactions](archive.md#oa5-oa8-backup-ignores-later-anchor) |
| OA6 | Fixed | [A change of weight or lineage refused every collected votes file](calibration.md#oa6-weight-change-refuses-votes) |
| OA7 | Fixed | [`--retained-votes` installed profiles from failed judge calls](calibration.md#oa7-retained-votes-accept-failed-calls) |
| OA9 | Fixed | [Uploads of rationales cleared the object store's error](rationales.md#oa9-rationale-uploads-clear-the-store-error) |
| OA11 | Fixed | [Sporadic S3 errors repeated the check of all objects](archive.md#oa11-sporadic-errors-repeat-the-sweep) |
| OB1 | Fixed | [The handover omitted spooled rationales](rationales.md#ob1-handover-omits-spool) |
| OB2 | Fixed | [The successor's own slow upload ended the wait for a handover](rationales.md#ob2-slow-upload-ends-handover) |
| OB3 | Fixed | [A redaction removed equal rationales of other entries from the shards](rationales.md#ob3-redaction-removes-equal-texts) |
| OB4 | Fixed | [A hanging object store counted as a holder](rationales.md#ob4-hanging-store-counts-as-holder) |
| OB5 | Fixed | [A removal soon after a redaction lost rationales of other entries](rationales.md#ob5-removal-after-redaction) |
| OB6 | Fixed | [One failed read left the archive alert firing](archive.md#ob6-failed-read-back-leaves-alert-firing) |
| OB7 | Fixed | [`preflight` passed another validator's data](operations.md#ob7-preflight-passes-foreign-data-directory) |
| OC1 | Fixed | [`judge cases --since` exported a harmful case as valid](calibration.md#oc1-since-lets-approval-override-label) |
| OC2 | Fixed | [`canary --generate` named the policies of genesis](calibration.md#oc2-generated-canaries-name-genesis-policies) |
| OD1 | Fixed | [`status --json` omitted `missing_supplements`](archive.md#od1-status-omits-missing-supplements) |
| OD3 | Fixed | [`status` reported a recovered lineage as blocking](outages.md#od3-recovered-lineage-stays-blocking) |
| OD4 | Fixed | [A running departed validator made a read-only backup unreadable](archive.md#od4-departed-validator-makes-backup-unreadable) |
| OD5 | Fixed | [The history was unreadable if a new epoch never certified a block](archive.md#od5-epoch-without-block-is-unreadable) |
| OD7 | Fixed | [Restored founders exited instead of waiting for a later member](recovery.md#od7-restored-founders-exit-before-later-member) |
| OE1 | Fixed | [`audit --state` failed once retention had deleted its last entry](archive.md#oe1-audit-state-fails-after-retention) |
| OE3 | Fixed | [`preflight` passed moved data without a watermark](recovery.md#oe3-preflight-passes-data-without-watermark) |
| P8 | Fixed | [Fingerprints gave false attempts to new changes](ledger.md#p8-false-cooldown-counts) |
| P16 | Fixed | [Memory grew by 6 MiB a minute, and once exceeded the budget](overload.md#p16-memory-grows) |
| P18 | Fixed | [No term started if three rounds took more than 2.1 s](consensus.md#p18-slow-rounds-start-no-term) |
| P19 | Fixed | [One lost bundle stopped the log](archive.md#p19-lost-bundle-stops-sealing) |
| P21 | Fixed | [A liar could end a term with the complaints of restarted validators](consensus.md#p21-restarted-validators-complain) |
| P25 | Fixed | [The example agent voted on a prompt that may have been truncated](agents.md#p25-agent-without-usage) |
| R1 | Fixed | [`governance suspend` reported an earlier entry](consensus.md#r1-suspend-reports-earlier-entry) |
| R2 | Fixed | [A key rotation stopped a moved cluster](consensus.md#r2-key-rotation-stops-moved-cluster) |
| R4 | Fixed | [`status` passed after the revocation of an obligation's only attestor](operations.md#r4-status-after-attestor-revocation) |
| R5 | Fixed | [`--place-hold` released an earlier hold of the same name](consensus.md#r5-place-hold-releases-hold) |
| R6 | Fixed | [A resumed audit passed a log that was rolled back](operations.md#r6-audit-resumes-on-rolled-back-log) |
| R7 | Fixed | [`preflight` passed another log's genesis against a running cluster](operations.md#r7-preflight-passes-foreign-genesis) |
| R9 | Fixed | [Restored founders never found the validator that had the log](recovery.md#r9-restore-misses-joined-validator) |
| R11 | Fixed | [`recount` and `redact` read a stale log](reads.md#r11-redact-and-recount-read-stale-log) |
| R12 | Fixed | [A backup from before a key rotation could not be read](archive.md#r12-backup-unreadable-after-key-rotation) |
| RA1 | Fixed | [A postponed parameter change made judges assess proposals twice](agents.md#ra1-postponed-change-judges-proposals-twice) |
| RA2 | Fixed | [A partition of 7 s discarded the judge calls in progress](agents.md#ra2-short-partition-discards-judge-calls) |
| SB1 | Fixed | [Limits that do not fit a small `memory_bytes`](overload.md#sb1-sb3-sb4-small-memory-budgets) |
| SB2 | Fixed | [One client's compressible bundles closed admission for the others](overload.md#sb2-compressible-bundles-close-admission) |
| SB5 | Fixed | [A Go client with one endpoint stalls after an overload](overload.md#sb5-client-with-one-endpoint-stalls) |
| SB6 | Fixed | [Clients retried a bundle that no validator had the memory for](overload.md#sb6-client-retries-a-bundle-above-the-memory-budget) |
| SC1 | Fixed | [After an overload, one liar kept a Go client paced](overload.md#sc1-liars-control-a-clients-rate) |
| SC2 | Fixed | [The queue of TLS handshakes locked out new clients](overload.md#sc2-handshake-queue-locks-out-clients) |
| SC3 | Fixed | [With slow evidence and a light load, a quarter of the calls timed out](overload.md#sc3-shared-backoff-fails-calls-during-slow-evidence) |
| T1 | Fixed | [A member `terraform.plan` bypassed the list of known actions](policies.md#t1-plan-member-bypasses-action-list) |
| T2 | Fixed | [A valid predicate no longer compiled](policies.md#t2-computed-index-does-not-compile) |
| T3 | Fixed | [`judge collect` hid errors that are final for live proposals](calibration.md#t3-collect-hides-case-errors) |
| T4 | Fixed | [New access counted as a narrowing](terraform.md#t4-new-access-counts-as-narrowing) |
| T5 | Fixed | [A sensitive value entered the log through default tags](terraform.md#t5-sensitive-default-tags-enter-log) |
| T7 | Fixed | [Calibration requests always expired in 60 s](calibration.md#t7-calibration-expiry) |
| T8 | Fixed | [An agent's error evaded the attempt limit](ledger.md#t8-agent-error-evades-attempt-limit) |
| T9 | Fixed | [A combined rule revealed a sensitive port](terraform.md#t9-sensitive-port-leaks-through-split) |
| T10 | Fixed | [An unconverted index bound the wrong account](terraform.md#t10-unconverted-index-binds-wrong-account) |
| U1 | Fixed | [A view of the page is outdated without a mark](operations.md#u1-view-is-silently-outdated) |
| U2 | Fixed | [Repeating a search or an index sends no request](operations.md#u2-repeated-search-sends-no-request) |
| U3 | Fixed | [A search seems to show that an approved, applied change never happened](reads.md#u3-search-misses-approved-and-applied-changes) |
| U4 | Fixed | [Lists omit a harmful label that is on another page](calibration.md#u4-lists-omit-harmful-labels) |
| U5 | Fixed | [A group of escalations vanishes with its latest member](operations.md#u5-group-vanishes-with-its-latest-member) |
| U6 | Fixed | [The page and explain omit withdrawals, denied claims and labels](operations.md#u6-explain-omits-withdrawals) |
| U7 | Fixed | [An edited address, or a search on a stopped cluster, shows a false state](operations.md#u7-edited-address-shows-false-state) |
| W2 | Fixed | [Some simulator tests depend on their seed](tests.md#w2-simulator-tests-depend-on-their-seed) |
| W2 | Fixed | [The race run skipped the slow peer](tests.md#w2-race-run-skips-slow-peer) |
| W3 | Fixed | [The chaos checker excused too much](tests.md#w3-checker-excuses-too-much) |
| W4 | Fixed | [The leak test and the archive test were loose](tests.md#w4-leak-and-archive-tests-are-loose) |
| W5 | Fixed | [Fault runs omitted retention and most operators' actions](tests.md#w5-fault-runs-omit-governance) |
| X1 | Fixed | [After a removal, rationales kept only one copy](rationales.md#x1-removal-leaves-rationales-with-one-copy) |
| X2 | Fixed | [A missing or mistyped member evaded the check of approvals](policies.md#x2-type-error-evades-approval-check) |
| X3 | Fixed | [The example of `declog dev` was refused after the upgrade of the policies](tests.md#x3-dev-example-refused-after-policy-upgrade) |
| X4 | Fixed | [Recover ignored all current stores, and wrote redacted evidence](archive.md#x4-recover-prefers-departed-stores) |
| Y2 | Fixed | [Restored founders with corrupt watermarks began a second history](recovery.md#y2-corrupt-watermark-fork) |
| Y3 | Fixed | [A read-only first-start marker let reinstalled founders fork](recovery.md#y3-read-only-marker-fork) |
| Y4 | Fixed | [After a removal, a change was accepted during an incomplete handover](rationales.md#y4-removal-skips-handover-check) |
| Y6 | Fixed | [`--upgrade` skipped the limit on `leader_timeout_ms`](consensus.md#y6-upgrade-skips-leader-timeout-limit) |
| Y7 | Fixed | [An account ID with a leading zero bound nothing](terraform.md#y7-account-with-leading-zero-escalates) |
| Y8 | Fixed | [`preflight` failed a reinstalled founder of a moved cluster](operations.md#y8-preflight-of-reinstalled-moved-host) |
| Z1 | Fixed | [One client's queued scans delayed other clients' large bundles](secret-scan.md#z1-queued-scans-delay-other-clients) |
| Z2 | Fixed | [Other spellings of a Kubernetes Secret entered the log](secret-scan.md#z2-kubernetes-secret-variants-enter-log) |
| Z4 | Fixed | [The page refused searches on read-only validators](archive.md#z4-page-refuses-search-on-read-only-validators) |
| Z5 | Fixed | [A view whose request hung was not marked as outdated](operations.md#z5-hanging-request-leaves-view-unmarked) |
|  | Fixed | [A clock error logged a false `outage_ended`](outages.md#clock-error-ends-an-outage) |
|  | Fixed | [A credential in a policy, exemption or name entered the log](secret-scan.md#governance-texts-are-not-scanned) |
|  | Fixed | [A cut-off read-only validator passed the read barrier](archive.md#read-only-validator-passes-read-barrier) |
|  | Fixed | [A date without hyphens made a grant last one hour](policies.md#date-without-hyphens-shortens-grant) |
|  | Fixed | [A diverged validator kept voting and serving](recovery.md#diverged-validator-keeps-voting) |
|  | Fixed | [A read-only `audit` failed on backups of different times](archive.md#ab-backups-of-different-times) |
|  | Fixed | [A redaction could keep a proposal pending forever](reads.md#redaction-during-the-wait-for-confirmations) |
|  | Fixed | [A replaced leader kept overdue ballots](consensus.md#replaced-leader-keeps-overdue-ballots) |
|  | Fixed | [A restarted ingress admitted a full burst](overload.md#restart-admits-a-full-burst) |
|  | Fixed | [A single resolution failed although the earlier answer was the same](ledger.md#repeated-answer-fails-single-resolution) |
|  | Fixed | [An ephemeral resource with `count = 0` escalated its plan](terraform.md#ephemeral-resource-without-instances) |
|  | Fixed | [An exempt alarm could overwrite an existing one](terraform.md#exempt-alarm-overwrites-alarm) |
|  | Fixed | [An idle replica kept a second copy of the catalog](overload.md#idle-replica-keeps-buffers) |
|  | Fixed | [Each start left 4 MiB outside the hot window's count](archive.md#restarts-leave-preallocated-space) |
|  | Fixed | [Lost evidence made `redact` fail for every other entry](reads.md#ab-lost-evidence-blocks-redaction) |
|  | Fixed | [Oversized Bloom filters made a segment unsearchable](reads.md#oversized-filters-fail-search) |
|  | Fixed | [Seals kept an idle log busy](archive.md#seals-keep-an-idle-log-busy) |
|  | Fixed | [Simulated evidence was refused by a cluster with the earlier policies](tests.md#simulated-evidence-of-earlier-policies) |
|  | Fixed | [Some spellings in a `match` made JavaScript reject valid receipts](verifiers.md#cel-literals-fail-javascript) |
|  | Fixed | [The backlog of a returning lineage escalated at its deadline](outages.md#backlog-after-an-outage-escalates) |
|  | Fixed | [The fix of P1 kept a validator with an intact object store incomplete](rationales.md#ab-intact-store-awaits-rationales) |
|  | Fixed | [The storage tests could deadlock](tests.md#flaky-crash-recorder-deadlock) |
|  | Fixed | [Timeouts of a lineage's judges evaded the attempt limit](ledger.md#judge-timeouts-evade-the-attempt-limit) |
|  | Fixed | [`TestEvaluateOnClusters` failed at random](tests.md#flaky-live-evaluation-test) |
|  | Fixed | [`TestQuietClientUsesOneIngress` failed on busy CPUs](tests.md#flaky-quiet-client-test) |
|  | Fixed | [`dev` did not start after an edit of its genesis](tests.md#dev-with-edited-genesis) |
|  | Fixed | [`member prepare` marked a first start for a key that had signed](recovery.md#member-prepare-repeats-first-start) |
|  | Fixed | [`preflight` failed on busy peers](tests.md#flaky-preflight-of-busy-peers) |
|  | Fixed | [`record` refused a deletion plan older than 24 hours](terraform.md#record-refuses-old-deletion-plan) |
|  | Fixed | [`status` exited with 0 on a cluster that could not commit or serve its history](operations.md#status-exits-with-0) |
