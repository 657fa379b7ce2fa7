# Byzantine behaviors and what they broke

## Problem

The promises hold for `f` lying validators, but only consensus had a test adversary. Nothing exercised ballots, the leader's pool, state
transfer or the API with a lying validator.

## Design

Options: flags inside the replica, a second replica implementation, or a wrapper around an honest replica's network, judge and API.
The wrapper keeps test code out of the product and serves the simulator and real processes alike. Its limit: it cannot change a block that
its own replica proposes, only send conflictings or feed its pool. So `forging-leader` obeys the quotas below, and is replaced for omitting the validators
whose names it forged. The direct complaint about forged ballots is covered by unit tests in `internal/server/replica` only.

## First measurements

`declog bench --validators 12 --rate 100 --duration 10s --seed 1 --readers 2 --followers 1 --scenario FILE`, one behavior on one validator from 1 s on.
One run each, on a shared VM of 32 AMD EPYC cores with a load average above 50, so latencies are noisy. Bytes are per decision, over all validators.

| Behavior | Leader changes | p99 | Sent | Stored |
|---|---|---|---|---|
| none | 0 | 128 ms | 192 KB | 76 KB |
| `silent-leader` | 1 | 791 ms | 191 KB | 75 KB |
| `slow-leader` | 1 | 1,725 ms | 194 KB | 74 KB |
| `equivocating-leader` | 1 | 903 ms | 196 KB | 78 KB |
| `censoring-leader` | 1 | 3,099 ms | 194 KB | 76 KB |
| `quorum-only-leader` | 0 | 341 ms | 191 KB | 75 KB |
| `forging-leader` | **0** | 640 ms | 1,336 KB | **1,322 KB** |
| `ballot-flood` | 0 | 1,057 ms | 1,320 KB | **1,123 KB** |
| `request-flood` | 0 | 509 ms | **2,450 KB** | 76 KB |
| `push-flood` | 0 | 351 ms | 414 KB | 150 KB |
| `bad-signatures`, `inconsistent-shards`, `dropped-evidence` | 0 | 1,105 to 1,128 ms | 192 to 195 KB | 75 to 77 KB |
| The other voter, holder, server and view behaviors | 0 | 128 to 758 ms | 190 to 196 KB | 75 to 78 KB |

The p99 near 1.1 s is the client's hedge delay after it has chosen the faulty ingress.

## Censoring leaders committed a harmful change

The gap of 2,964 ms under `censoring-leader` equals the responsive window. The wait for the omitted lineage ended at about the time when the leader was
replaced. In the simulator, with 40 validators and one lineage alone rejecting a harmful change:

| Leaders that omit the lineage | Before | Fix |
|---|---|---|
| One | Escalated | |
| Three in a row | **Committed** | Validators repeat their timestamp while a ballot is overdue, which holds ledger time. Watches outlive the term |
| Three that each resign after 1.3 s | **Committed**, also with that fix: each term restarts the overdue timers | A new term renews the wait for each validator that is still awaited |

By reasoning, a leader could also make ledger time lag and then catch up. The wait now starts at the ballot's own timestamp; a ledger test covers that.

Rejected without measurement: a longer window, which lengthens every stall after the loss of a lineage and still fails with enough leaders; and keeping the authors' timers
across terms, which makes all `N` broadcast an overdue ballot after each leader crash. A wrong guess: the first test of resigning leaders killed them instead, and passed without the fix.

Holding time makes censors delay commits instead. Five in a row at 64 validators took 8.9 s of the promised 10 s in the simulator. Giving a leader that inherits
an overdue ballot 1.5 leader timeouts instead of 2 made it 7.5 s. Five silent leaders take 5.2 to 5.9 s.

## Invalid ballots in blocks

One validator could put 3 MiB into every block, which all replicas verify and keep. One invalid signature also makes a block's batch verification fall back to single checks.

- A flat byte rate per author must admit a sole ingress at peak load, over 1 MB/s, so it bounds little.
- Charging only ballots without effect misjudges honest late votes, and one useful statement would excuse a ballot.
- Verifying each ballot before proposing it puts `N` signature checks on the leader's critical path, and does not stop validly signed garbage.
- Chosen: debts that real work repays, derived from finalized blocks so that followers can hold the leader to them. There are two per author,
  because a leader could otherwise exhaust an honest author's quota with replays.

| Stored per decision | Before | After |
|---|---|---|
| `ballot-flood`, 30 s, two alternating runs each | 1,420 and 1,422 KB | 124 and 139 KB |
| `forging-leader`, 10 s, one run | 1,322 KB, not replaced | 88 KB, replaced |

A flooder that is over its quota casts no votes. Then 1 to 4 of 3,000 proposals ran into the decision deadline, against 0 or 1 escalations before.

## Request floods

Reads of history were limited to one at a time per peer, at any rate. They are now paced to 256 MiB/s per requester over the whole cluster, for each of the two kinds.
That is a bound and no measured gain: with 24 validators at 50 proposals/s, `request-flood` drew 5,944 and 7,179 KB per decision before, and 6,582 and 6,944 KB after.
A lower rate would make a recovering validator wait beyond its request timeouts.

## Left as it is

- A leader that delays each round by 280 or 350 ms stays, and a commit takes 1.6 to 2.4 s instead of 85 ms in the simulator. At 420 ms it is replaced.
  A tighter or adaptive timeout risks replacing honest leaders under overload. [slow-leaders.md](slow-leaders.md) has the later fix.
- `bench` failed its gate whenever a lying server was caught. It now expects those failures in such a scenario.
- Fuzzing found one defect: a huge `at_ms` in a trace became a negative offset.

## 64 validators

`declog bench --validators 64 --rate 20 --duration 20s --timeout 45s --scenario NAME`, one run each, on the same VM at a load average of about 140, with the
quotas and the first censorship fix. No harmful change committed, and every proposal was decided.

| Scenario | p50 | p99 | Longest gap | Leader changes | Largest process |
|---|---|---|---|---|---|
| `healthy` | 146 ms | 240 ms | 217 ms | 0 | 136 MiB |
| `byzantine` | 442 ms | 1,462 ms | 586 ms | 1 | 430 MiB |
| `faulty-leaders` | 267 ms | 5,799 ms | 3,072 ms | 5 | 180 MiB |
| `byzantine-lineage-down` | 228 ms | 3,107 ms | 3,004 ms | 3 | 425 MiB |
