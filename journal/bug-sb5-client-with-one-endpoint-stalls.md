# SB5: a Go client with one endpoint stalls after an overload

Found when the load of a restart test stalled in two of four runs. Not fixed.

**Symptom.** With judge calls of 36 s, four clients with one endpoint each submitted nothing for about 10 s, although the validator that was probed refused nothing.

**Cause.** Refusals shrink the client's window. A submission releases its slot when a lookup finds it stored, but lookups go only to other endpoints.
With one endpoint, each `Submit` therefore holds its slot until the decision. A goroutine dump had 674 such calls, and 378 calls that waited for a slot.

**Fix.** None was tried. The lookup would have to go to the same endpoint, without a second upload.

**Test.** `TestWaitingCallWithOneEndpointSendsALookup` is expected to fail.
