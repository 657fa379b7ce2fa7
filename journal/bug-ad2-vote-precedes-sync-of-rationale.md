# AD2: a vote could be sent before its rationale was durable

Found by a model that tested the fix of AD1 with real processes. A validator was killed just after a vote. The entry had the signed digest, but the intact disk lacked the text.

**Cause.** A ballot is sent after a sync, but took its statements when that had ended. It thus included a judgment that had arrived during the sync.

**Fix.** A vote with a rationale waits for a sync that began after the text's append, as the acknowledgement of a shard does.

**Test.** `TestSignedRationalesSurviveCrashesOfTheirAuthor`.

Simulated rejections have rationales, so the fix shifts the random stream of the simulator. At one commit, `TestStragglersCauseNeitherLatencyNorMuchWork` then had two proposals of [W1](bug-w1-straggler-test-omits-deadlines.md) against its limit of one.
Both entries had the votes of all 56 running validators, so none was held back. The test is unchanged.

**Cost.** Such a vote goes with the next ballot if its judgment arrives during a sync.
