# CJ8: moving a calibration case to the present can invert its right answer (open)

**Found** by a model that tested the connectors. It is a regression from the fix of N118.

**Symptom.** A judge without errors endorsed past harmful cases whose legal holds had since ended, so the domain got no profile.

**Cause.** The validator moves a case's time, but cannot move the dates inside its evidence.

**No fix.** With the original time, an agent recognizes every calibration case, which is N118 and the worse bug. Evidence has no schema by which its dates could be rewritten.
The guide and CHANGELOG.md say that a label must hold on the day of the collection.

**Test.** `TestPastCalibrationCasePrecedesTheEndOfItsLegalHold` is expected to fail.

**Cost.** None.
