# Identifiers and password metadata are refused as credentials

- Found by a model that tested the connectors: `submit` refused a Secrets Manager ARN, a Google secret's path, `"passwordLastChanged": "2026-11-02"` and the `AccessKeyId` of a CloudTrail event.
- Causes: `secret:NAME` in an ARN looked like an assignment; `hashicorp-tf-password` of gitleaks, meant for `.tf` files, ran without our allowlist; the exception for key IDs knew one spelling.
- Fix: allowlists can match the text before a secret, and can extend a rule of gitleaks. Each exception names its exact context.
  Two new rules cover what the refusals had caught by accident: a secret key under any name beside a key ID, and the payload beside a Google secret's path.
- Rejected: dropping `hashicorp-tf-password`, which alone finds `password_wo = "..."`; allowing any name with a mixed-case suffix, which also describes passwords.
- Tests: `TestReferenceToASecretIsNoFinding`, `TestPasswordMetadataIsNoFinding`, `TestAccessKeyIDIsAllowedOnlyWithoutItsSecretKey`. Each also lists similar texts that must be refused.
- Cost: none.
