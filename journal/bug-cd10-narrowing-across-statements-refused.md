# CD10: a narrowing that merged two statements was refused

**Found** by a model that tested the connectors and clients.

**Symptom.** One statement with two narrower source ranges failed `duration_limit`.

**Cause.** One old statement had to cover all values of a condition.

**Fix.** A test that holds for any one of its values is split, and each case may have another old statement, for up to 4,096 cases.

**Test.** `TestStatementNarrowsTheUnionOfSeveral`.

**Cost.** None.
