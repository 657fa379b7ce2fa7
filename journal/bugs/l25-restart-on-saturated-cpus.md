# L25: after a kill of all validators on saturated CPUs, commits resume late

Found by a model that ran `declog chaos` with 64 validators on 4 to 8 cores. Open.

**Symptom.** After SIGKILL and a restart of all of them, the first commit took 10.5 to 16.5 s, against the promised 10 s.

**Cause.** Partly isolated. All 64 processes open their stores and connect to each other at once, with a 16th to an eighth of a core each.
With version 6, on cores that also lost time to the hypervisor, the cluster then changed its term for five minutes. Probes, complaints and timeouts between all pairs are the probable cause: the transport was the largest part of the profile, and a larger cluster counted mostly such messages.
[They now pause](../decisions/large-committees.md#control-messages), which let a like cluster recover after 40 s.

## Where a restart spends its CPU time

With a 16th of a core, 10 s are 625 ms of CPU time. These figures are from profiles of 48 validators on three shared cores, and from single starts.

| Part | Cost | Change |
|---|---|---|
| Starting the program, and validating a genesis with 1,000 clients | About 110 ms | None. Half of it checks the clients' keys |
| Replaying up to 512 blocks, with a quorum of signatures in each | Grows with the rounds per second, which version 6 raised | The data directory records which finalized blocks the validator has already verified, as a rollback does in memory. A whole start with 473 blocks of 25 validators took 219, 214 and 205 ms before, and 147, 141 and 145 ms after, alternately |
| Handshakes that timed out while their peer replayed, and that it answered afterwards | 149 failures in one restart | The peer port opens after the replay. With the next two rows, 31 failures in one run |
| Probes for another protocol version, sent to every peer that was not connected after 2 s | 11% of the profile, and the answers | They wait while handshakes succeed |
| One TLS certificate for each peer and each probe | 5% | One for all |
| A second change of the term | One timeout | [Removed](../decisions/calls-across-epochs.md#the-first-term), except in a slow start |

**These changes did not end the bug.** With 32 validators on three shared cores, the longest gap around a restart after 1 s varied more with the host than with the build:

| Alternating runs | Before | After |
|---|---|---|
| All but the replay | 8.2, 10.8, 5.0 s | 5.0, 6.7, 8.9 s |
| All, with other changes in between | 6.4, 5.7 s | 7.4, 4.4 s |

The script, with 64 validators on four cores of a busy host, was stopped after four minutes of changing terms. The cluster had certified only 19 blocks in eight terms **before** the kill, and afterwards about one every 2 s.
So the restart is not what limits it there: five liars flood the same cores, a round takes 1 to 2 s, and a term ends after a few rounds. The next step is to find which timer ends those terms, on idle cores.

**Test.** `scale/kill-of-all-validators-delays-commits` is the expected failure. It passes by chance at times.
