# V5-459: the fix of V5-451 refuses a count that reveals no secret

Found by a model that tested that fix.

**Symptom.** A plan failed if an argument of `templatestring` led to another template call. It still fails if a listed argument reads a block with `count = length(aws_db_instance.d)`, and that database has a password.

**Cause.** Both selectors took any template, and any resource with a sensitive attribute, for a secret.

**Fix, in part.** Only a known secret counts for `templatestring`. By reading, a template's own secret is then untraced (V5-453).

**A failed attempt.** A reference to all instances of a resource did not count as a secret. A further model then logged a name that `one(aws_ssm_parameter.p).value == "dev"` had selected, so that was undone.

**Tests.** `TestTemplateOutsideASelectorIsNoSecret`, and `TestCountFromAllInstancesOfAResourceIsASelectorOnlyIfItReadsASecret`, which ends in the expected failure.

## Closed in release 0.6

The [disclosure file](../decisions/terraform-disclosure-file.md) has replaced the analysis of origins. The plan passes with its printed lines (`TestPublicValueBesideASecretPassesWithItsPrintedLines`).
The code and the other tests that are named above were deleted.
