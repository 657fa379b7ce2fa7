# V5-42: a dependency on a subtree or on a part missed a conflicting change

## Found

Found by a model that tested the decisions and the gate on real processes.

## How it showed

The deletion of `RESOURCE/` did not outdate `RESOURCE/*`. An approved change of a resource did not outdate another resource's dependency on one of its parts. A review added that `group#public` and `group/#public` did not conflict, that an approved `bucket/*` did not outdate `bucket/replica`, and that two approvals which outdate everything passed in one claim.

## Cause

The keys of a read and of a write were derived separately from literal names. Only parts of the change's own resource read the key that approvals write, and the order within a claim ignored `anyResourceKey`.

## Fix

The evidence summary adds the keys that a dependency implies: its other spellings, `RESOURCE` for `RESOURCE/*`, and `RESOURCE#` for a part. From version 5, a change writes the keys of all its spellings, an approved wildcard writes `anyResourceKey`, and `findCycle` counts the reads of that key. Verifiers accept an entry's summary in either form, and checkers only in the new one.

## Test

`TestEverySpellingOfAChangeOutdatesItsDependents`, with harmless twins, `TestTwoApprovedWildcardsThatOutdateEachOtherShareNoClaim`, `TestSummaryWithImpliedKeysFitsItsLimit` and `TestOnlyAnEntryMayHaveASummaryWithoutImpliedKeys`. `TestRestrictionsAndConflictsDependOnlyOnTheObjectsThatNamesDenote` draws 20,000 pairs of spellings, and compares restrictions and conflicts with the paths from which it drew them.

## Cost

Up to 16 more bytes per dependency. An attempt that is not yet checked at the upgrade, and whose summary lacks such a key, must be submitted again. A claim that is open across the upgrade writes all parts of its resource if that has another spelling (`TestPartThatIsOpenAtTheUpgradeConflictsInEverySpelling`).

## Rejected designs and wrong guesses

- The review proposed that each change writes its own subtree key. Letting the reader of a subtree also read its root is equivalent, and adds no key to the history.
- At first, any wildcard in `terraform.affects` wrote `anyResourceKey`. But Terraform also writes an unknown region as a wildcard, so only an unknown identifier counts, as before.
