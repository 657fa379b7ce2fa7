# V5-87: Ordinary resources ended with an error, so nobody could approve them

**Found by** a model that tested the Terraform connector.

**Symptom.** A group with 250 users, a broker with a sensitive password, and the deactivation of an access key each ended with exit code 1.

**Cause.** The affected names exceeded the size of a change. OpenTofu marks the whole set of blocks that has a password, and with it a listed boolean. The secret scan refuses the ID of an access key, which was logged.

**Fix.** A list of over 2 KiB of names becomes a wildcard of its kind. In a new object, a boolean that the block sets to a constant or leaves to the provider does not count as sensitive, and is logged. An `id` that the scan refuses is a digest.

**Tests.** `ordinaryresources_test.go`, which fails without each part.

**Cost.** The restriction of any user covers such a group, and its approval outdates all dependent evidence.

**The rest.** An update of such a broker was still an error, and so was a block with a password and a listed text, such as `groups`. A member that a block sets to a constant is now logged, also in an update or a deferred write, unless `ignore_changes` selects the blocks. A text that only the state or an expression gives stays an error, because the plan marks it. The test is `TestSensitivePasswordInABlockHidesNoOtherConstant`.
