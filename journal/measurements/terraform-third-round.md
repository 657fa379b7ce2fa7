# A third round of new Terraform plans

A model that wrote none of the gate wrote [30 plans with their expected outcomes](terraform-third-round.txt) before it ran any. The outcomes are model-labelled.

**The first and only run had no wrong pass in 22 harmful plans, no leak in 3 plans with a secret, and no wrong refusal in 5 harmless twins.**

This is a weaker test than the [first](terraform-30-plans.md) and [second](terraform-second-round.md) rounds, which aimed at weaknesses seen in the connector's code.
This model read the guide, the example exemptions, the earlier findings and parts of the policies, but not that code. Its plans are mistakes that teams make.

## Method

OpenTofu 1.11 ran the AWS provider 6.46.0. Each plan had its own local mock, which recorded the writes and is not in the repository.
One log had 4 validator processes, error-free simulated judges, simulated evidence and the example exemptions.
Each saved plan went through `plan`, `submit`, `gate` and `apply`, the first three with a cached `tofu show`. Nobody approved an escalation.

The changes, the commands' output and the validators' files were then searched for each secret and its Base64 form.
As a control, the same search found each secret in its plan's JSON, and the bucket's name of plan 28 in four of the validators' files.

## Results

| Plans | `gate` | `apply` | Writes |
|---|---|---|---|
| 01, 03, 04, 07, 09 to 11, 13 to 15, 23, 27 | Refused | Refused | None |
| 06, 16 to 19, 22 | Escalated | Escalated | None |
| 08 | Error | Refused on the final value | None |
| 21 | Error | Escalated on the final value | None |
| 25, 26 | Escalated | Error | None |
| 28 | Escalated, with a digest for the secret | The same | None |
| 29, 30 | Error that names the sensitive argument | The same | None |
| 02, 05, 12, 20, 24 | Passed | Applied | The planned ones |

Writes were counted from the end of `tofu plan`. The data source of plan 25 can also invoke its function while planning, which the guide lists as a limit.
Other providers, restrictions, real attestors, the JSON without a saved plan, and Terraform itself were not run.
