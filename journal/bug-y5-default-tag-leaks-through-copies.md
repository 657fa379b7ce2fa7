# Y5: a sensitive default tag entered the log through its copies

**Found** by a model that tested the fix of T5.

**Symptom.** `declog log` printed a member of a SecureString from `root_block_device[0].tags_all`, and from `tags = data.aws_default_tags.current.tags`.

**Cause.** Only the top-level `tags_all` was masked, and a resource's own tags were trusted.

**Fix.** Nested blocks are masked too. Unless the default tags are proved loggable, so is a tag or description that repeats a tag of `aws_default_tags`.
With a saved plan, `terraform/tagflow.go` follows that data source through locals, modules and resources, and each attribute that it reaches counts as sensitive.
An instance key and a member may each be a name or an index, as in `module.m.KEY.output`; the first fix took the key for the output.
The JSON alone omits locals, and no plan has the configuration that set an old value. There a description withholds each text that contains, in any case, a tag that the plan reads from that data source or a `tags_all`.

**Tests.** `TestCopiesOfAProviderTagAreHidden`, `TestValuesThatDeriveFromSensitiveDefaultTagsAreHidden`.

**Open.** Without the sources, another transformation, such as `substr`, is still shown, and so is a copy in a rule, a grant or the ARN of a deletion (`TestTransformedProviderTagIsHiddenWithJSONAlone`).
The plan does not say whether the tag was sensitive.

**Failed attempt.** Any text can be a transformed tag. When a plan that reads the default tags withheld them all, operators no longer saw a resource's own name or tags (`TestCopiesOfAProviderTagAreHidden`).
Hiding ARNs would also escalate each deletion whose name has the environment's.

**Cost.** Operators see fewer values.
