# V6-240: under load, a lineage's latency was that of its quickest votes

Closed. It cost judge calls and time, and gave no wrong answer.

With `uneven-judges` on 64 VMs at 2,000/s, about 9% of the proposals were widened, 85% of them after 4 s or more. The simulator widens 1.3% at 100/s.
The times had a peak at the first check of a stage's timer, and on average only three of the eight or more added judges answered before the decision.

A member is overdue after four times its lineage's latency, which was a moving average over about 16 votes, taken one by one. A ballot lists its votes by position, so the newest attempts come last, and those are the quickest votes.
At 2,000/s a ballot has about 100 votes, and the average followed the quickest sixth. At 100/s it has five, which is why no simulation showed it.

The ledger now takes the mean of each ballot's votes. `TestLatencyOfALineageCoversAllVotesOfItsBallots` fails without that. The frozen ledgers keep the earlier average.
