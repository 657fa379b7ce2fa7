# V5-451: `templatestring`, `count` and `merge` dropped the mark of a secret

Found by a model that tested the fixes of [V5-420](v5-420-template-fails-on-secret.md) to [V5-424](v5-424-harmless-selectors-refused.md), with OpenTofu, the AWS provider, a mock of AWS and a development cluster.

**Symptom.** A name showed what a secret had selected in three ways: `${names[key]}` in `templatestring` with a sensitive `key`; `can(data.aws_partition.p[0].id)` with a sensitive `count`; and `merge(a, secret == x ? b : null)`.

**Cause.** Only an index, `can` and `try` counted as selectors.

**Fix.** These are selectors too:

- each argument of `templatestring`;
- a block's `count`, for each reference to the block, except one with a constant index and no fallback;
- a condition with a literal `null` as a result, or the key of `lookup` with that default, if an argument of `merge` leads to it.

Making each argument of `merge` a selector was rejected on paper, because it refuses each merged object that has a password beside a name.

**Tests.** Those with this ID in `terraform/selectors_test.go`. With OpenTofu, the three cases are now errors.

**Cost.** With `count = var.token != "" ? 1 : 0`, a listed argument cannot read the block through `try`, a splat or a computed index; use a boolean variable. A conditional `null` in any member of a merged local value counts for the whole result.
In JSON syntax, a selector counts for its whole argument, so `templatestring` there needs `templatestring()` in `declog_public`.

**Remainder.** [V5-453](v5-453-template-selects-with-own-secret.md) and [V5-454](v5-454-absence-reveals-secret.md).

Release 0.6 has deleted the analysis that this fix extended, with its tests. The [disclosure file](../decisions/terraform-disclosure-file.md) covers the case (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`).
