# L18: one liar could store the secret of a JavaScript submission

A known issue of release 0.4.

**Symptom.** The JavaScript client submitted a private key as evidence to a validator that omitted its scan. The honest validators then served it.

**Cause.** Only the commands and the Go client scanned before they sent.

**Fix.** The JavaScript client pipes each proposal and claim to the new command `declog check-secrets`, which runs the one scan of `internal/secrets`. It sends the request only after exit code 0 and `"is_clean": true`.
A missing, older, failing or hanging executable sends nothing. After a refusal it looks up the proposal's ID, because an earlier version of the scan may have admitted it.

**Tests.** `TestJavaScriptClientSendsNoSecret`, which fails without the fix, and `TestCheckSecretsPassesOnlyAFullyScannedBodyWithoutASecret`.
The script with 16 validators and one that omits its scan fails before the fix and passes after it.

**Cost.** Programs that submit or claim need the executable, which is an upgrade step. Each request starts one process, about 40 ms, and at most one for each CPU runs at a time.
A retry that the scan now refuses gets its earlier decision only while validators hold its key. The Go client also searches the archive.

**Not chosen.** The scan compiles to WebAssembly unchanged, but that module has 14 MB, beside a package of 139 KB. It would have to be committed, or every use of a checkout would need a build with Go.
A second implementation in JavaScript would have to repeat some twenty decoders and their limits, and each difference would be a leak again.

## Plain HTTP is a limit

The liar has the plain text once the request has arrived. If the checkers scanned and refused the bundle, it could still put the bytes, in any encoding, into its rationale on any entry, which honest validators store and serve.
Sending the request to `f+1` validators first only shows it to more of them. So only a scan before the request prevents the leak. A plain HTTP client can run `declog check-secrets` itself.

A model that did not write this argument checked it, by reading. A private key fits into one rationale within the liar's budget, and a scan by the holders would stop only a validator that merely omits its own.
