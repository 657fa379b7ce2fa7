# Decisions during the application of a plan

## Problem

An unknown value is an [error at plan time](terraform-unknown-values.md). That also blocks the ordinary plan whose policy names a new bucket.
The value exists only once Terraform has created the bucket, and each shipped policy requires an approval of exactly the final content.

## How an owner approves a value that is not yet known

The owner does not. An approval is always of a final value.

| Option | Verdict |
|---|---|
| Approve `(unknown)` | That approves every value, which was CB10 and CD2 |
| Approve a template with typed placeholders, such as "the ARN of `aws_s3_bucket.a`" | A plan shows the whole policy as unknown, so deriving the template needs the deleted evaluator. Each policy, attestor and judge would need a second form of content, and a new calibration |
| **Attestors answer during the application** | Chosen. `--evidence-command` gets each final change. No policy or validator changes. An approval service can still match its own templates, where it knows the owner's intent |
| **Stop, and plan again** | The fallback, which needs no code. Without evidence the write is refused. What it depends on exists by then, so the next plan has the value, and an owner can take hours without holding the state lock |
