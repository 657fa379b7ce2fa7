# V5-350: links of 10 KB/s replace honest leaders

Found by a model that restored [the test of slow links](l33-slow-link-test.md). Open: the case "links of 10 KB/s" of `TestStoredLongLeaderTimeoutStillCoversSlowRounds` is an expected failure.

**Symptom.** That case has one or two needless leader changes in 90 s, on each of those seeds. All its proposals commit, which the test still requires. The count is an expected failure. With version 6, the test's seed has 15 changes.

**Cause.** The quorum delay is measured with small probes, so it omits the transfer of a block. The stored timeout of 4 s covered that, but [is now limited](../decisions/quorum-delay.md#stored-long-timeouts-p24) so that faulty leaders stay within 10 s.

**Not attempted.** Probes of a block's size would measure it. They change the timing of every run, and add load to links that are already full.

**Retest after the rest of version 6.** The test's seed has 9 changes instead of the one of the killed leader, and all proposals commit. Links of 30 KB/s have no needless change.
