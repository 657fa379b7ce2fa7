# AF2, AF4: a loss of the successor's store after the copy did not repeat the handover

Found by a model that tested the fix of AE3. `member handover` succeeded, and spooled rationales were lost.

**Cause.** The probe after the confirmations counted as finished before it reported the loss (AF2). A snapshot saved the handover as finished before the confirmations, so a restart left none to repeat (AF4).

**Fix.** The probe counts after its report, and not at all if the store is unreadable. The handover is saved as finished only after that probe.

**Test.** `TestRequestedProbeReportsALossWhileTheDispersalIsAwaited`, and the check of the progress in `TestHandoverIsRepeatedAfterTheSuccessorLosesItsObjectStore`.

**Cost.** A successor that restarts before the confirmations repeats the copy.
