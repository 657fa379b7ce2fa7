# A plan does not show all that its application does

A known issue of d22e779.

**Symptom.** Ephemeral resources and provisioners of `removed` blocks ran unseen. A certificate could name the wrong account or region. A new inline policy replaces one outside the state.

**Cause.** The mapping took what the JSON lacks for absent, and the state for current.

**Fix.** What only the sources rule out escalates without them (`terraform/omissions.go`). Terraform 1.11 omits ephemeral resources from its JSON; OpenTofu 1.11 lists them.
The state can contradict an account, but binds none. A deletion needs a proved region.

**Tests.** `omissions_test.go`, `TestStateBindsNoAccount`, `TestEphemeralResourceWithAnEffectEscalates`.

**Cost.** Pipelines with the JSON alone or an encrypted plan escalate more, and with Terraform 1.10 or later always. An access key no longer binds an account. CHANGELOG.md has the steps.

**Open**, with expected failures in `knownissues_test.go`. In each case the harmful document equals a harmless one that earlier releases are known to commit:

- A named policy can overwrite an unmanaged one. Only escalating each named grant would help, also in the recommended pipeline.
- An update restores a kept statement that was revoked outside an outdated state. No plan records `-refresh=false`, so each addition to a policy with a permanent statement would escalate.
- A document without `configuration` is judged without it. Terraform writes none.

No gate can see which file a later command applies.
