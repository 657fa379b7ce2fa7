# Y5: a sensitive default tag entered the log through its copies

**Found** by a model that tested the fix of T5.

**Symptom.** `declog log` printed a member of a SecureString from `root_block_device[0].tags_all`, and from `tags = data.aws_default_tags.current.tags`.

**Cause.** Only the top-level `tags_all` was masked, and a resource's own tags were trusted.

**Fix.** Nested blocks are masked too. Unless the default tags are proved loggable, so is a tag or description that repeats a tag of `aws_default_tags`.

**Test.** `TestCopiesOfAProviderTagAreHidden`.

**Open.** A value of that data source is shown if it is transformed or copied under another name; a subtest is expected to fail. Hiding every text that contains a tag such as `production` would hide names and IAM policies from operators.

**Cost.** Operators see fewer tag values.
