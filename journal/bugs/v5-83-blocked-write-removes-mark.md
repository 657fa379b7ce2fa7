# V5-83: a blocked write removed a sensitivity mark

Found by a model that tested the Terraform connector.

**Symptom.** `apply` blocked the update of a rule with a sensitive CIDR. The state kept the CIDR without its mark, and the next plan logged it.

**Cause.** The proxy answered with an error and the prior state. OpenTofu stores a returned state with the marks of the new configuration.

**Fix.** The proxy answers with an error and no state. OpenTofu then keeps the object as it was, with its marks. The review proposed to refuse each update that removes a mark, which would have cost convenience and missed blocked deletions.

An update that the provider itself fails can still lose the mark, as it does without declog.

**Test.** `marks.txtar` compares the state before and after a blocked update and a blocked deletion, with the real provider. `TestOnlyPermittedCallsReachTheProvider` checks the answer.

**Cost.** None.
