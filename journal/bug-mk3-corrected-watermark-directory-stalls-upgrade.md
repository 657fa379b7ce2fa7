# MK3: one corrected `watermark_directory` stalls an upgrade while a validator is down

Open. Found by a model that tested the fix of [MJ1](bug-mj1-upgraded-data-adopts-ownerless-watermark.md), which caused it. Of 4 validators with `f` = 1, one was down.
Another first ran this release with an empty `watermark_directory`, signed nothing, and restarted with the right one. Nothing committed.

- **Cause.** The first start upgrades the data, so the record of d22e779 is then only a lower bound, which needs `N - quorum + f + 1` other witnesses.
- **Remedy.** Start that many, or declare a first start on the corrected validator.
- **Not tried.** Keeping the upgrade pending until the first signature. A backup from before that signature could then adopt another validator's obsolete record, which is the fork of MJ1. That fix stays, because a fork is worse than this stall.
- **Test.** `TestUpgradeAdoptsTheRecordInACorrectedWatermarkDirectory`, an expected failure.
- **Cost.** None.
