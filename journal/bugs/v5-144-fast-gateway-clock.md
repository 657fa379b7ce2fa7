# V5-144: A gateway's clock that is 5 s ahead refuses approved calls

**Found** by a model that tested wrong clocks at gateways.

**How it showed.** For as long as the skew after each executed call, an equal call with a new key was refused for a conflict that did not exist.

**Cause.** A result is dated by the later of ledger time and its holder's clock, so new evidence looks older than the result. The gateway gives up after three generations.

**Fix.** The gateway answers `pending`, [as for any conflict that new evidence ends](v5-148-conflicting-calls-refused.md). The ledger still dates the result by the fast clock, because it cannot tell a holder that is ahead from validators that are behind (V5-36).

That alone left a call `pending` after three proposals within milliseconds, under a skew of 2 s. So a request whose proposals get the same denial twice now pauses for 1 s, 2 s and so on, until three quarters of its wait.

**Tests.** `TestRepeatedConflictsLeaveTheCallPending`, `TestRepeatedConflictWithOneChangeIsAwaited`.

**Cost.** A request within the skew makes up to five proposals with the default wait.
