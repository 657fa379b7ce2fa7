# V5-475: a gateway without its index decided an escalated call again

**Found by** a model that fixed [V5-474](v5-474-denial-during-archive-outage.md).

**Symptom.** A gateway started while the archive was slow or unreadable. The retry of a call whose open escalation had an evicted key was submitted again, and could commit and run without the operators.

**Cause.** Only the index of escalations finds such an entry, and requests did not wait for it. A running gateway whose searches kept failing had the same gap.

**Fix.** A write needs an index that is younger than half of the idempotency window. Otherwise it waits for a search, and is `unavailable` if that fails.

**A wrong first decision.** We left it open, because waiting undoes the partial fix of [V5-405](v5-405-new-gateway-needs-archive.md). But that is a stall, and this passes a call that waited for operators.

**Test.** `TestOpenEscalationIsNotDecidedAgainWhileTheArchiveIsUnreadable`.

**Cost.** A new gateway forwards no write until its search of seven days has ended, which needs the archive if those entries have left the hot window.
`TestNewInstanceDoesNotNeedTheArchiveBeforeTheExecutionWindow` required the opposite, and now covers only older entries, as `TestNewInstanceDoesNotNeedTheArchiveBeforeTheRetryWindow`.

That wait also applies to the calls of an observed domain.
