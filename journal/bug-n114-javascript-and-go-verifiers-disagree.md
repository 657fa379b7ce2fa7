# N114: the JavaScript and Go verifiers disagreed

Found by a model that tested the clients.

**Symptom.** JavaScript refused content with a member named `constructor`, and a receipt whose epoch proofs were only in the store. It accepted duplicate members and excess base64 padding. Its client failed on a member named `toString`.

**Cause.** The CEL library reads a value's type from `constructor`. The verifier followed only the receipt's own proofs, and parsed with `JSON.parse` and `Buffer.from`. The client built an error message for every object.

**Fix.** CEL gets maps. The known proofs replace absent ones. Duplicate members, base64, quoted integers and quoted enum numbers are treated as in Go.

**Tests.** `TestJavaScriptCommandParsesFilesLikeGo`, `TestJavaScriptAgreesOnDomains`, `TestJavaScriptBuildsContentWithTheNamesOfPrototypeMembers`.

**Cost.** None.
