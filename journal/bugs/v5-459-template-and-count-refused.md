# V5-459: the fix of V5-451 refused templates and counts that reveal no secret

Found by a model that tested that fix. It also wrote the repair, which no further model has tested.

**Symptom.** A plan failed if an argument of `templatestring` led to another template call, or if a block had `count = length(aws_db_instance.d)` and that database a password.

**Cause.** Both selectors took any template, and any resource with a sensitive attribute, for a secret.

**Fix.** Only a known secret counts for the first, and a reference to all instances of a resource does not count for the second.

**Test.** `TestTemplateCallAndNumberOfInstancesAreNoSecrets`.

**Cost.** By reading, two cases are untraced again, as before V5-451: a template's own secret (V5-453), and a count from a `for` filter on a sensitive attribute (V5-454).
