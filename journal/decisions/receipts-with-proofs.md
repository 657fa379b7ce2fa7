# A receipt carries its consistency proof

## Problem

Since release 0.5, every client [pins](pins.md) every checkpoint. It proved each new one with `ProveConsistency`, and that call passed the [configuration poll](read-leases.md#a-poll-in-front-of-the-lease) like any read.
On 64 machines at 2,000/s, polls were 44 of 100 messages per decision, and each receipt waited for a second round trip and a poll.

## Why one proof is not enough

The client can name its pin in the request. But a decision takes about ten blocks, and the answers to its other submissions move the pin meanwhile, possibly beyond the receipt's checkpoint.
Two proofs from the old pin do not show that the two new checkpoints agree: a log can fork after the old pin. A fifth of the reference load comes in bursts, so this is the usual case in the tail.

| Option | Result |
|---|---|
| Only exempt `ProveConsistency` from the poll | Removes the messages, but not the round trip. Kept as well, for the JavaScript client and release 0.5 |
| One RFC 6962 proof from the pin of the request | Not built. It serves only the first block of a burst |
| Accept each checkpoint that extends the pin of its own request | Not built. One client would accept two histories, which `TestConcurrentUsersOfAPinAcceptOnlyOneHistory` forbids |
| The leaf hashes since the request arrived | Not built. They link any two sizes, but take a computed 10 KB per receipt at 2,000/s |
| **A chain of compact ranges through the recent checkpoints** | Chosen. A pin is always a checkpoint, and a block of 20 entries takes about five hashes: a computed 2 KB per receipt |

## Decision

The request has the pin's size. The answer has the ranges from 0 to the pin, through each checkpoint from four blocks before the request arrived, to the answer's own checkpoint. A validator remembers 32 sizes, and caches the ranges.
The client folds them, so the certified last root proves all earlier ones. It also keeps the last 96 proved roots, for a receipt that a later one has overtaken.

- A chain can only confirm. If it is absent, invalid or lacks the pin, the client requests a proof as before, and only that failure counts against the validator. So the handling of forks, old pins and the archive is unchanged.
- A checkpoint that was below the pin when the request left never uses the remembered roots, because it may be the end of a log that was rolled back.
- An answer without a checkpoint, such as a hint, has the chain from 0 to the pin. That replaces the request for the validator's statement.
- `ProveConsistency` still needs the lease, but no poll. It returns only hashes, of entries that the stale validator had before any revocation that it has missed.

## Measurements

16 validators on three CPUs and the generator on a fourth, at 50/s for 10 s, with the seeds 1 to 3, alternating. The machine was shared and the validators nearly saturated, so only the counts are reliable.

| | Before | After |
|---|---|---|
| Messages of the kind `other` per decision | 30.8, 19.0, 17.6 | 0.4, 0.5, 0.6 |
| All messages per decision | 124.6, 81.4, 90.4 | 67.5, 71.0, 73.5 |
| Validators' CPU-ms per decision | 76.2, 60.0, 63.2 | 56.9, 57.4, 58.3 |
| p50, ms | 5,068, 832, 760 | 790, 628, 632 |
| p99, ms | 13,242, 2,566, 1,677 | 1,570, 2,230, the timeout |

In the last run, the simulated judges' errors escalated 6 of 473 valid proposals, and those count as timeouts. With 8 validators at 100/s, 3 of 1,000 proposals still needed a request for a proof.
The gain of the chain beyond the exemption alone was not measured.

With judges that take seconds, the pin can move to a checkpoint that is more than 32 blocks old. The client then pays one round trip, without a poll.
