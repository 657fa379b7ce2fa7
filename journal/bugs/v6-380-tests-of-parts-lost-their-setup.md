# V6-380: two simulator tests of parts no longer reached the code that they test

Found by the simulator's own tests. Both failures were in the setup of the test, after an intended change of the product, and no production code changed.

## `TestLargeLabelIsOrderedInPartsAcrossALeaderChange`

**Symptom.** "The action was not ordered within 5.6s".

**Cause.** The test enlarged a receipt by an unknown field of 1,400 KiB. For rolling upgrades, the ledger now skips an action with an unknown field.
A client gets an error at once, from the API's `checkSubmissionVersion`. The test calls the `ActionSubmitter` directly, so it saw only the timeout.

**Fix.** The same number of bytes is in `Checkpoint.extension`, and the test certifies that header with the validators' keys. The timing and the assertions are unchanged.

## `TestLossOfPayloadPartsCostsNoDecision`

**Symptom.** "6 parts were sent up to term 1, expected at least 8". The test drops every eighth part, so it had dropped none, and its check of the setup failed.

**Cause.** The test submits about 64 proposals to each ingress in 45 ms. To shorten the onset of a flood, [the admission](../decisions/admission-by-littles-law.md) now starts 48 of them at once instead of up to 80.
The burst therefore spreads over more blocks, and a leader sends parts only after a block of 56 KiB. The test had always depended on two broadcasts of a part, to six peers each.

| Burst of an ingress | The two largest blocks, kB | Parts sent |
|---|---|---|
| 48 | 123, 80 | 6 |
| 56 | 123, 81 | 12 |
| 64 | 123, 111 | 12 |
| 80 | 123, 112 | 12 |

**Fix.** The test repeats the same burst until two parts are lost, where it required one before, and fails if four bursts do not suffice. It takes three bursts, and loses three parts.
A burst of 56 would also have passed, but that constant follows the measurements of floods and not the setup of a test.

**A wrong guess.** We suspected one cause for both tests, in the protocol versions, the lookahead or the consensus. The two kinds of parts share no code.
