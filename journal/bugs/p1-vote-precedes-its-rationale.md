# P1: a rationale is lost with its author's disk just after the vote

Known since [rationales had one copy](rationales.md#p1-rationales-have-one-copy). A vote leaves after its author's sync, and its text is durable up to 2 s later. `TestRationaleSurvivesTheLossOfItsAuthorRightAfterTheVote` is expected to fail.

**State.** Open. A fix exists in outline and closes the window in the simulator, so this is no proof that none is possible.

## The attempt

[The patch](../measurements/votes-await-dispersal.patch) holds each vote until its text has left the author's queue. The test above then no longer shows the loss.
These figures are from one simulated run each: 64 validators, instant judges, and one client that submits in sequence for 5 s.

| Variant | Decisions | Typical latency | Bundles | Block bytes per decision |
|---|---|---|---|---|
| Votes do not wait | 60 | 80 ms | 320 | 31 kB |
| Votes wait, with one bundle per second | 6 | 1 s | 384 | 112 kB |
| Votes wait, and bundles follow each other at once | 19 | 265 ms | 1,216 | 95 kB |

## Why it was not kept

The latency would be acceptable. The wait also makes each decision depend on the dispersal:

- Four simulated scenarios that block the dispersal got no decision in 100 s. Four others failed, at least two because a vote that they need came too late for its entry.
- By reading, the dispersal also stops for a judge that exceeds its budget of bytes, and at 512 unsealed bundles. With bundles that follow each other, an outage of the object stores reaches that in about two minutes, and would then stop all commits. That was not run.

So the wait needs a timeout, and one of two things must then go. Sending the vote with its digest keeps this loss in those states. Sending it without its rationale discards texts that are kept today.

## The next step

The first of those would close the window on a healthy cluster. It needs bundles that start on demand, limits of the budget and of unsealed bundles for four times as many, and a run of 64 validators at peak load, where acknowledgements already take 0.35 MB/s of the blocks. None of that was done.
