# V5-157: two log groups that held each other's backup were both deleted

## Found

Found by a model that tried to break the fixes of the gate.

## How it showed

A backup at `...:log-group:archive:log-stream:copy` was not outdated by the deletion of its log group.

## Cause

`{location}/..` took the ancestors of the literal name, which has no `/`. The fix of V5-42 normalized each dependency, but could not add ancestors within the summary's limit.

## Fix

An attestation must also name the ancestors of the normalized location. The audit of an entry does not require them.

## Test

`TestBackupDependsOnTheAncestorsOfItsARN`.

## Cost

A report on such a location must be attested again.
