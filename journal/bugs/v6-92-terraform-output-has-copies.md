# V6-92: `plan --create` and `apply` printed the copies in Terraform's output

Found by a model that [tested the disclosure file](../measurements/checks-of-the-fixes-0.6.md) with OpenTofu.

**Symptom.** A policy's `role` was marked, and `declog plan --create` printed `Refreshing state... [id=SECRET:p]`. The log had no copy, but the manual also promises that no command prints one.

**Cause.** Terraform inherited the command's output streams, and hides only the values that still have their mark.

**Fix.** Both commands relay Terraform's lines through a mask with the plan's sensitive values. `apply` adds the marked results of each read and write before Terraform gets them.

| Option | Result |
|---|---|
| Exclude Terraform's output from the promise | Rejected. The job's log would still have the secret |
| Withhold each line with a copy | Not built. A provider's error often names its object, and would be lost |
| Read the output from a pipe | Built first, and replaced without a run. After a kill of declog, SIGPIPE could end Terraform before it has saved and unlocked its state |
| Read it from an unlinked file every 50 ms | Chosen |

**Cost.** `plan --create` shows no progress, because only the finished plan says what to mask. After a kill of declog, Terraform's further output is lost.

**A failed plan.** There is no plan then, and the first fix printed Terraform's errors unchanged. With OpenTofu, a precondition whose message has `nonsensitive(var.token)` printed the token.
The output now goes only to a file beside the plan, with mode 0600. We rejected a mask from the variables and the state, because a value that a data source returned during the failed run is in neither.
The cost is one more step to read an error in a pipeline.

**What it does not cover.** The command omits Terraform's output if it cannot read the finished plan.
A mask also shows where a value occurred, which can reveal one that is a common word.

**Tests.** `outputmask_test.go`, and `copies.txtar` with OpenTofu.
