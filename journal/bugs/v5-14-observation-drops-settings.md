# V5-14: an observation dropped the settings of the last profile

Found by models that tested calibration and the manual.

**Symptom.** After `--observe` and a new calibration, `--min-endorsement-share` and `--no-panels` were gone, and a change committed that had escalated before.

**Cause.** The profile is the only store of those settings, and an observation removes it.

**Fix.** For a domain without a profile, `apply --votes` finds the last one in the log, or in genesis, and inherits from it. If the search fails, or retention may have deleted the profile, the command requires every inherited flag. This also repairs observations that began before the upgrade.

**Test.** `TestLastProfileIsFoundAfterAnObservationBegan` and `TestProfileAfterAnObservationInheritsFromTheLastOne`.

**Cost.** One search of the configuration changes, which needs the reader role.
