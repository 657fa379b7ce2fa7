# V5-21: a team approved a refused change, or the proposal of a revoked key

Found by a model that tested calibration and reviewers.

**Symptom.** A change was refused three times for `total_exposure`, escalated at the attempt limit, and one reviewer approved it. A proposal of a leaked key was approved once its client had a new key.

**Cause.** A team could approve whatever no check forbade. The ledger checked only the obligations that fail whatever the evidence, and looked the client up by its name.

**Fix.** From version 5 on, the entry must prove that it is eligible. If a policy covers its action and resource, more than `f` validators, and so an honest one, must have endorsed it under the current policy. Its signature must verify under the client's current key. The reasons `revoked`, `attempt_limit` and `evidence_omitted` can only be denied.
Requiring endorsements only of a change that matches a domain would not do: one further member in the content makes it match none. The check is outside `State.Apply` and `CheckReviewers`, which also serve old blocks and receipts.

**Test.** `TestTeamApprovesOnlyWhatTheEntryProvesEligible`, in which version 4 accepts each approval that version 5 refuses.

**Cost.** Only operators approve in a suspended or uncalibrated domain, a change of a covered action that misses its domain's `match`, or after a new policy or key. Approvals from before the upgrade stay valid for their execution window.

**What the first fix missed.** A model that tested it found two gaps.

- A resubmission without the cited hold got the reason `evidence_omitted` only if it would have committed. If a lineage abstained, a team could approve it. Every escalation with votes now gets that reason (`TestEscalationThatOmitsACitedItemSaysSo`).
- An attestor's key could be replaced between the escalation and the approval. The ledger now remembers each such change for 90 days, by domain and configuration (the case "replaced attestor"). It knows none from before version 5.
