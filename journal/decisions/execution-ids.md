# Execution IDs in proposals

## Problem

A gateway's retry can commit a second time, and the ledger knew the call's identity only from the gateway's own claims. So another executor could claim the second commit ([V5-491](../bugs/v5-491-retry-leaves-second-commit.md)).

## Options

These were argued, and only the last was built. Nothing was timed.

| Option | Why not |
|---|---|
| Query the call's state before each proposal | It costs every new call an entry and a round of consensus, and two instances can still both find the ID unused |
| Grant a gateway's commits only to that gateway | It ends the use of an executor for a call whose gateway has died |
| Refuse the second proposal in the ledger | A call needs a new proposal after an expiry, a conflict or a recorded failure, and a Kubernetes call recurs |
| **Sign the exclusive claim ID into the proposal, and apply it to every claim** | Chosen |

## Design

An authorization keeps the 8-byte key of its execution ID among the values of its footprint, so the calls of one kind still share a shape. A proposal without the field costs nothing.

The exclusive claim with that ID is decided as before. Any other claim is *foreign*, and is granted only as the ID's first grant. It then closes the ID, so the gateway learns of it from its next claim or query, at any age.

A denial, a withdrawal or a harmful label writes a second record in the same table, from the receipt that its action already carries. It denies foreign claims for as long as the table keeps it. It has no expiry, although the gateway's own refusal ends with the cooldown: the gateway can still execute the call then, and a record with a time would need the rules for corrections of ledger time.

Only a gateway may set the field, because the table's four million records are shared, and any proposer could otherwise displace them.

## Inputs that were tried against it

Each is a test.

- Two commits with one ID in a single claim. The table has no record yet, so the claim itself must be checked.
- A claim that has the ID but is not exclusive. Closing the ID would have denied its own result, so it is denied.
- An exclusive claim of the same gateway with another ID. It is foreign.
- The holder's retry after a recurring call has executed again. It is denied, and its result is still accepted.
- The field in a block of version 5, in a ballot and in an action. Release 0.5 skipped that ballot and dropped the field from that action, and a replay does the same.

## What was not built

The gateway still indexes withdrawals, denials and escalations, so [V5-405](../bugs/v5-405-new-gateway-needs-archive.md) stays open. The ledger would have to report the three marks to the exclusive claim.
The index would also have to stay for the seven days after an upgrade, because earlier proposals have no execution ID.

Skipping the search for other executors when a proposal has the ID failed a test whose mock reports an expiry in place of every other answer. The search runs only when an authorization has ended, so it was kept.
