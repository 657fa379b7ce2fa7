# V5-322: polling queries used up a client's reserve of a full hot window

Found by a model that read the code of claims.

**Cause.** A query is a claim with an entry, and was charged like any other. A gateway that polled during an outage of the object stores could then not record a result.

**Fix.** A query gets only half of the client's share of the reserve.

**Test.** `TestQueriesLeaveAClientItsReserveForResults`.

**Cost.** While the window is full, queries are refused sooner.
