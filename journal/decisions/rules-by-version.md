# One table of rules by version

**Problem.** The ledger had 40 calls of `hasVersion3Rules` in 23 files, and none said which rule it selected. Verifiers also refused any
header version that they did not know, so each release forced an upgrade of every client although no receipt's format had changed.

| Option | Result |
|---|---|
| Copy the ledger, as for version 1 | 3,050 lines for each version, and the copy still imports live packages. Rejected |
| Add `hasVersion4Rules` | No new concept, but the same anonymous branches. Rejected |
| A struct of named rules, from a table | Chosen. The 40 checks became 15 names. A lookup is one array index |

Verifiers now accept any header version from 1 on. Validators still refuse a later block, because they must execute it. A release that changes what a receipt means must raise the version of the entry or the certificate.

**Pinning release 0.3.** A saved cluster has both stops, with archived entries, rationales, a redaction, a claim and three epochs.
For the ledger, we recorded that release's own tests instead of writing scenarios. That gave 257 histories below 400 KiB. 20 do not replay even on 0.3, whose tests write to the ledger's fields or bypass the harness.
The 143 of at most 48 KiB are kept, and replay in 1.3 s.

**Wrong guess.** We expected the script that saved release 0.2 to run unchanged. It asserted that a shorter execution window expires earlier commits, which was bug N55.

## Cost

The table adds no message and no wait. Without tests, it and the strict `knownbug.ExpectFailure` added 166 lines of Go and removed 62.
