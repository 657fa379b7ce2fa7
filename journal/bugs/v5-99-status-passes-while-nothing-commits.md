# V5-99: `status` exited with 0 while nothing could commit

**Found** by models that tested the operators' tools, the manual and a recorded history.

| Cause of the stop | Why `status` missed it | Now |
|---|---|---|
| Ledger time is an hour ahead | It read no clock | It applies the ledger's check of an expiry to its own clock and the median ledger time |
| A restriction of `*` | It read no restriction | The domain is `blocked` if that covers all its actions |
| A policy installed again under another name | It assessed each domain alone | The domain is `blocked` if another has its actions, and the same `match` or none |
| A full hot window in an observed domain | The state `observed` came first | The domain is `unavailable` |

The last three are states of the domain, so `DeclogDomainNotCommitting` fires too. `DeclogClockSkew` covers the first.

**Tests.** `obstacles_test.go` in `internal/server/health` has each cause and its harmless twin.

**What it cannot see.** Two different `match` expressions that select the same changes, or a restriction of a prefix that has all real traffic. Those domains become `failing` after 50 results without a commit.

**Rejected design.** Refusing overlapping policies at their installation would leave the stored ones, and overlap in part is permitted.
