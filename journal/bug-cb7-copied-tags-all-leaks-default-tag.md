# CB7: a copy of `tags_all` put a sensitive default tag into the log

Found by a model that tested the connectors. It was a remainder of T5 and Y5.

**How it showed.** With `tags = aws_vpc.main.tags_all`, a default tag from a sensitive variable appeared in another resource's change.

**Cause.** The provider drops the mark in `tags_all` too, but the connector followed only `aws_default_tags`.

**Fix.** Each selection of `tags_all`, `effective_labels` or `terraform_labels` counts as a reference to the default tags, as does such a name in a string, for `lookup`.
So does a whole resource that reaches `jsonencode`, `templatefile` or a like function, also through locals and modules (`terraform/wholeresources.go`). The same holds if it reaches another resource's argument without a named attribute, as through a computed name or a `for`.
Without the sources, a text that contains `tags_all` is withheld.

**Tests.** `TestValuesThatDeriveFromSensitiveDefaultTagsAreHidden`, `TestSensitiveDefaultTagInAWholeResourceIsHidden`.

**Open.** The remainder of Y5, and a computed attribute name in a nested block or a data source, or with a tag that is named like an attribute (`TestSensitiveDefaultTagUnderAComputedNameIsHiddenInANestedBlock`).
The search cannot tell those from a `dynamic` block over resources, or from a selection in a map of resources.

**Cost.** Unless the default tags are proved loggable, values that derive from `tags_all` or from an encoded resource are hidden, and a rule, grant or deletion with one escalates.
