# Read leases

## Problem

A validator authorized reads from the end of its own log, however old that was ([P12](../bugs/reads.md#p12-stale-validator-serves-redacted-bytes)).
An expected failure showed a revoked key reading entry 0 at a validator that was cut off. Evidence had an isolation check, which had been patched twice:
for links that queue blocks for 20 s, and for a [paused process](../bugs/reads.md#af5-resumed-validator-serves-redacted-text).
It asked `t` peers, so `t` peers that were cut off too, or lied, defeated it without a time limit.

## Decision

A validator serves a request only if it has executed an own ballot that it signed within the lease: 5 s for evidence, rationales and full certificates, and 5 minutes for the rest.
A ballot that is signed after a revocation was finalized is ordered after it. The lease starts before the signature, so no delay of the network or the process extends it, and it trusts no peer.

The replica notes the time and its latest ballot sequence, and publishes that time once a later ballot is executed. Heartbeats do that on an idle log.
A request without a lease falls back to the read barrier, which concurrent requests share. A barrier that began after the request needs no clock, so a cluster whose rounds exceed the lease still serves.

| Option | Result |
|---|---|
| Keep the isolation check | Has no bound with `t` cut-off peers, and none for entries |
| A barrier for each read of evidence | Needs no clock, but adds 40 to 60 ms to each read. By calculation, that limits 16 parallel reads of an audit to 400 a second |
| Renew only on demand | Not built. The first read after a pause would pay a barrier, and a loss of the quorum would end the reads of entries at once if nobody had read for 5 minutes |
| Renew from heartbeats, and on demand | Chosen. A healthy validator sends nothing more, and a read no longer passes through the loop for the check |
| Leases as parameters of the log | Would change configurations and verifiers. Constants let the CLI state the bound; a node may only shorten the longer one |

## Traps

- **Suspension.** Go's monotonic clock does not count a suspension on Linux, and the wall clock can be set back. Either one therefore ends the lease.
  If both stand still, the validator serves for the rest of its lease after it resumes. Only a barrier for each read would remove that assumption.
- **Read-only validators** sign no ballot, so they are exempt. The barrier's rule for them would not do: it needs 27 of 64, and the last 22 must serve the history.
- **Epochs and restarts.** Each replica starts without a lease, so its first reads wait for one barrier.

## Cost

Simulated time, on a follower, from 500 samples and one barrier each:

| Cluster | Median and maximum age of the lease | Barrier |
|---|---|---|
| 4 validators, idle | 3.07 s, 4.02 s | 40 ms |
| 64 validators, idle | 3.07 s, 4.03 s | 40 ms |
| 16 validators, 20 proposals/s | 80 ms, 120 ms; 490 ms when the leader hangs | 60 ms |

I had guessed an age below 1 s on an idle log. Heartbeats are 2 s apart, and the sample is one heartbeat older than the ballot. An idle validator that is cut off thus serves evidence for only 1 to 3 s.

A log without a quorum serves no evidence after 5 s and no entries after 5 minutes, until operators restart validators with `--read-only`. The error says so.
An earlier attempt was undone for that reason: `TestHistorySurvivesTheLossOfDisksAndObjectStores` audits the last `t+1` validators. It now restarts them with the flag.

Without tests and generated code, the change removed 225 lines and added 212. The lease has about 100 of those, and the reports of the CLI most of the rest.

## Evidence lost its lease

If the pause of a virtual machine stops both clocks, the lease outlasts it. No rule can keep a lease then: a validator that was paused and is now cut off sees the same as one that has just been cut off.

| Option | Result |
|---|---|
| Try the barrier, and use the lease if it fails | Not built. A validator that has just resumed is exactly the one whose barrier fails |
| A barrier for each read | Built in e0b51e37, and undone for entries. It deleted the leases, but `log`, `get` and the web page failed as soon as the quorum was lost, which release 0.3 documents to work, and each receipt took 40 to 60 ms more |
| A barrier for evidence, rationales and full certificates, and the lease for entries | Chosen. A paused validator then gives a revoked key only entries that the key could read before its revocation |

Each read of evidence now takes one barrier, so `declog audit` has 32 certificates in flight instead of 8.

## A poll in front of the lease

The lease still let a resumed validator serve a revoked key although its peers could have told it. The barrier was too slow because it proves more than a read of entries needs, which is only that no later *configuration* has a receipt.
A quorum executed that configuration before it signed the receipt, so 27 of 64 validators include an honest one that knows it.

| Option | Cost of a read | Result |
|---|---|---|
| Lease alone | None | Leaks after a pause of both clocks, even with all peers in reach |
| Barrier, and the lease if it fails | 40 to 60 ms (simulated), and three blocks on an idle log | Not built |
| **Poll 27 validators; the lease if the validator is also cut off** | One round trip: 1.5 ms with 7 simulated validators. Polls are 19 ms apart with 64 | Chosen. 115 lines |

Without a quorum, reads now continue at once while 27 validators answer. With fewer they wait until the validator notices that it is cut off, and then 400 ms each.

One case remains: a validator whose clocks both stopped, and which after the pause reaches at most `f` validators that know the revocation. Its clocks, disk and messages equal those of the last validator of a log that has just lost all others.
No rule can serve in that run and refuse in this one. Reads during an outage are a documented function, so it serves for the rest of its lease. `entry_lease_seconds` chooses that time.
A poll before each submission would add a round trip to every decision, so at first a revoked key could get the receipt of its own earlier submission again. Now the receipt waits for a poll, unless a ballot
that was signed after the request arrived has been executed while the key was valid. The ballot that orders a new submission is such a ballot, so only repeated ones pay.
It would not do to poll only for proposals that are decided at their arrival: a resumed validator may finalize an old decision just afterwards, from the blocks in its socket.
I first overlooked that clients fetch their hints with `GetDecision`. With 64 validators and 1,200 proposals that caused 93,000 messages of polls, beside 65,000 pushes. Such a lookup now polls only if it finds an entry.

## Redactions that are signed offline

Operators sign a list of entries, and further entries with the item can be decided before they submit it. No client gets the item from those, but peers get their shards.

- A refusal of the outdated draft would leave the listed entries readable too, and a pipeline that keeps submitting the item could prevent the redaction for good.
- An extension without signatures, which the ledger checks against a receipt and a manifest, would need a new kind of action in both verifiers. It was not built.
- Chosen: `governance submit` applies the draft, which stops new proposals with the item, searches the later entries, and fails with their indexes and the command that adds them.

## Proposals that are pending at a redaction

The search first missed a proposal that was still pending, which with real judges is the usual case: a pipeline repeats the leaked file. Two rules make the last search complete.

1. A checker states no check for an ordered attempt with a redacted item. Before, only the ingress refused it, and a lying one could add an entry at any later time.
2. The status has the range of the heights at which the pending proposals were admitted. The command notes each validator's range, and searches once a quorum has left theirs behind.

| Option | Result |
|---|---|
| Wait until nothing is pending | Not built. It never ends under load |
| Wait for the longest possible vote | Not built. It adds minutes to each redaction, and the vote clock can stop |
| Let the ledger drop the pending proposals | Not built. It knows no item digests |
| Wait for a range of heights | Chosen. An idle log costs one survey, and a busy one the time of its slowest pending proposal |

## An audit without a quorum

Each certificate waited for the whole timeout, so the advice to use `--read-only` came after 5 minutes for every eight entries. The audit now asks for the validators' status every 2 s.
It prints the advice once none is ready or has a lease, and stops after one timeout. Stopping at once would let a short outage end an audit of many hours.

## Later change

Since release 0.6, a busy log [confirms reads by a ballot](reads-without-polls.md), and only an idle or stalled one polls.
