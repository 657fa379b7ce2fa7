# Fault runs on new seeds

These seeds came from `od -An -N120 -tu4 /dev/urandom`, and were recorded before any of them ran. The first ten are for
`declog chaos --validators 64`, and the other twenty for `declog chaos --validators 16`, each at the default rate and duration.

```
2411299059 3730579337 2679047538 1025692027 1539038192
4155816627 2362131536 2802573084 3957987917 2789808948
2239313374 3509756222 2530339580 560768369 3781484429
1716557014 1512181304 1779963502 3033651347 3923689993
3272051412 3116136651 1843603720 1879203091 1073068250
320185988 3682034438 3320750990 3002758354 2485485183
```

## Results

Each seed ran once, on commit e945501, and all thirty passed. Those with 16 validators ran on VMs of 8 cores. Those with 64 ran one after another on 32 cores,
with their CPU groups, beside other tests.

| Seed, 64 validators | Longest time from a heal to a commit |
|---|---|
| 2411299059 | 0.4 s, `kill-lineage` |
| 3730579337 | 1.8 s, `kill-all` |
| 2679047538 | 0.3 s, `revoke-client` |
| 1025692027 | 1.3 s, `pause-leader` |
| 1539038192 | 3.9 s, `kill-all` |
| 4155816627 | 2.9 s, `replace-validator` |
| 2362131536 | 5.1 s, `kill-all` |
| 2802573084 | 0.4 s, `corrupt-disk` |
| 3957987917 | 2.0 s, `replace-validator` |
| 2789808948 | 4.3 s, `kill-all` |

Ten VMs also ran `-run Seeds -sim.count 1000` of the simulator at that commit, each from a random first seed. One seed of `TestParameterSeeds` failed, and [is fixed](promise-review.md).

## Seed 1058363236 at 500 proposals per second

`declog chaos --validators 64 --rate 500 --duration 60s --seed 1058363236` nearly fills 32 cores. It ran twice with arrivals on schedule.

| Commit | Machine | Result |
|---|---|---|
| e945501 | Shared with builds and a simulator on five cores. In a sample, the kernel took 62% of the CPU time, mostly for the first touch of pages | **Failed**: `revoke-client` timed out, so the checker never ran |
| 713eb7b | Otherwise nearly idle | Passed, with 29,532 commits and at most 1.0 s from a heal to a commit |

In the failed run, handshakes between validators timed out before the load began. The cluster then passed through 134 terms in five minutes and decided about 40 proposals per second,
while the generator held 10,000 connections. Nothing between the two commits addresses that. A machine that starves validators and clients alike can still keep them in this state.

## After the last fixes

All ten seeds with 64 validators passed again on commit 72d7126. Those with 16, and the run with overlapping faults on 64 VMs, were not repeated on that commit.
