# N109: a draft of 5,000 resolutions outgrew the file limit

**Found** by a model that tested membership and governance.

**How it showed.** After 30 epochs the draft had 584 MiB, and `show` refused it.

**Cause.** Each receipt repeated all epoch proofs.

**Fix.** The group holds the epoch proofs and each configuration's approvals once. Dropping the epoch proofs altogether failed the reproduction, because the draft's base configuration lacks them. Earlier drafts still open.

**Test.** `TestDraftStoresSharedProofsOnce`.

**Cost.** Signers need this release for a new draft of a group.
