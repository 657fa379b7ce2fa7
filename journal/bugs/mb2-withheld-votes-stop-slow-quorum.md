# MB2: liars that withheld their votes stopped a slow quorum for good

Found by a model that tested the leader timeouts. [The first half](consensus.md#mb2-stalled-disk-cancels-extended-timeout) was fixed earlier.

**Symptom.** One of four validators had a delay of 1 s. A liar answered probes and took part in changes of the term, but never voted. Terms changed without end.

**Cause.** The timeouts grew only with the measured quorum delay, and a liar's prompt answer completed a quorum that never voted. Nothing else made a timeout grow without a bound from that measurement.
Also, every seventh term was long. With 7 or 14 validators, the same one or two validators led all of those.

**Fix.** After two cycles of failed terms, the leader of each long term gets the largest quorum delay (`consensus/stalledterms.go`). The period of long terms is coprime to the committee's size. Two rules end the extension after a heal:

- `f` more validators than a quorum answer promptly. The leader counts as one, so a single liar can never extend its own term.
- A peer answers promptly for the first time since the seventh failed term. An earlier design let each such change end the extension, so liars could alternate forever. Now each peer counts once.

**Tests.** `TestWithheldVotesDoNotStopASlowQuorum`, `TestLiarsThatAlternateTheirDelayDoNotPreventTheExtension`, and the last case of `TestValidatorThatDoesNotVoteDoesNotEndTheExtension`, which certified no block before. `TestHealEndsAnExtendedTermOfALiar` is the twin.

**Cost.** Such a cluster needs 14 to 21 terms before it commits, and seven more for each liar that first answers late in that time. An extended term that fails takes up to 16 s.

It can also outlast a second heal, which is [V5-320](v5-320-extended-term-after-second-heal.md).
