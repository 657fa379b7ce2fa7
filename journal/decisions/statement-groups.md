# Statement groups and full certificates

## Problem

A ballot signed one digest over the attempt IDs of all its statements. A leader could send chosen validators a conflicting block with one decoy
attempt. Each of their ballots then named a position that did not resolve, and the ledger dropped all of it. With 21 such victims of 64, and their ordinary ballots withheld, nothing committed in 60 s of simulation.

## Options

| Option | Result |
|---|---|
| Refer only to finalized positions | Two more rounds for every decision. Not built |
| One digest per statement or per height | With slow judges nearly each vote has its own height: about 700 bytes more per decision, where a block has about 300. Computed, not built |
| Sign a block ID, and let the entry list its positions | Smallest, but a full certificate would rely on the checkpoint for what each validator voted on. Not built |
| One digest for all finalized positions, and one for each unfinalized block | Chosen. A ballot with one group has the bytes of version 1 |

In the simulator, with 7 validators, 500 proposals/s and 1,053 ballots, the further digests were 198 of 411,942 payload bytes with instant judges (0.05%),
and 21,054 of 440,713 with judges of up to 2 s (4.8%).

Groups alone do not help if the decoy shifts every position of a block: the loss would be noticed only by the reconciliation every 200 ms.
A validator therefore sends its statements again as soon as another block orders the attempt.

Finalized positions can fail too, once the table has evicted their block and the attempt closes. Statements about such a block get one group each.
A ballot that is in flight at the eviction can still lose its shared group once; the repetition cannot.

## Full certificates

The first guess was that the ledger had counted votes on a forged attempt. It had not. Validators had judged both the forged and the real attempt,
and the collector kept the earlier of two equal votes. With 16 processes of commit f8f4870 and the behavior `forged-attempts`, 4 of 483 entries failed the audit.

- The collector now ignores attempts without the client's signature.
- The verifier accepts certificates that were already served. An attempt only shows which proposal a signed statement concerns, and the entry has the client's
  signature of that proposal. The one thing that a forged attempt could falsify is its expiry, so citations are not checked at that expiry.

Reading the collector showed three more ways in which one liar could deny an entry its certificate:

| The liar | Now |
|---|---|
| Votes by the position of an ignored copy of the attempt, below the proposal's first height | A second pass resolves such positions |
| Adds a position in a deleted block, or in thousands of old blocks | An unreadable group is skipped, and the lookback grows only while an assertion has no ballot |
| Exceeds 64 MiB with ballots that mention the proposal | Only a ballot that backs a missing assertion is kept, and the ledger counts no group above 256 statements |
