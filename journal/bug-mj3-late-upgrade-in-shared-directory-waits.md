# MJ3: a late upgrade in a shared watermark directory did not replace a crashed validator

Found by a model that tested the fix of [ME4](bug-me4-relocated-validator-adopts-obsolete-watermark.md), of which it is a regression. With `f` = 1, three of four validators were upgraded and voted. One crashed, the fourth was upgraded, and nothing committed.

- **Cause.** The fourth's record is only a lower bound, which needs three witnesses.
- **Failed.** Confirming that record with one witness fewer. In `TestNoSignerRecoversWithoutItsCheckpoint`, a signer then recovered without its checkpoint, with 4 validators and one liar.
- **No fix exists.** Let the fourth have signed an entry with the absent one and a liar, on other hosts, and then be restored from a backup of version 2 beside the lagging validator.
  It has the same files and receives the same replies, and its vote would fork the log.
- **Open.** CHANGELOG.md has the step that avoids it: a copy of the directory for each validator. With real processes, the log then continued.
- **Test.** `TestLateUpgradeReplacesAnAbsentValidatorWithAByzantineCountOfOne`, as an expected failure.
- **Cost.** None.
