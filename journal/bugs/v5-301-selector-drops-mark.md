# V5-301: A name that a secret selects was logged

**Found by** a model that tested the archive, as a lead.

**Symptom.** `name = { a = "x", b = "y" }[var.secret]` logged the name, which reveals the secret to a reader of the configuration.

**Cause.** The code assumed that Terraform marks each known result of a sensitive operand. Of 29 expressions that were tried with OpenTofu 1.11, three kinds lost the mark: the index of an object, `can`, and `try` whose sensitive argument fails.

**Fix.** A listed argument is an error if its references lead to such an operand, and from there to a sensitive value (`selectors.go`). A plain reference in `try` does not count, because modules use that everywhere and its failure depends on no scalar.
The first version missed a key that is the element of a `for` expression or of `for_each`, because neither is a reference to the secret.
The JSON alone lacks local values. If it has a sensitive value, an argument that refers to that, to a local value, to a module or to `each` needs the saved plan. It cannot show a secret that only a call of `sensitive` marks.

**Tests.** `TestElementThatASensitiveKeySelectsIsNotLogged` and `TestJSONAloneDoesNotLogAnArgumentThatCanHaveASensitiveKey`.

**Cost.** An index that only shares a variable with a secret can be refused until `declog_public` lists the origin.

**A model that tested the fix found a leak and a regression.**

- A selected name was logged after it passed through an unlisted argument of a data source. The search skipped those arguments, because a comparison finds the copies of a marked value, but a selected value has no mark.
  It now follows each argument that can determine the attribute that is read. For a managed AWS resource, that is the argument of the same name and those in its ID or ARN (`TestSelectedValueIsNotLoggedThroughAnUnlistedArgument`).
- `try(yamldecode(templatefile(...)), {})` was an error without any secret, because a template can call `sensitive` itself. If the argument of `try` or `can` only decodes a template, only the template's arguments count now. A provider's function counts only through its arguments (`TestTryOfADecodedTemplateIsRefusedOnlyWithASensitiveArgument`).
  Exempting templates everywhere would reopen the leak for a key that a template marks. The exception for a decoded template leaked too, and was deleted with its test ([V5-420](v5-420-template-fails-on-secret.md)).

The deletion of a selected name is a part of [L17](l17-old-name-from-secret.md). Later finds are [V5-422](v5-422-selected-value-in-other-attributes.md), [V5-423](v5-423-can-tests-member-of-secret.md), which ended the exception for a plain reference, and [V5-424](v5-424-harmless-selectors-refused.md).

Release 0.6 has deleted the analysis that this fix extended, with its tests. The [disclosure file](../decisions/terraform-disclosure-file.md) covers the case (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`).
