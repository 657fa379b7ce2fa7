# CE6: a name beside an encoded password made a grant escalate

**Found** by a model that tested the connectors' fixes.

**Symptom.** With the sensitive output `{database = "orders", password = base64encode(var.password)}`, a grant on `orders-exports` escalated.

**Cause.** The fix of CA3 did not recognize the transformed password as the reason for the mark, so it hid all members.

**Fix.** A reference to a sensitive root variable or attribute explains the mark, as does a sensitive text in base64. After such a reference, members that are part of a sensitive text stay hidden.

**Test.** `TestOutputWithATransformedPasswordLeavesItsSiblingsToTheJudges`.

**Cost.** The open part of CA3 also applies to these outputs. Another transformation through a local or module still hides all members.
