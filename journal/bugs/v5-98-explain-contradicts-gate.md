# V5-98: `explain` contradicted the gate on withdrawals

**Found** by a model that checked a record of clients' requests.

**How it showed.** `explain` showed no withdrawal of an approval whose team had been revoked. It showed one for a commit that the gate passed, if operators had narrowed its client's scope while it was pending and made any change afterwards.

**Cause.** It replayed the ledger's functions on other input. Its group lacked the team, and it compared later configurations with the pinned one instead of that in force at the commit.

**Fix.** The group gets its team from the ledger's function, and the replay follows the configurations from the pinned one on.

**Test.** `TestReplayFindsAWithdrawalExactlyIfTheGateDoes`. [V5-156](v5-156-explain-omits-refusal.md) has the refusals.

**Cost.** None.
