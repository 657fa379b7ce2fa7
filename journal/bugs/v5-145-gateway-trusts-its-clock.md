# V5-145: The gateway decides a call's state by its own clock

**Found** by a model that tested wrong clocks at gateways.

**How it showed.** Two hours ahead during one retry, a gateway overruled the operators' denial. Eight days ahead, it executed a keyed call again. With 2 s between two instances, a repeated call was answered `completed` and never ran.

**Cause.** `pipeline.go` and `authorization.go` end a generation by the local clock, and `result.go` compares two machines' clocks without a tolerance.

**Fix.** The [exclusive claim ID](v5-55-keyed-call-executed-twice.md) decides whether a call was executed, and no clock ends it. Cooldowns, the execute-by time and the retry windows are compared with the ledger time of the query's entry. A gateway whose clock is far ahead cannot sign a query, and so ends nothing.
The search for escalations at the start uses the time of the log's last entry. Results no longer carry a time.

**Test.** `TestRetryWindowAndCooldownFollowLedgerTime` showed it. [L10](l10-retry-without-a-key.md) then removed the retry window, and `TestEqualCallIsARetryAtAnyAge` replaced that test.

**Cost.** None beyond the query.
