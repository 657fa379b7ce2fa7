# CB4: an update of a security group passed a new change freeze

Found by a model that tested the connectors. It was a remainder of Y1, and is partly fixed.

**How it showed.** With `timestamp()` and a new change freeze in the default tags, a wider inline rule of an existing group passed the gate.

**Cause.** With an unknown default tag, the provider plans the state's `tags_all` for a group. The connector took those tags for proof that none was omitted.

**Fix.** Unchanged tags of a group prove nothing if a default tag can be unknown. To keep ordinary updates committing, the search for unknown inputs now follows modules, and accepts sensitive variables
and data sources that were read while planning. With the JSON alone, the update escalates if the default tags refer to a resource, or are not constant and have no reference.

**Tests.** `TestGroupWithUnchangedTagsEscalatesIfADefaultTagCanBeUnknown`.

**Cost.** Such an update also escalates if a default tag is known but comes from a resource, a template function or a `.tf.json` file.

**No fix exists for the remainder.** The JSON has only the references of `tags = local.tags`, so it is identical with and without the freeze and the unknown tag (compared with OpenTofu 1.11.5). An escalation would affect every group update of that common configuration.
`TestGroupUpdateWithUnknownDefaultTagsFromALocalEscalatesWithJSONAlone` is expected to fail.
