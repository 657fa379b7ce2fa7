# A plan does not show all that its application does

A known issue of d22e779.

**Symptom.** Ephemeral resources ran unseen, a new inline policy replaces one outside the state, and JSON does not bind the applied file.

**Cause.** `resource_changes` has none of these facts.

**Fix.** Partial. Ephemeral resources are found in the configuration and escalate, unless their type only reads. The rest is open. The plan of a policy that overwrites an unmanaged one equals that of a harmless one, so only escalating every named policy would help, and such grants are promised to commit. Refusing JSON would end the documented use without Terraform, including the README's example. For the same reason, a constant role in JSON still binds, although a dynamic role could follow it.

**Test.** `TestEphemeralResourceWithAnEffectEscalates`.

**Cost.** Each plan of a configuration with such a resource needs operators. `knownissues_test.go` has the expected failures.
