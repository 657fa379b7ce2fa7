# HB3: a crash lost the rationale of a committed vote

Found by a model that tested real agents. A follower was killed 2 to 20 ms after its agent's answer. With all disks intact, up to 9 of 25 signed rationales were gone.

**Cause.** A ballot follows the round's sync, but took verdicts that had arrived since that sync began. Their rationales were only in memory.

**Open.** Holding such a vote until a sync covers it lost none of 25. That change is not merged, because its syncs shift the simulator's random stream:
the straggler test then draws two cases of [W1](bug-w1-straggler-test-omits-deadlines.md) where it permits one. Both entries have every endorsement that a working judge gave.

**Test.** `TestEverySignedRationaleIsDurable` is an expected failure.

**Cost.** None yet.
