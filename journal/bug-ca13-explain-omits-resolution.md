# CA13: `explain` did not show that operators had denied an escalation

Found by a model that tested the clients. A denied escalation looked open.

**Cause.** The command fetched the resolution only to find its claims.

**Fix.** It prints the resolution, and the JSON has `resolution`. `ui` uses the same code.

**Test.** `governance/explain.txtar`.

**Cost.** None: `explain` already fetched the resolution. Its JSON has one more member.
