# SB5: a Go client with one endpoint stalls after an overload

Found by a model that tested restarts, when its load stalled in two of four runs.

**Symptom.** With judge calls of 36 s, four clients with one endpoint each submitted nothing for about 10 s, although the validator that was probed refused nothing.

**Cause.** Refusals shrink the client's window. A submission releases its slot when a lookup finds it stored, but lookups go only to other endpoints.
With one endpoint, each `Submit` therefore holds its slot until the decision. A goroutine dump had 674 such calls, and 378 calls that waited for a slot.

A client whose other endpoints were down stalled in the same way.

**Fix.** While the window is limited and no other endpoint is healthy, a waiting upload asks its own ingress whether the proposal is stored. That lookup never causes another upload.

That restart test still misses its load on starved CPUs, for another reason: most of its proposals are refused by design, so its client is throttled before it has sent enough.

**Test.** `TestStoredProposalsReleaseTheWindowWithOneUsableEndpoint`. Without the fix, 4 of its 100 proposals are stored.
On real processes, after 8 s of slow evidence, a client with one endpoint had all of 3,000 proposals admitted within 21 s, against 389 before the fix.

**Cost.** During an overload, such a client sends one lookup per proposal after 100 ms, and further ones at doubling intervals of up to 1 s.
