# MJ1: relocated validators with data of version 3 adopted another's watermark of d22e779

Found by a model that tested the fix of [ME4](bug-me4-relocated-validator-adopts-obsolete-watermark.md). Two validators moved into the watermark directory of one that had missed the upgrade, and the log forked.
They had backups from after the upgrade, or had been started once on empty disks.

- **Cause.** Any identity file counted as the data that belongs to the old record.
- **Fix.** Only an identity file of an earlier release counts. With any other data, the record is at most a lower bound.
  `--read-only` upgrades the identity but migrates no watermark, so it leaves the file `upgrade-pending` in the data directory, which the next start that may sign deletes.
- **Safety.** Fewer records count as intact, and no other does. The migration is durable before the identity is rewritten or that file is deleted, so a crash during the upgrade does not change its result.
- **Tests.** `TestRelocatedValidatorAdoptsNoRecordOfAnEarlierRelease`, whose upgrades now have an identity of version 2, and `TestReadOnlyStartDefersTheMigrationUntilTheNextStart`.
- **Cost.** Availability. If more than `t` validators first run this release with a wrong `watermark_directory`, the log can wait until operators declare a first start, even after they correct it.
