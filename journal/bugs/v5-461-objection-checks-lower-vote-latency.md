# V5-461: objection checks lowered the measured latency of the judges

**Found** as a lead by a model that read the fix of [V5-360](v5-360-favorable-evidence-blocks-others.md), which caused it. It was reproduced on the ledger alone. No release had it.

**Symptom.** One proposal beyond the attempt limit lowered each validator's vote timeout from 8 s to 7.5 s. That timeout only decides when a panel is widened, so a client could cause needless calls of the judges, but no wrong decision.

**Cause.** The ledger timed every vote, also those of an objection check, which calls no judge.

**Fix.** It no longer times them. Only protocol version 5 has objection checks, so no earlier replay changes.

**Test.** `TestObjectionCheckChangesNoVoteLatency`, which fails without the fix.

**Cost.** None. A rejection of an unmet obligation also needs no judge, and is still timed, because the ledger cannot tell it from a judge's.
