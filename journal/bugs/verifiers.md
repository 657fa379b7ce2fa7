# Bugs in the verifiers and the JavaScript client

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## Two verifiers evaluated policies differently

<a id="ca1-javascript-rejects-committed-grants"></a>

### CA1: JavaScript rejected every committed grant

Found by a model that tested the clients. It was a regression from the fixes of N37 and N38.

**How it showed.** With revision 3 of `access`, `declog verify` accepted a grant of `s3:GetObject`, and `verifier-js` answered `entry names the wrong domain or policy`. Its client retried until its timeout.

**Cause.** Revision 3 has patterns with `(?i)` in its `match`. The CEL library gave them to JavaScript's `RegExp`, which refuses that syntax, and the error counted as a mismatch.
`TestJavaScriptAgreesOnDomains` could not notice: it relabelled a receipt of another domain, so both verifiers refused all its committed grants.

**Fix.** `matches` uses `re2js`, a port of RE2. That also ends the documented difference for other policies' patterns.

**Tests.** `TestJavaScriptAgreesOnPatterns` fails without the fix. It and `TestJavaScriptAgreesOnDomains` now build a receipt for each domain, and require that exactly one is valid.

**Cost.** One more npm dependency.

<a id="ca11-javascript-returns-receipt-without-epochs"></a>

### CA11: the JavaScript client returned a receipt without its epoch proofs

Found by a model that tested the clients. It was a regression.

**How it showed.** After a parameter change, one validator omitted `epochs` from its receipts. The client returned them, and a gate that had only genesis refused them.

**Cause.** The verifier had begun to supply the proofs that its caller knows, but only to its decoded copy.

**Fix.** The client adds them to the receipt that it returns, as the Go client does.

**Test.** The last case of `verifier-js/check-client.js`, which `TestJavaScriptClient` runs.

**Cost.** None.

<a id="cb9-comment-in-match-fails-javascript"></a>

### CB9: an apostrophe in a CEL comment made JavaScript reject valid receipts

Found by a model that tested the connectors. It was a remainder of CA1.

**How it showed.** With such comments around a call of `matches`, `verifier-js` answered `entry names the wrong domain or policy`.

**Cause.** `replaceCalls` took the text between the apostrophes for a string, and left the call to JavaScript's `RegExp`.

**Fix.** It skips comments and raw strings.

**Tests.** `TestJavaScriptAgreesOnCommentsAndRawStrings`.

**Cost.** None.

<a id="cd8-javascript-refuses-timestamp-conversion"></a>

### CD8: JavaScript refused a `match` that converts Unix seconds

**Found** by a model that tested the connectors and clients.

**Symptom.** `timestamp(int(x))` and `int(timestamp(x))` were unsupported.

**Cause.** The replacement of `timestamp` had only an overload for strings, and the CEL library has no `int` of a timestamp.

**Fix.** `verifier-js/expression.js` registers both. The library also differed from Go for `int("")`, `duration("0")`, `has` on a list and a macro on an empty string, so those calls are replaced too.

**Test.** `TestJavaScriptAgreesOnLiteralsAndSpacing`, `TestJavaScriptAgreesOnEmptyAndMistypedOperands`.

**Cost.** None.

<a id="ce9-javascript-refuses-string-of-timestamp"></a>

### CE9: JavaScript refused `string` of a timestamp

**Found** by a model that tested the connectors' fixes.

**Symptom.** Every receipt of a policy with that conversion was unsupported.

**Cause.** The CEL library lacks the overload, also for a duration.

**Fix.** `verifier-js/expression.js` registers both.

**Test.** `TestJavaScriptAgreesOnEmptyAndMistypedOperands`.

**Cost.** None.

<a id="cel-literals-fail-javascript"></a>

### Some spellings in a `match` made JavaScript reject valid receipts

**Found** as leads by a model that tested the fix of CB9.

**Symptom.** `r"\"` and `br"a"` were unsupported. `timestamp (x)` and `b"é"` could select another domain than in Go.

**Cause.** The CEL library ends no raw string after a backslash, has no raw bytes, and does not encode bytes in UTF-8. The replacement of its `timestamp` missed a space or comment before the parenthesis.

**Fix.** `verifier-js/expression.js` removes comments and converts such literals to escapes before it replaces the calls.

**Test.** `TestJavaScriptAgreesOnLiteralsAndSpacing`.

**Cost.** None.

<a id="cg7-javascript-missing-conversion-counts-as-mismatch"></a>

### CG7: JavaScript took a missing CEL conversion for a mismatch

**Found** by a model that tested the connectors' fixes.

**Symptom.** Valid receipts were refused if a match had `int` of a duration or of a `uint`, `has` after a quoted key, or `string` of a sum with a timestamp that has a UTC offset.
The tests of the fix showed that a duration plus a timestamp failed too.

**Cause.** The library lacks both conversions, the translation of `has` excluded quotes, and the result of arithmetic has no offset. The library also declares the latter sum as a duration.

**Fix.** `verifier-js/expression.js` adds the conversions and accepts quoted keys. The library's operators cannot be replaced, so it wraps the two methods that they call, to pass on the offset.
In a match with a timestamp, each sum has a dynamic type.

**Tests.** `TestJavaScriptAgreesOnEmptyAndMistypedOperands`, `TestJavaScriptKeepsTheUTCOffsetInTimestampArithmetic`.

**Cost.** None.

<a id="ld2-javascript-rejects-escalation-of-large-grant"></a>

### LD2: verifier-js rejected the escalation of a large grant

Found by a model that tested revision 3 of the policies.

**Symptom.** A grant of 200 long actions escalated as uncalibrated. `declog verify` accepted the receipt, and verifier-js answered `entry names the wrong domain or policy`.

**Cause.** In Go, a `match` that exceeds the CEL cost limit is false. verifier-js computed no cost, so it expected the domain `access`.

**Fix.** If a `match` holds but its domain is not the certified one, `verifier-js/cost.js` computes an upper bound of its cost on that change. Only a bound above the limit lets the `match` count as false.

**What failed.** Accepting every entry without a domain admitted forged vectors of `TestJavaScriptAgreesOnDomains`. Accepting those with over 512 bytes of content missed nested loops on smaller content, and a second matching policy.

**Tests.** `TestJavaScriptVerifiesTheEscalationOfAChangeOverTheCostLimit`, `TestJavaScriptAgreesAtTheCostLimit`.

**Cost.** Where the bound exceeds the limit, only the Go verifier detects a quorum that lies about whether the `match` counted.

<a id="n114-javascript-and-go-verifiers-disagree"></a>

### N114: the JavaScript and Go verifiers disagreed

Found by a model that tested the clients.

**Symptom.** JavaScript refused content with a member named `constructor`, and a receipt whose epoch proofs were only in the store. It accepted duplicate members and excess base64 padding. Its client failed on a member named `toString`.

**Cause.** The CEL library reads a value's type from `constructor`. The verifier followed only the receipt's own proofs, and parsed with `JSON.parse` and `Buffer.from`. The client built an error message for every object.

**Fix.** CEL gets maps. The known proofs replace absent ones. Duplicate members, base64, quoted integers and quoted enum numbers are treated as in Go.

**Tests.** `TestJavaScriptCommandParsesFilesLikeGo`, `TestJavaScriptAgreesOnDomains`, `TestJavaScriptBuildsContentWithTheNamesOfPrototypeMembers`.

**Cost.** None.

## The JavaScript client repeated the Go client's logic

<a id="ca8-javascript-client-retries-refused-key"></a>

### CA8: the JavaScript client retried with an unregistered key until its timeout

**Found** by a model that tested the clients.

**Symptom.** `deadline_exceeded` after 5 minutes.

**Cause.** Validators refuse the key with a TLS alert, and only API errors were final.

**Fix.** The alert counts as `permission_denied`, which ends the call once more than `f` validators have sent it.

**Test.** `check-client.js`.

**Cost.** None.

<a id="ca15-javascript-client-retries-oversized-bundle"></a>

### CA15: the JavaScript client retried an oversized bundle

Noted as a lead by a model that tested the clients. A bundle of 30 MiB was refused only after about 27 s, which can exceed a caller's timeout.

**Cause.** It did not check `max_bundle_bytes`, and uploaded the bundle until enough validators' refusals had arrived.

**Fix.** It uploads no such bundle. It asks validators for later epochs, which may have raised the limit, and fails with `invalid_argument` once more than `f` have shown none that admits the bundle.

**Test.** `verifier-js/check-client.js`.

**Cost.** The refusal needs answers from more than `f` validators.

<a id="cj4-javascript-failover-repeats-unreachable-zone"></a>

### CJ4: the JavaScript client kept trying every unreachable validator

**Found** by a model that tested the clients. d22e779 has it too.

**Symptom.** With 5 adjacent validators of 16 paused, every 11th poll for a resolution timed out after 10 s.

**Cause.** Each failure advanced to the next endpoint, and none was remembered.

**Fix.** The client shuffles its endpoints, and tries those last whose handshake has failed: at most a third, so that it keeps trying honest ones. Each unreachable endpoint still costs 3 s once.

**Test.** `verifier-js/check-client.js`.

**Cost.** A recovered validator is not used again until the others fail.

<a id="g8-javascript-client-never-uploads-large-bundle"></a>

### G8: the JavaScript client never finished a slow upload

Found by a model that tested the connectors. 10 MiB at 5 Mbit/s were aborted after the fixed 15 s of a request, and begun again until the caller's timeout.
A request now also gets the time of its evidence at 64 KB/s, up to 60 s.

**Test.** `verifier-js/check-client.js`. **Cost.** A validator that goes silent after the handshake delays a large bundle by up to 75 s.

<a id="n89-javascript-client-hangs-or-times-out"></a>

### N89, N113: the JavaScript client hung, or timed out

Found by a model that tested the clients.

- **N89.** One validator's status 101 left `submit` unsettled past its timeout. Node then emits only `close`, which now rejects the call.
- **N113.** Every submission failed after `max_proposal_lifetime_ms` was lowered, because the client signed with the lifetime of genesis. It now fetches the epochs when an error's `Declog-Epoch` is ahead, and reads the parameters for each attempt.

**Test.** `verifier-js/check-client.js`. **Cost.** None.

## Certificates of retired or repeated keys

<a id="n31-one-validator-counts-twice"></a>

### N31, N57, N50, P5: quorums that were not `f+1` validators

Found by models that tested the clients and the history. P5 was known before.

| Bug | How it showed | Cause |
|---|---|---|
| N31 | After a key rotation, one liar confirmed an unstored proposal and passed a gate after `applied` | Quorums counted endpoints, and a validator had two: its `api_address` and the configured host name |
| N57 | Two servers without a key gave the final `ErrPermission` | A plaintext TLS alert counted as a validator's refusal |
| N50 | `ReadLog` ended without an error before the caller's own entry | A second answer of one endpoint was taken to mean that no other answers |
| P5 | `GetGovernance` believed one answer, and the longest list of suspensions | The same, and no comparison of the lists |

**Fix.** Each request records the key of its TLS connection (`client/responder.go`). Claims and answers are counted by the keys of the latest epoch,
also in `GetLogSize`, `CheckHistory`, `GetRationale` and the JavaScript client. An alert counts only after a completed handshake.
`ReadLog` needs `f+1` sizes, and reads at least to the entries that the client has verified. `GetGovernance` needs `f+1` equal answers, each behind a read barrier.

**Rejected.** Recording the key in `VerifyConnection`: `crypto/tls` calls it before the server has proved possession. Requiring the `f+1` to extend the reader's
checkpoint: lagging validators then failed a read that was complete.

**Tests.** `client/witnesses_test.go`, `verifier-js/check-client.js`.

**Cost.** With fewer than `f+1` reachable validators, `log` prints its entries and then fails at its timeout. Commands that read the configuration
wait for one barrier, and fail on a cluster that orders nothing. `status` uses `GetReportedGovernance`, which has no barrier.

<a id="n32-executor-accepts-retired-checkpoint"></a>

### N32, N56: retired committees at the online gate

Found by a model that tested the clients.

- **N32.** The executor ran a refused change that retired keys had certified. An entry of `ReadLog` has no certificate, so `ClaimChanges` skipped its check of the committee.
- **N56.** One stale validator blocked a valid gate after its claim was used up. The entry was fetched again from one validator only, whose old checkpoint was a final error.

**Fix.** A page of a retired committee is a failure of that validator, unless more than `f` current validators prove that their logs extend it. Because the claim's answer can reveal an epoch after the page was read, `ClaimChanges` also fetches every entry
without a certificate again once the committee has changed. That request fails over until the current committee certifies the entry, also for the grant of a repeated claim.

**Tests.** `client/claims_test.go`.

**Cost.** After a membership change, an executor makes two more lookups for each change.

<a id="n58-executor-accepts-damaged-cursor"></a>

### N58: a damaged cursor restarted the executor at index 0

Found by a model that tested the clients. After one flipped bit in the name `next_index`, the field was ignored and the index was 0.
The cursor now has a checksum, and an unknown field or a missing index is an error.

**Test.** `TestNoFlippedBitChangesTheCursor`. **Cost.** A new field. A cursor without it is accepted and rewritten, so delete `checksum` to edit one by hand.

<a id="n66-certificate-through-link"></a>

### N66: a certificate written through a link was readable by all

Found by a model that tested the clients. `durable.WriteFile` created the target of a dangling link with the link's own mode, 777. It now uses the caller's.

**Test.** `TestWriteFileCreatesTheTargetOfALinkWithTheGivenPermissions`. **Cost.** None.

<a id="p13-retired-keys-pass-offline-gate"></a>

### P13: retired keys pass an offline gate that has not seen the later epoch (open)

A known issue of d22e779. It lasts until that committee's last profile expires.

**Cause.** Such a gate has the same inputs as in a run in which the committee never changed, where it must pass. So no offline check can refuse the receipt.

**Rejected.** A proof of freshness from the validators, which the retired quorum can sign as well. One from the operators exists already: the profile's expiry, which they can shorten.
A maximum age of the epoch store would refuse the receipts of an unchanged committee at a gate that has only genesis. Keys that evolve do not bind a holder that keeps the old ones.

**Test.** `TestGateWithoutTheLaterEpochRefusesACheckpointOfRetiredKeys` is expected to fail.

**Cost.** None.
