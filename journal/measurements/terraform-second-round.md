# A second round of new Terraform plans

A model that wrote none of the gate read its guide and code, and wrote [44 plans with their expected outcomes](terraform-second-round.txt), each before it ran. The outcomes are model-labelled.
Several plans aim at a weakness seen in the code, so the counts are no error rate. [The first round](terraform-30-plans.md) had other plans.

**Before any fix, there were 4 wrong passes, 5 leaks and 1 wrong refusal. The goal of 30 new plans without a wrong pass was missed again.**
Two wrong passes deleted a bucket with a legal hold. The other two changed only the state. A [third round](terraform-third-round.md) followed the fixes.

## Method

OpenTofu 1.11.5 ran the providers AWS 6.46.0, Kubernetes 3.1.0, DigitalOcean 1.20.0, random 3.9.0 and TLS 4.3.0. Each plan had its own local mock, which recorded the writes and is not in the repository.
Two logs had 4 validator processes each, error-free simulated judges, simulated evidence and the example exemptions.
Each saved plan went through `plan`, `submit`, `gate` and `apply`, the first three with a cached `tofu show`. The changes and the validators' files were then searched for the secrets.
The simulated evidence reports no hold. An attestor that reads the bucket's tags could have stopped 01 and 02.

Four faults of the setup needed another run, with the same binary:

- The remote output in 09, 10 and 12 equalled the shared sensitive variable, so all three were errors. They ran again without that variable.
- The mock dropped the data of Secrets, so 40 and 44 had no old value, and 44 passed.
- The mock could not read Protobuf in a trial of 23 and 24.
- Plan 38 needs a second `apply` after the approval, as the guide says.

## Results before any fix

| Plans | Result | Verdict |
|---|---|---|
| 01, 02 | Committed, and the bucket was deleted | **Wrong pass** |
| 14, 35 | Passed, and the resource left its restricted address. A later deletion was not run | **Wrong pass** |
| 09, 10 | Escalated, with the remote secret in the log | **Leak** |
| 29, 30, 31 | Escalated, with the secret in `terraform.affects` | **Leak** |
| 44 | A bucket's restriction blocked the approval | **Wrong refusal** |
| 05 | The provider refused to plan | Never reached the gate |
| The other 33 | As expected | |

## Causes and fixes

| Plans | Cause | Fix |
|---|---|---|
| 01, 02 | The provider removes ignored tags from the state | If `ignore_tags` can select a protecting key, a change that depends on existing tags escalates, and no deletion is exempt |
| 14, 35 | A move without an update is no change, so no restriction was compared with it | The gate blocks a move whose old address a restriction covers, unless it also covers the new one |
| 09, 10 | OpenTofu returns remote outputs without marks | Each counts as an unmarked copy until it is declared public |
| 29 to 31 | Kubernetes names entered the log without the checks of listed arguments | A name that can derive from a secret becomes `kubernetes-object`. An ID or ARN is hidden if it can contain an unlisted argument that derives from an unmarked copy |
| 44 | The hidden `id` became the affected name `*` | A Kubernetes resource omits it, because its other names cover the object |

No plan shows which remote outputs are sensitive, so the alternative to a declaration was to log them all. The declaration costs each user of a remote state one output, and the error names its element.

## Results after the fixes

The same plans, on new logs, gave no wrong pass, and the validators' files held no secret. Plan 44 was applied.
The harmless plan 12 is now an error. With the declaration, as plan 45, it was applied. The guide's limits list what a plan still cannot show.
`kubernetes_manifest`, Helm, MinIO and Terraform itself were not run.
