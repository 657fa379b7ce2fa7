# V6-300: a dissent that outlasted its epoch could lose its rationale

Found by a model [on real processes](../measurements/faults-after-the-hard-cases.md). No release had it.

**Symptom.** A validator rejected a proposal that the end of the epoch then dropped. It restarted, and its judge endorsed the retry.
The entry had the rejection, as it must, but no digest and no text. That held for all 101 such votes.

**Cause.** The validator [called its judge again](../decisions/calls-across-epochs.md#attempts) to get a text, and fell back on the bare stored vote if the verdict differed.
That rested on a wrong belief: the store keeps the text under the vote's digest, also across an epoch.

**Fix.** A stored dissent is repeated without a call in any epoch, as after a restart. The second call is deleted. A failure of that call could also have replaced the stored rejection.

**Test.** `TestRejectionOfADroppedProposalIsRepeatedInTheNextEpoch` now reads the text from another validator.
