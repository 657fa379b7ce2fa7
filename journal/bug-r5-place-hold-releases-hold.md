# R5: `--place-hold` released an earlier hold of the same name

**Found** by a model that tested the operator's tools.

**How it showed.** A second hold with the same name and a later index replaced the first, and retention deleted held entries. The signers read only that a hold was placed.

**Cause.** A hold is set by its name.

**Fix.** Drafts and the ingress refuse to narrow a hold without its release. The ledger is unchanged, so stored actions replay.

**Test.** `TestHoldIsNarrowedOnlyWithItsRelease`.

**Cost.** Narrowing a hold takes a new name and the release of the old one.
