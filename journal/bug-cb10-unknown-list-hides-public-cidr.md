# CB10: one unknown CIDR hid a public one

**Found** by a model that tested the connectors, and reproduced with OpenTofu.

**Symptom.** A rule for port 22 with `cidr_blocks = ["0.0.0.0/0", UNKNOWN]` escalated instead of being refused. Operators saw only `(unknown)`.

**Cause.** The provider plans the whole list as unknown, and drops the sensitivity marks of its elements.

**Fix.** `terraform/evaluator.go` evaluates the sources of a saved plan with unknown values and sensitivity marks. The elements that the list is certain to contain become rules,
also in static and dynamic inline blocks. The resource still escalates, so an error of the evaluator cannot commit a plan.

**Tests.** `terraform/partiallists_test.go`.

**Open.** The JSON alone has only an expression's references, never its literals, so no fix exists there (`TestPublicCIDRInAnUnknownListIsRefusedWithJSONAlone`).
An element also stays unknown if it comes from an override file, or from a function outside `sourceFunctions`. That list cannot be complete, because a saved plan lacks the inputs of `file` and the code of providers' functions.

**Cost.** The known CIDRs of such a list are changes of their own, which need evidence.
