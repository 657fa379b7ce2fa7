# OD1: `status --json` omitted `missing_supplements`

Found by a model that tested the operator's tools. After a growth, `GetStatus` counted 25 missing supplements, and the field that the manual names was absent.

**Cause.** The command's own type for the archive's status lacked the field.

**Fix.** It has the field. The other `archive.` fields that the manual names exist.

**Test.** `TestArchiveStatusHasTheMissingSupplements`.

**Cost.** None.
