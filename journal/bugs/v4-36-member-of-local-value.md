# V4-36: A public value counted as a secret

Known since release 0.4.

**Symptom.** A name from one member of a local value was refused because another member came from a secret. So is a public value that equals a secret.

**Cause.** The graph of references had one node for the whole local value.

**Fix.** If the value is written as one object, a reference to a member skips the other members whose names are identifiers. A computed or quoted name can replace any member, so it counts for all.

**Test.** `TestPublicMemberOfALocalValueDoesNotDeriveFromItsSecrets`, formerly an expected failure.

The same now holds for an object that a module call passes to a variable (`TestPublicMemberOfAModuleVariableDoesNotDeriveFromItsSecrets`).

**Open.** An equal value is still refused until `declog_public` lists it, because the comparison is what finds the copies that no reference shows. Following the references would not help: if a pipeline passes the secret to a second variable that has no mark, the plan equals one in which they agree by chance, and the promise on copies forbids logging it.
The expected failure is `TestPublicValueThatEqualsASecretIsLogged`.

**A regression.** A second tester declared the secret member in Unicode form D and referred to it in form C. OpenTofu takes both for one name, and the comparison of bytes did not, so the secret was logged. Both names are now normalized.

## Closed in release 0.6

A value is no copy if a line of the [disclosure file](../decisions/terraform-disclosure-file.md) spells it out for that resource. The author must write that line, because no command prints a value that can be the secret (`TestCopyIsLoggedOnlyIfALineOfItsResourceSpellsItOut`). Members of local values and variables are no longer traced.
The code and the other tests that are named above were deleted.
