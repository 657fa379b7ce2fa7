# V4-55: Every restriction blocks another provider's resource that has a secret

Known since release 0.4.

**Symptom.** The restriction of a bucket covered the update of a database role with a password.

**Cause.** A provider can encode any argument into an ID, so the change affects `*` instead of that ID.

**Fix, in part.** An ID that equals a listed argument without a mark is logged (`TestIDThatRepeatsAPublicArgumentIsNoWildcard`).

**Open.** Any other ID stays a wildcard. Without it, the ledger would miss a restriction of that ID and the evidence that depends on it, and a digest that the ledger can compare would let readers test guesses of the secret.
The expected failure is `TestRestrictionOfABucketDoesNotCoverAResourceOfAnotherProviderWithASecret`.

## Closed in release 0.6

The [disclosure file](../decisions/terraform-disclosure-file.md) has replaced the analysis of origins. The ID is logged if it has a line, which is printed with a warning. It stays a wildcard only if it contains a marked value. The expected failure now passes.
The code and the other tests that are named above were deleted.
