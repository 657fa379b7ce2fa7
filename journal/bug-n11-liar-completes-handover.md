# N11: one liar completed `member handover` for others

Found by a model that tested membership. One validator answered `GetStatus` under three names in turn, and the handover of two validators that never ran was reported as complete.

**Cause.** The survey attributed a status to the name in it.

**Fix.** `Client.GetStatus` refuses a status whose name is not that of the connection's TLS key. The survey, the check before a change, `status` and `ui` all use it. `status` also counts a validator once, however many endpoints reach it.

**Tests.** `TestStatusCountsOnlyForTheKeyThatGaveIt` and `TestValidatorWithSeveralEndpointsCountsOnce`.

**Cost.** None.
