# MB2: a validator that could not vote canceled the extended timeout

Found by a model that tested the fix of [HA3](bug-ha3-extended-timeout-after-heal.md). One of four validators had a frozen disk, and another a delay of 1 s. No term started.

**Cause.** The frozen validator answered latency probes with its last finished sync, and so completed a fast quorum that did not exist.

**Fix.** The answer includes the age of an outstanding sync. A validator that has not completed its recovery, as a read-only one, does not answer.

**Test.** `TestValidatorThatDoesNotVoteDoesNotEndTheExtension`.

**Cost.** A validator with a slow sync, or in recovery, counts as slow, so an extension can last longer.

**Open.** Liars that take part in the changes of the term, but withhold their votes, prevent the extension if every honest quorum is slow. The test's last case is an expected failure.
To the fast validators that looks like faulty leaders with some slow followers, for which an extension would break the 10 s. `leader_timeout_ms` must cover the rounds of an honest quorum.
