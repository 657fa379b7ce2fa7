# V6-100 to V6-102: delays of the new data plane

V6-100 and V6-101 are closed, and V6-102 is open. None loses data or gives a wrong answer.

**V6-100: a resignation during a partition stops commits.** [A fault run](../measurements/faults-on-version-6.md) had four validators whose voters reached only the leader. That leader resigned for its slow host, and nothing committed for the remaining 7.7 s.
By the code, the leader collects the complaints and everyone abandons the term, but a timeout needs announcements from a quorum, which the followers cannot exchange.
A leader now resigns only after [a poll](../decisions/leader-handover.md#a-successor-that-is-known-to-be-better) has shown that a quorum reach each other. Before that, `TestSlowLeaderStaysWhileTheVotersReachOnlyIt` had no decision for the 20 s of its partition.

**V6-101: a batch is pushed twice.** With syncs of 500 ms, one author announced the same batch again after 2.0 s, and two blocks ordered both. [The review of the changed tests](../measurements/changed-tests-of-version-6.md) found that the test had been changed to count announcements, which hid that.
The outbox gives up an overdue ballot and repeats its votes, whose texts code to the same root. The author now announces that root again without pushes, unless a term has ended since.
The test counts shard roots, and `TestBatchOfAnOverdueBallotIsPushedAgainOnlyInANewTerm` fails without the fix. If further texts have arrived, the repetition is another batch, which carries the earlier texts again.

**V6-102: a lost or refused push costs the author's timeout.** Holders send no refusals, and pushes are not repeated. Release 0.5 dropped the texts at once after a refusal, and committed within 1 s. The first commit now takes 2.35 s, with its texts.
While few texts wait, they now go inline after 1 s instead of 2 s, and that commit takes under 1.5 s. With 500 ms, two fault tests no longer saw the votes wait, so we left it at 1 s.
An author with several batches still waits 2 s. Without that condition, inline texts raised the longest latency of a simulated flood from 7.6 to 10.8 s.
