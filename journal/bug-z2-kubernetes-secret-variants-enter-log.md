# Z2: other spellings of a Kubernetes Secret entered the log

- Found by a model that tested the fixes of the secret scan.
- Symptom: Secrets as Jackson, PowerShell and Python print them, items of a `SecretList`, data after comments in column 0, and a `SecretString` with a status before its password were accepted.
- Cause: the keywords and regexes had fixed spacing and quotation marks, and only the first long value of an object was checked.
- Fix: the rule knows these spellings, and both rules continue after up to 11 allowed values.
- Tests: `TestKubernetesSecretIsFoundInOtherSpellings`, `TestAllowedValueHidesNoSecret`.
- Cost: up to 12 further regex matches per object. A plain setting after a redacted value is now refused, as it is before one.
- An item with a custom `type` has no keyword of its own, so the whole `SecretList` is searched for data members (`TestListItemOfACustomTypeIsFoundFarFromTheKind`).
