# L30: a proposal that an epoch change dropped used an attempt

A known issue of releases 0.4 and 0.5.

**Cause.** Validators release their verdicts on such a proposal. A leader can read the dissents and leave them out, so the ledger cannot know that there were none, and an uncounted drop would have been a further draw.

**Fix.** The retry continues the same draw. The ledger counts the dropped proposal only until that is decided, and validators keep their dissents on disk meanwhile.
[The decision](../decisions/calls-across-epochs.md#attempts) has the rule and the other options.

**What still counts.** A retry that fails under another profile or panel, as after a replacement, was a second draw and counts as one. So does a drop without a retry within 2 minutes.

**Tests.** `TestProposalThatAnEpochDropsKeepsItsAttempts`, `TestDroppedProposalWithoutARetryUsesAnAttempt`, `TestRetryThatFailsBeforeOtherJudgesIsASecondAttempt` and `TestRejectionOfADroppedProposalIsRepeatedInTheNextEpoch`, with three mutants.

**Cost.** About 110 bytes of the snapshot for each dropped proposal, until its retry is decided.
