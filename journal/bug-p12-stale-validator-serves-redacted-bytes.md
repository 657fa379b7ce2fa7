# P12: a validator that is cut off serves revoked clients and redacted bytes (open)

A known issue of d22e779. A validator applies a revocation or a redaction only once it has executed it.

**Failed attempt.** With a read barrier before `GetEvidence` and full certificates, `TestHistorySurvivesTheLossOfDisksAndObjectStores` timed out: it audits the history on the last `t+1` validators, as the archive promises.
Those validators cannot tell whether the others are destroyed, or are a quorum behind a partition that has just redacted the item. No rule keeps both properties, and the history stays readable.

**Entries after the draft.** `redact --key` already searches again after the action. A draft that is signed offline cannot grow, because operators sign its list, and only new signatures extend it.
`governance submit` therefore searches from the last listed entry after the execution, and reports further ones (`redaction.txtar`). That costs one read of a manifest for each entry.

**Test.** `TestValidatorThatIsCutOffServesNoRevokedClient` is expected to fail.
