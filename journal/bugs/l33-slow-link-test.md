# L33: the test of slow links accepted needless leader changes

Found by a model that read the journal. A model that did not write the test checked it.

**Verdict: weaker; restored.** `TestStoredLongLeaderTimeoutStillCoversSlowRounds` asserted only commits. It now also requires exactly one leader change, that of the killed leader.
Syncs of 1.5 s and a new case with links of 30 KB/s pass on seeds 0 to 3.

<a id="v5-350"></a>

## V5-350: links of 10 KB/s replace honest leaders (open)

**Symptom.** That case has one or two needless leader changes in 90 s, on each of those seeds. All its proposals commit, which the test still requires. The count is an expected failure.

**Cause.** The quorum delay is measured with small probes, so it omits the transfer of a block. The stored timeout of 4 s covered that, but [is now limited](../decisions/quorum-delay.md#stored-long-timeouts-p24) so that faulty leaders stay within 10 s.

**Not attempted.** Probes of a block's size would measure it. They change the timing of every run, and add load to links that are already full.
