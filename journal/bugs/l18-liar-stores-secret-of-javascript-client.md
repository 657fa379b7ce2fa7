# L18: one liar can store the secret of a JavaScript or plain submission

A known issue of release 0.4.

**Symptom.** The JavaScript client submitted a private key as evidence to a validator that omitted its scan. The honest validators then served it.

**Cause.** Only the commands and the Go client scan before they send.

**No scan at other validators can fix it.** The liar has the plain text once the request has arrived. If the checkers scanned and refused the bundle, it could still put the bytes, in any encoding, into its rationale on any entry, which honest validators store and serve.
Sending the request to `f+1` validators first only shows it to more of them. So only a scan in the client prevents the leak, and a plain HTTP submission has no client that could run one.

**Attempt for the JavaScript client.** `internal/secrets` compiles to WebAssembly unchanged, but the module has 14 MB (3.3 MB with gzip). The package has 139 KB, and installs from the repository without a build. So each change of the scan would commit another such binary. That was not adopted.
A second implementation in JavaScript would have to repeat some twenty decoders and their limits, and each difference would be a leak again.

**Test.** `api/one-validator-stores-secret-of-javascript-client`, an expected failure.

## Review

A model that did not write the argument checked it, by reading.

- **It holds for plain HTTP.** Any validator that scans sees the plain text, and a refusal comes after the bytes have arrived. A private key fits into one rationale within the liar's budget. A scan by the holders would stop only the script's validator, which merely omits its own.
- **It does not hold for the JavaScript client.** A scan in that client prevents the leak, and the size of the module is a cost. Under Node.js, the client could also run the scan in the `declog` executable, and refuse to submit without it. So that part is an open bug with a fix left to try, and no limit.
