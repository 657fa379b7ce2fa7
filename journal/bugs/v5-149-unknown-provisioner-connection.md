# V5-149: a provisioner could run on a host that no plan showed

Found by a model that tested the connectors.

**Symptom.** A `remote-exec` with an unknown `host` escalated, was approved, and passed the gate.

**Cause.** The check of constant arguments read the plan's JSON, which omits `connection` blocks.

**Fix.** Any provisioner but `local-exec` needs the saved plan's sources. Each argument of a `connection`, in the provisioner or in its resource, must be a constant, except for passwords, keys and certificates.

**Test.** `TestConnectionOfAProvisionerMustBeConstant`.

**Cost.** `host = self.public_ip` is refused, as is such a provisioner in JSON syntax.
