# N73: large scopes stopped commits at each configuration change

Found by a model that tested the clients.

**Symptom.** With five clients of 7,500 resource patterns, registering another client stopped commits for 13 to 20 s, with up to 16 leader changes.

**Cause.** To find narrowed scopes, the ledger compared every old pattern of every client with every new one, on the loop.

**Fix.** It skips equal scopes, and otherwise uses a set and a binary search over the prefixes. The result is the same, so it needs no new version. The slowest commit in that case now takes 0.3 s.

**Tests.** `TestLargeScopesAreNotComparedInPairs`. `TestClientLosesPermissionIfNoPatternCoversAnEarlierOne` compares with the pairwise definition.

**Cost.** None.
