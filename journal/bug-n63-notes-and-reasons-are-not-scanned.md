# Addresses, notes and reasons enter entries without a scan

- Found by models that tested the connectors: a password in the instance key of an exempt resource, in `record --note` or in `--reason` entered an entry, which no redaction withholds.
- Cause: only proposals were scanned.
- Fix: the Go client and the receiving validator scan a claim's ID and note, and an action's reason. The note on exempt resources omits an instance key that holds a credential.
  What an action copies from an entry is not scanned, so operators can still deny or redact a proposal that holds a secret.
- Tests: `TestSecretIsNeverSent`, `TestValidatorRefusesSecrets`, `governance/exemptions.txtar`.
- Cost: a scan of at most a few KiB for each claim and action.
