# P21: a liar could end a term with the complaints of restarted validators

Found by a random seed of the simulator.

**Symptom.** Before round 3 of a term, one liar's complaint completed `t+1` with those of validators that had just restarted.

**Cause.** A follower whose recovery skipped round 1 complained at once, although the others could be a quorum without it.

**Fix.** Such a follower waits for its ordinary timers. It still complains at once if a whole quorum started together, which `t` validators cannot cause.

**First attempt.** Without that exception, the start of every simulated cluster changed, and two tests that sit on their limits failed.

- `TestInvalidVotesDoNotCorruptCertificates` fell from 49 to 48 blocks a second. The leader was waiting for the votes of peers that it ignored after invalid input. It no longer does, and all of 16 seeds gave 50.
- `TestFloodOnFullLinksCausesNoPullStorm` fell just below its 90 decisions a second. The exception restores its earlier run, but it stays fragile: six seeds gave 89 to 94 before any of these fixes.

**Test.** `TestFollowerThatSkipsTheFirstRoundDoesNotComplain`.

**Cost.** If more than `t` followers skip round 1 in a running cluster, the term ends one timeout later.
