# V5-278: a lineage's outage in one domain blocked `sample` in another

Found by a model that tested the operators' tools.

**Symptom.** A firewall proposal waited for a lineage, without a deadline. `sample export` of the observed domain of deletions then timed out.

**Cause.** A sample is final once no observation from before its draw is pending, but the command waited for all pending proposals.

**Fix.** The status has the range of the pending observations, which always have a deadline, and `sample` waits for that. It is present even if empty, so that a validator of release 0.4 is not taken for one without any.

**Test.** `TestSampleDoesNotWaitForAProposalOfAnotherDomain`, which fails without the fix, and `TestPendingHeightsTellObservationsFromOtherProposals`.
