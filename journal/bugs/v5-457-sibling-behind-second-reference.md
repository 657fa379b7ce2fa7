# V5-457: `try` on a member fails a plan if a second reference leads to a secret sibling

Found by a model that tested the fixes of [V5-420](v5-420-template-fails-on-secret.md) to [V5-424](v5-424-harmless-selectors-refused.md), with OpenTofu, the AWS provider, a mock of AWS and a development cluster.

**Symptom.** `try(var.db.name, "x")` is an error if the caller passes `db = local.db`, and that object has a password. So is `try` on the elements of a `for` expression over a module with a sensitive output.

**Cause.** The member paths of [V5-455](v5-455-sibling-of-selected-member.md) end at the next reference or expression, where all members count.

**Why it stays.** A path could continue through a plain reference, with a bound for cyclic input. A `for` expression needs an evaluation of its structure. Neither was tried.

The expected failure is `TestSiblingOfAMemberIsNotReadThroughASecondReference`.

A model that tested the fixes found a further case: a module's `count = var.db.enabled ? 1 : 0`, if `db` also has a password.

## Closed in release 0.6

The [disclosure file](../decisions/terraform-disclosure-file.md) has replaced the analysis of origins. The plan passes with its printed lines (`TestPublicValueBesideASecretPassesWithItsPrintedLines`).
The code and the other tests that are named above were deleted.
