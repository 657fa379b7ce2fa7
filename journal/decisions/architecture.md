# Ballots as the only ordered record

## Problem

At the peak, consensus must order 2,000 proposal headers and 128,000 votes a second. A vote must name its proposal in a byte or two,
and a commit should take as few rounds as possible, because each round costs an fsync and about 107 signature checks at every validator.
The options below were compared by counting rounds and signatures; only the chosen ones were built.

## How a vote names its proposal

| Option | Rounds to a certificate | Why not |
|---|---|---|
| By a 16-byte ID | About 4.5 | 2 MB/s of incompressible block data, which the leader sends 63 times |
| By a number that the ledger assigns at execution | About 7 | Votes wait until the header is final |
| By the ingress's own sequence number | About 4.5 | A faulty ingress that gives one number two meanings voids the ballots of honest validators |
| By position in a proposed block (chosen) | About 5.5 | An orphaned block voids the statements that refer to it |

The chosen option needs a way to send voided statements again. Restarts, lost messages and dropped pushes need that anyway, so one
reconciliation loop serves all, and the positions of proposed blocks are only a fast path on top of it. The first measurement on 64 VMs agreed
with the count: a median of 135 ms at 20 ms a round, evidence and the client included.

## Headers inside ballots

Headers as separate records would not say who ordered them. A faulty validator could then fill a proposal's attempts with false shard roots,
and no limit per ingress would be possible. A signature on each header would add 2,000 checks a second at every validator. Inside the ingress's next
ballot a header is attributed for free, and the leader has one kind of record to pool, time and limit. The price is half a round of waiting.

A ballot carries the digest of the attempt IDs that it refers to, instead of being signed over them directly. Those 32 bytes let anyone verify its signature without
the ledger's state: ahead of execution, or when a ballot is forwarded as overdue.

## The expiry is outside the proposal ID

If the ID covered the expiry, a client that signs again after an outage would create a second proposal with the same idempotency key, and
`declog verify --proposal` could not compute the ID from the file. So the client signs the pair of ID and expiry. The ledger then needs to remember a key for only one
proposal lifetime. That left a gap, found in review: after that window, a faulty ingress could have a client's late retry decided a second time.
Checkers now look the key up in their own log before they vouch for an attempt.

## Who verifies the client's signature

Leaving client signatures to the checkers, as with attestor signatures, would save about 5% of the CPU time. It was not done at first: a forged header
could then hold another client's idempotency key, or use up a change's attempts, until its evidence timeout.
[cpu-ledger.md](cpu-ledger.md#who-verifies-the-clients-signature) has the later design, which leaves them to the checkers and prevents both.
