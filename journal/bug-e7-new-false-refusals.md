# E7: new rules refused evidence without a credential

- Found by a model that tested the fixes of the secret scan. A regression of the fixes of N65 and N92.
- Symptom: an object key of 40 characters in a CloudTrail event, a redacted `SecretString` with a user name, a workflow expression as a token, and a digest that starts with zstd's magic number were refused.
- Cause: the allowlists were too narrow, and any decoded bytes could count as an unreadable archive.
- Fix: paths of words and numbers, connection settings and dotted identifiers are allowed. Decoded binary data of a digest's length is not refused as an archive.
- Test: `TestPathsUserNamesAndDigestsAreNoFinding`. Cost: none.
