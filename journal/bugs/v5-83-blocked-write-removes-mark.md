# V5-83: a blocked write removed a sensitivity mark

Found by a model that tested the Terraform connector.

**Symptom.** `apply` blocked the update of a rule with a sensitive CIDR. The state kept the CIDR without its mark, and the next plan logged it.

**Cause.** The proxy answered with an error and the prior state. OpenTofu stores a returned state with the marks of the new configuration.

**Fix.** The proxy answers with an error and no state. OpenTofu then keeps the object as it was, with its marks. The review proposed to refuse each update that removes a mark, which would have cost convenience and missed blocked deletions.

A write that the provider itself fails would lose the mark in the same way. If the state marks a listed value, the proxy therefore passes on only the diagnostics of that failure. After `gate`, Terraform runs without the proxy, and can still lose a mark.

**Test.** `marks.txtar` compares the state before and after a blocked update and a blocked deletion, with the real provider. `TestOnlyPermittedCallsReachTheProvider` checks the answer. `TestFailedWriteOfAMarkedObjectReturnsNoState` and `TestWriteReportsAMarkedOldValue` cover the provider's failure.

**Cost.** The state shows a partial update of such an object only after the next refresh.
