# N42: a decision with a large receipt could not be labelled or resolved

Found by a model that followed up the leads of other tests.

**Symptom.** After 108 rotations of operator keys, or with 512 long citations in one entry, `label` and `escalations resolve` failed on the size limit. The gate then passed a harmful commit.

**Cause.** Such an action carried the whole receipt within 96 KiB. The proof of its configuration grows with every change of the operators, and holds the client's scope.

**Fix.** Validators computed the entry, so they need only the entry, its inclusion proof and the checkpoint. Operators still verify the whole receipt before they sign.
Such an action may have 252 KiB, and above 96 KiB it gets a ballot of its own. `ApplyInVersion2` keeps the old limits for old blocks.

**Tests.** `TestDecisionIsLabelledAndResolvedAfterManyChangesOfTheOperators`, `TestCommitWith800LongCitationsIsLabelled`.

**What remains.** An entry with more than about 850 distinct citations of the maximum length exceeds a ballot; `TestCommitThatExceedsABallotIsLabelled` is expected to fail. A suspension withdraws such a commit.
The leaf hash covers the whole entry, so no proof can omit its citations. A limit on the vote table would let liars displace honest votes. Compressed or multi-part actions were not built: they would let a liar make every validator decode or store megabytes.

**Cost.** Blocks of version 3.
