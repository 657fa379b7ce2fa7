# Y5: a sensitive default tag entered the log through its copies

**Found** by a model that tested the fix of T5.

**Symptom.** `declog log` printed a member of a SecureString from `root_block_device[0].tags_all`, and from `tags = data.aws_default_tags.current.tags`.

**Cause.** Only the top-level `tags_all` was masked, and a resource's own tags were trusted.

**Fix.** Nested blocks are masked too. Unless the default tags are proved loggable, so is a tag or description that repeats a tag of `aws_default_tags`.
With a saved plan, `terraform/tagflow.go` follows that data source through locals, modules and resources, and each attribute that it reaches counts as sensitive.

**Tests.** `TestCopiesOfAProviderTagAreHidden`, `TestValuesThatDeriveFromSensitiveDefaultTagsAreHidden`.

**Open.** The JSON alone omits locals, and no plan has the configuration that set an old value, so a transformed copy is still shown there; a subtest is expected to fail. Hiding all that is not constant would make operators approve unseen values.

**Cost.** Operators see fewer values.
