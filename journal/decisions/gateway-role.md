# The gateway role and the caller of a proposal

## Problem

A gateway proposes for many callers with one key. One looping agent exhausted the limits of that client for all of them, and the log named only the gateway.

## Options

| Option | Assessment |
|---|---|
| A client for each caller | Each needs the operators' signatures. In a trial, 7 of 8 concurrent registrations were superseded |
| `Proposal.caller`, which any client may set | The limit of 128 failed variants of a change counts per caller, so a client would evade it by inventing callers |
| **`Proposal.caller`, only with the role `gateway`** | Operators choose which clients the log trusts for an identity |

## Limits

Each caller gets 1,024 recent escalations that no vote caused. A gateway as a whole gets 16 times that, which also bounds the number of these counters.
The limit on variants has the same factor: 128 failed draws per caller and 2,048 per gateway. At first it had no total, so a gateway's key could evade it by inventing callers.
A caller adds only its first 128 failures to the total. Its later draws cannot commit, and counting them would let one burst of 2,048 pending proposals throttle every other caller.

## What failed

Version 3 must refuse the role, because release 0.3 refused it as unknown. That check first shared a condition with restrictions, which also selected how the ledger applies an action.
So version 4 appended the entry that registers a gateway, and kept the previous configuration in force. The tests of callers had their gateway in genesis.
`TestVersion3RefusesTheGatewayRole` now covers both versions.
