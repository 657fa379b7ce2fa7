# N42: a decision with a large receipt could not be labelled or resolved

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
