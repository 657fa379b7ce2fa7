# V6-100 to V6-102: delays of the new data plane

V6-100 is closed, and the others are open. None loses data or gives a wrong answer.

**V6-100: a resignation during a partition stops commits.** [A fault run](../measurements/faults-on-version-6.md) had four validators whose voters reached only the leader. That leader resigned for its slow host, and nothing committed for the remaining 7.7 s.
By the code, the leader collects the complaints and everyone abandons the term, but a timeout needs announcements from a quorum, which the followers cannot exchange.
A leader now resigns only after [a poll](../decisions/leader-handover.md#a-successor-that-is-known-to-be-better) has shown that a quorum reach each other. Before that, `TestSlowLeaderStaysWhileTheVotersReachOnlyIt` had no decision for the 20 s of its partition.

**V6-101: a batch is pushed twice.** With syncs of 500 ms, one author announced the same batch again after 2.0 s, and two blocks ordered both. [The review of the changed tests](../measurements/changed-tests-of-version-6.md) found that the test had been changed to count announcements, which hid that.
The test counts shard roots again, as an expected failure. The probable cause is a late ballot that its author gives up and replaces, and that is ordered all the same. We did not confirm that.

**V6-102: a lost or refused push costs the author's timeout.** Holders send no refusals, and pushes are not repeated. Release 0.5 dropped the texts at once after a refusal, and committed within 1 s. The first commit now takes 2.35 s, with its texts.
