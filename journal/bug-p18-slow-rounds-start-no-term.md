# P18: no term started if three rounds took more than 2.1 s

Known from the journal; a model reproduced it in both simulators.

**Symptom.** With syncs of 800 ms, or one-way delays of up to 900 ms, terms changed without end. The timeout could be raised only through the log.

**Cause.** Every timer had a fixed cap, so that five faulty leaders cost under 10 s.

**Fix.** After seven failed terms, the leader timeout becomes five times the fastest of the last six changes of the term, up to 6 s. A change needs no leader, so liars cannot slow it down. One fast change or three fast rounds end the extension.

**Rejected.** Doubling the long timeout after each failed cycle. The other timers would still end the term, and a liar could inherit the doubled timeout after a heal.

**Tests.** `TestTermStartsIfThreeRoundsExceedTheLongTimeout`, `TestTimeoutShrinksWhenRoundsAreFastAgain` and `TestSlowNetworkStillCommits`.

**Cost.** If a period of slow disks ends during a liar's term, that one term can last up to 18 s. A [heal of the network](bug-ha3-extended-timeout-after-heal.md) is noticed within the term. Validators still admit nothing while a round takes more than four configured leader timeouts.
