# V5-204: An update logs a secret name that the block no longer configures

**Found** by a model that tested the Terraform gate.

**How it showed.** After a block dropped its secret `name_prefix`, or under `ignore_changes = [name]`, an update logged the name. Release 0.4 does too.

**Cause.** `terraform/statevalues.go` takes a kept identifier for a public one in these cases.

**State.** Open. No fix was attempted yet.

**Test.** `terraform/kept-name-logs-secret` in `internal/knownbug/scripts`, as an expected failure.
