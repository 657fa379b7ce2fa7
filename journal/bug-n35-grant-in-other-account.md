# A grant was certified for one account and applied to another

Found by a model that tested the connectors.

**Symptom.** It showed with an empty provider block in a module, an ephemeral variable, a template around a variable, and `dynamic "assume_role"`.

**Cause.** The plan's JSON omits templates, functions and dynamic blocks, and guesses each resource's provider from local names.

**Fix.** Provider blocks are parsed from the saved plan with `hashicorp/hcl`, and each change's provider is read from the plan's protobuf. What stays unproved escalates. Operators such as `==` are not evaluated, because the plan has variables before their type conversion. Accepting any variable that is a whole role ARN was rejected: `replace(var.role, ...)` has the same JSON. Of 16 further configurations from OpenTofu, none passed for a wrong account with the saved plan. With the JSON alone one did: a dynamic role after a constant one.

**Test.** `TestSourcesOfASavedPlanBindTheAccount`, `TestModuleProviderWithoutExpressionsCanBeAnyConfiguration`.

**Cost.** With the JSON alone, variables bind nothing, and `--account` binds only if the state confirms it. The program links an HCL parser.
