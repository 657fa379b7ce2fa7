# V5-116: catching up waited for dead and silent peers

A model that tested at scale found it.

## How it showed

Beside a lost zone of 11 in 34, commits resumed 25 s after the restart of a validator that the quorum needed. With five liars that ignored requests for a snapshot and then led, they resumed up to 18 s after a heal.

## Causes

- The block fetcher skipped a peer only after its connection had ended. After a start, a dead peer had never been connected, so each cost 700 ms in every pass.
- A snapshot was requested from one peer at a time, in index order, with a timeout of 1.5 s.

## Fix

- A peer that has sent nothing since the start counts as disconnected. Every running peer answers the recovery request.
- A request for a snapshot or its consistency proof is hedged after 250 ms, or twice the last response time, at up to `f` further peers. A timeout that late responses have raised turns the hedges off, because it shows a slow link.

A random order alone was rejected on paper: of 16 returning validators, one would often meet two liars in a row, and 3 s exceed what faulty leaders leave of the 10 s.

## Tests

`TestRestartedValidatorAsksNoPeerThatIsDownForBlocks` and `TestSilentPeersInARowDelayASnapshotOnlyBriefly`.

## Cost

The first request for a snapshot over a slow link can be answered `f+1` times.

## On real processes

Under release 0.5, the two scripts that had shown the bug ran once, on a machine with four times as many runnable threads as CPUs. In one, the first commit followed the heal by 26.6 s, and the other's setup timed out. So the issue stayed open.

With version 6 they ran unchanged on eight cores of their own, and needed no further fix. These are all runs. The scripts are in commit 055975ab, under `internal/knownbug/scripts/testdata/scale`.

| Script | First commit after the return or the heal |
|---|---|
| `restarted-validator-waits-for-dead-peers` | 3.1 s |
| `silent-peers-delay-snapshot-after-heal` | 2.8 s, 3.6 s |
