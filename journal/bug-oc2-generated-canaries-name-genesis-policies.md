# OC2: `canary --generate` named the policies of genesis

Found by a model that read the code, and reproduced on a cluster.

**Symptom.** After operators replaced a policy, the `policy-hash` item of a generated canary lacked its digest. Such a canary fails `policy_current`, so it tests no judge.

**Cause.** The command used the configuration of genesis, also for the `max_bundle_bytes` of case files. So did `bench --config`.

**Fix.** Both fetch the configuration in force. If that takes over 10 s or `--timeout`, `bench` prints a note and uses the one that it has.

**Failed.** Requiring that read. `bench` then sent nothing to an unavailable cluster, which `TestStatusReportsFailedSubmissionsUntilACommit` showed.

**Tests.** `canary_policies.txtar` and `bench_policies.txtar` in `cmd/declog/testdata/governance`.

**Cost.** One more read at the start.
