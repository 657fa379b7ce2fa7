# L30: a proposal that an epoch change drops uses an attempt (open)

A known issue of release 0.4.

**Why it stays.** Validators release their verdicts on such a proposal. A leader can read the dissents and leave them out, so the ledger cannot know that there were none. An uncounted drop would be a further draw, and the manual promises that there is none.
Withholding all verdicts while an epoch ends would avoid both, but stops commits for as long as the slowest earlier proposal takes, which the manual excludes too. No fix was built.

**Test.** `TestProposalThatAnEpochDropsKeepsItsAttempts`, an expected failure.
