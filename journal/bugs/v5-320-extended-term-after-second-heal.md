# V5-320: liars can keep an extended term after a second heal

Found by a model that tested the fix of [MB2](mb2-withheld-votes-stop-slow-quorum.md), which caused it. Open. That fix stays, because MB2 stopped commits for good.

Commits can resume up to 16 s later than promised if all of this holds:

1. Fourteen terms have failed before the heal, and each validator that heals was prompt at some time during the last seven or more of them.
2. Fewer than `f-1` honest validators beyond a quorum run: at most 46 of 64.
3. At least two validators lie. One leads the extended term, and the others answer no probe.

`TestSecondHealEndsAnExtendedTermOfALiar` shows it as an expected failure, with 12.9 s.

No rule that uses only probes avoids both this and the permanent stall. Take a run with MB2 in which one liar is sometimes prompt. To end the stall, some leader must get the extension while that liar is prompt.
A follower sees the same messages in a second run, in which that validator is honest and has just healed, the slow ones lie, and the leader lies too.

A design that does avoid both tests the real votes. Each follower would relay the proposal, with the leader's signature, to those that lack it, and their signed votes to the leader. Liars could then neither fake a vote nor starve a voter.
It was not built: proposals carry no signature today, and each round would take `N²` messages for as long as the quorum is slow.

**Retest with version 6.** Unchanged, with 12.8 s.
