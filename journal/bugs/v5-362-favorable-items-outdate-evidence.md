# V5-362: Favorable items beyond the attempt limit outdate older evidence (open)

**Found** during the fix of [V5-360](v5-360-favorable-evidence-blocks-others.md), and widened by a model that tested it.

**Symptom.** A proposal beyond the attempt limit has a favorable attested note, or a favorable item for each obligation. The gate then denies an authorization on older evidence as `EVIDENCE_TOO_OLD`, until it has new evidence.
A note outdates only the evidence of the same change. An item that is dated ahead outdates evidence until its date.

**Cause.** Such an item can report a hold that only a judge can read, and no judge sees a proposal beyond the limit. So the ledger records it as a possible objection.

**A failed attempt.** The first fix of V5-360 discarded every item that met its predicate. A status with a hold in a remark then withdrew nothing, and a deletion on older evidence passed the gate.

**Why it stays.** Only a judge can tell the favorable item from that one, and asking the judges gives draws beyond the limit. A vote that states whether all obligations are met would narrow the refusal, but not remove it, and was not built.

**Test.** `TestFavorableNoteBeyondTheLimitBlocksNoAuthorization`, an expected failure.
