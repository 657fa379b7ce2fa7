# V5-442: A lying leader can choose among the samples of a draw (open)

**Found by** a model that read the code, as a lead. Another model reproduced it in a test of the sampling, but not on real processes.

**Symptom.** The leader that orders a draw can keep the judges' errors out of the sample more often than the confidence allows, so the profile can be too weak. It must know which observations the judges got wrong.

**Cause.** The seed is the hash of the draw's entry. The leader chooses that entry's height, and by its choice of ballots the ledger time, and can compute each resulting sample first.

**Designs that were not built.**

- A seed from a random field of the signed action leaves validators no choice. But the operator who drafts the action could then try any number of seeds, which [the design](../decisions/observation.md) excludes.
- Mixing in later entries only passes the choice to a later leader.
- A sound seed needs two actions: the draw commits to a secret, and the operators reveal it once the entry is final. That is a new kind of governance action, which needs a test by another model.

**Workaround.** Draw while a trusted validator leads, or calibrate on labelled cases.

**Test.** `TestLeaderCannotChooseASampleWithoutErrors`, an expected failure.
