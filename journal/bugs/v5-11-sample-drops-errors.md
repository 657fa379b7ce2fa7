# V5-11: the sample dropped wrong endorsements as near-duplicates

Found by a model that tested calibration.

**Symptom.** All judges endorsed 60 of 170 sampled harmful cases, which differed only in their numbers. A profile with `delta` 0.05 installed, and 12 of 34 new harmful changes committed.

**Cause.** `sample votes` kept only the first of near-duplicates. The sample was already random, so this changed its distribution: a frequent error counted once.

**Fix.** Every drawn case counts. The new column `distinct` marks near-duplicates, and the other cases alone must be as many as the risks need, so that copies of one template support no profile.
A sample file of release 0.4 supports no new profile. `status` reports a profile that was derived from one as a problem, until operators replace it.

**Test.** `TestSampleBoundsTheErrorRateOfTrafficWithCopiesAndRedactions` draws traffic with an error rate of 6% for 40 seeds, of which at most 2 may get a `delta` of 0.05, and all must without errors. Also `TestCopiesAndRedactedCasesSupportNoRisk`, `TestSampleOfRelease04SupportsNoProfile` and `TestProfileFromAReducedSampleIsAProblem`.

**Cost.** Operators must run `sample votes` and `apply --votes` again for each domain that was calibrated by observation. Until then, its proposals escalate.

**Rejected designs and wrong guesses.** The old profiles also differ by their histogram `unusable_remainder`, but a quarantine would have removed that mark. Their provenance survives it.

**Stored profiles.** At first only `status` named such a profile, and it went on committing. From version 5 on, the ledger takes no votes under it and logs `UNCALIBRATED`, also for a proposal that is pending at the upgrade (`TestDefectiveStoredProfileCommitsNothingFromVersion5`).
The entry still names the profile, so both verifiers accept it unchanged. Treating the profile as not in force would have needed the block's version in each of them.
