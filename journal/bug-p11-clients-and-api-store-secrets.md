# Go's Submit, the JavaScript client and the plain API store secrets

- A known issue of the last release: only commands ran the scan.
- Fix: `Submit` scans before it sends, and the validator that receives a proposal scans it before it is ordered. The scan is no rule of the ledger, so stored entries are unaffected and no validator gains a veto.
  Both look for an earlier decision before they refuse.
- A validator now decodes what any proposer sends. Members are read in segments of 16 MiB, dictionaries are limited, a decoder's panic is a refusal, and a scan ends with its request.
  Scans of more than 1 MiB of work wait in a queue of their own, with two slots and one turn for each client. Digests of clean content are cached.
- Tests: `TestSecretIsNeverSent`, `TestValidatorRefusesSecrets`, `TestLongScansDoNotBlockOtherProposals`, `TestInterruptedScanHasNoResult`.
