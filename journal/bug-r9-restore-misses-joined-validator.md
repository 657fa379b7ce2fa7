# R9: restored founders never found the validator that had the log

Found by a model that tested the operator's tools.

**Symptom.** Three founders were restored from copies that predated a replacement. The validator that had joined was intact, but they stayed in epoch 1.

**Cause.** They asked only the old committee for later epochs.

**Fix.** The delivery of epochs from [N77](bug-n77-founder-cannot-rejoin.md).
If all members of an earlier committee lost their disks, they exited with `refusing to begin a second history` before a delivery could arrive. They now wait 7 s first.

**Tests.** `TestFoundersRejoinTheJoinedValidatorThatHasTheLog` and `TestFoundersWithEmptyDisksWaitForTheLaterEpochs`.

**Cost.** That refusal comes 7 s later. Such founders still exit if they are cut off for longer, and rejoin at their next start.
