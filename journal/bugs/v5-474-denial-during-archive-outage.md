# V5-474: A gateway that started during an archive outage forwarded a denied call

**Found by** a model that tested the gateway.

**Symptom.** Operators denied an escalation that had left the hot window. A gateway started while the object stores were unreadable, and committed and forwarded the retry.

**Cause.** Only the search for escalations, which covers seven days, led to a denial. Writes waited for the search for withdrawals alone.

**Fix.** That search also indexes the denials of the last cooldown, whose entries name their call. A commit that follows a denial of its call is not claimed during the cooldown. A later approval by operators passes.

**Test.** `TestDeniedCallIsNotForwardedWhileTheArchiveIsUnreadable`, which failed without the fix. In the tester's script the retry is now `unavailable`, because the last cooldown had left the hot window.

**Cost.** A third parallel search before each claim, whose latency was not measured. A `cooldown_ms` above the execution window widens [V5-405](v5-405-new-gateway-needs-archive.md). The refused retry leaves an unclaimed commit.
The denial of a superseded escalation also refuses the call's later commits for the cooldown.

An open escalation had the same fault, which is [V5-475](v5-475-open-escalation-decided-again.md).
