# CB7: a copy of `tags_all` put a sensitive default tag into the log

Found by a model that tested the connectors. It was a remainder of T5 and Y5.

**How it showed.** With `tags = aws_vpc.main.tags_all`, a default tag from a sensitive variable appeared in another resource's change.

**Cause.** The provider drops the mark in `tags_all` too, but the connector followed only `aws_default_tags`.

**Fix.** Each selection of `tags_all`, `effective_labels` or `terraform_labels` counts as a reference to the default tags, as does such a name in a string, for `lookup`.
So does a whole resource that reaches `jsonencode`, `templatefile` or a like function, also through locals and modules (`terraform/wholeresources.go`).
Without the sources, a text that contains `tags_all` is withheld.

**Tests.** `TestValuesThatDeriveFromSensitiveDefaultTagsAreHidden`, `TestSensitiveDefaultTagInAWholeResourceIsHidden`.

**Open.** The remainder of Y5, and a computed attribute name or a `for` over one resource's attributes (`TestSensitiveDefaultTagUnderAComputedNameIsHidden`).

**Failed attempt.** Hiding each argument that derives from a resource without naming an attribute escalated valid rules ([CL2](bug-cl2-sibling-of-resource-escalates-valid-rule.md)), and was undone.
The search cannot tell a resource from an object or map that contains one.

**Cost.** Unless the default tags are proved loggable, values that derive from `tags_all` or from an encoded resource are hidden, and a rule, grant or deletion with one escalates.
