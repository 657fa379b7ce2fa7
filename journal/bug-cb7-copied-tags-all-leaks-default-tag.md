# CB7: a copy of `tags_all` put a sensitive default tag into the log

Found by a model that tested the connectors. It was a remainder of T5 and Y5.

**How it showed.** With `tags = aws_vpc.main.tags_all`, a default tag from a sensitive variable appeared in another resource's change.

**Cause.** The provider drops the mark in `tags_all` too, but the connector followed only `aws_default_tags`.

**Fix.** Each selection of `tags_all`, `effective_labels` or `terraform_labels` counts as a reference to the default tags, as does such a name in a string, for `lookup`.

**Tests.** `TestValuesThatDeriveFromSensitiveDefaultTagsAreHidden`.

**Open.** Like Y5, this needs the sources in a saved plan. It does not follow an expression that takes a whole resource and never names the attribute, such as `jsonencode(aws_vpc.a)`.
