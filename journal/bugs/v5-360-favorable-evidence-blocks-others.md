# V5-360: Favorable evidence beyond the attempt limit blocked other authorizations

**Found** by a model that tested the fix of [V5-131](v5-131-further-wrong-passes.md), which caused it.

**How it showed.** A client without an approval submitted a deletion four times, with only a newer status that reports no hold. The gate then denied the owner's valid commit as `EVIDENCE_TOO_OLD`.
If such a status was dated 25 minutes ahead, the gate also denied commits on new evidence.

**Cause.** The ledger sees no evidence, so it recorded every attested item of a proposal beyond the attempt limit as a possible objection.

**Fix.** The escalation awaits an objection check. Each validator evaluates the obligations without its judge, and cites the contrary items or abstains. The ledger records an item of an obligation only if more than `f` validators cite it.
The check is complete with more than `2f` answers, or more than `f` that cite nothing. If it is incomplete at the judge timeout, all items count. The entry is the same as before, and the check uses no attempt.

**Test.** `TestOnlyContraryItemsBeyondTheLimitOutdateOlderEvidence`, and `TestRejectionCitesEveryObligationThatAttestedRecordsContradict` for the validator's vote. `TestValidatorsCheckObjectionsBeyondTheAttemptLimitWithoutTheirJudges` runs the voter in the simulator, and fails if that sends no vote.

**Cost.** Such an escalation takes one more round of ballots, and every validator reads its bundle.

**Rejected designs.**

- A flag in the evidence summary: validators check the summary against the manifest, without the content of the items.
- Limiting the recorded time to ledger time: under an attestor's fast clock, evidence from before a real hold would pass. A contrary item keeps its date, as in a refusal.
- Votes only if the summary lacks an obligation's item: a client could add any old approval.

## A wrong pass that the fix caused

A model that tested it attested a status that meets the predicate, but reports a hold in a remark. Within the limit, the judges refuse that and older evidence is withdrawn. Beyond it, the check discarded the item, and a deletion on older evidence passed the gate.
Items are now discarded only if no judge would have seen them: the bundle lacks an obligation's attested item, or more than `f` validators reject it (`TestItemThatOnlyAJudgeCouldFindContraryOutdatesOlderEvidenceBeyondTheLimit`).
Favorable items that a judge might have read therefore still outdate older evidence ([V5-362](v5-362-favorable-items-outdate-evidence.md)).
