# CE8: a Secret template with a note was refused

**Found** by a model that tested the connectors' fixes.

**Symptom.** The scan refused `password: set by the pipeline`, `env:DB_PASSWORD` and `owner: team:platform`.

**Cause.** The fix of P11 took any three words for a password, and any `a:b` for a user with one.

**Fix.** Allowlists for notes, environment variables and labels.

**Test.** `TestNoteOrReferenceInPlaceOfAKubernetesPasswordIsNoFinding`.

**Cost.** A passphrase that reads like a note is missed, as part of P11.
