# Bugs in the secret scan

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## Patterns or texts that the scan missed

<a id="cb5-setting-prefix-hides-password"></a>

### CB5: the allowlist of settings admitted passwords in a Kubernetes Secret

Found by a model that tested the connectors. It was a regression from the fix of Z3.

**How it showed.** `AUTH_USER: administrator:PASSWORD` in `stringData` entered the log.

**Cause.** The rule's match ended after the value's first word, so the allowlist tested only that word.

**Fix.** The match includes the rest of the value. The allowlist admits only a domain and a port after the word.

**Tests.** `TestSettingInAKubernetesSecretIsAllowedOnlyAsAWholeValue`.

**Cost.** The scan refuses a setting with any other suffix; [FB2](#fb2-host-setting-refused) admits the common ones again.

<a id="cf3-scan-misses-stack-parameters"></a>

### CF3: the scan missed three forms of credentials, and refused grant types

**Found** as a lead by a model that tested the connectors and clients, and reproduced on a cluster.

**Symptom.** A password in a CloudFormation `ParameterValue`, Azure's `SharedAccessKey` and `SECRET_KEY_BASE` entered the log. The list `"password", "refresh_token"` was refused.

**Cause.** No rule had these names.

**Fix.** The rule `stack-parameter`, two more names and an allowlist. The findings in 6,819 files, mostly of the AWS CLI and its examples, are unchanged.

**Test.** `TestStackParametersAndFrameworkKeysAreFound`, `TestListOfGrantTypesIsNoFinding`.

**Cost.** None.

<a id="ch5-quoted-stack-password-enters-log"></a>

### CH5: a quoted stack password counted as an expression

**Found** by a model that tested the connectors' fixes.

**Symptom.** `"ParameterValue": "Acme.SuperSecret"` entered the log.

**Cause.** The allowlist of CG2 for members of objects ignored the quotes.

**Fix.** Only an unquoted value counts as such a member, a call or an index.

**Test.** `TestOnlyAnUnquotedStackPasswordIsAnExpression`.

**Cost.** None.

<a id="e1-aws-key-pair-enters-log"></a>

### E1: an AWS key pair entered the log

- Found by a model that tested the fixes of the secret scan.
- Symptom: `{AccessKeyId: ID, SecretAccessKey: KEY}` was committed. The release refused it, because of the key ID.
- Cause: the fix of N92 allowed the key ID and relied on rules for the secret key. Those accepted only white space, a quotation mark or a comma after it.
- Fix: `aws-secret-key` accepts any delimiter, and is also tried around the secret key's own names and `AWS::IAM::AccessKey`. The rules for tokens and API keys had the same gap, and accept closing brackets, tags, backticks and bars.
- Test: `TestSecretKeyIsFoundBetweenAnyDelimiters`.
- Cost: none measured. A secret key without any name, more than about 400 bytes from an allowed key ID, is not found.

<a id="e2-kubernetes-secrets-and-gzip-records-enter-log"></a>

### E2: Kubernetes Secrets and delimited gzip records entered the log

- Found by a model that tested the fixes of the secret scan.
- Symptom: a `SecretList`, a Secret with comments or a host name as its first member, a gzip stream after another and a line feed, and a truncated xz stream after HTTP headers were committed.
- Causes: the rule needed an exact `kind` line and skipped only short base64 members. The search for streams skipped the bytes that a decoder had read ahead. Truncation was checked only at offset 0.
- Fix: the rule skips comments and other members, and a JSON object's `type` also identifies a Secret. The search resumes 16 bytes earlier. Truncated xz is refused at any offset, LZMA and zstd at the start of a line.
- Failed attempt: refusing every unexpected end of input also refused complete xz and zstd streams before a final line break. `hasDroppedOutput` distinguishes them.
- Tests: `TestKubernetesSecretIsFoundAfterCommentsAndOtherMembers`, `TestStreamAfterADelimiterIsScanned`.
- Cost: a zstd stream before a final line break is decoded again.

<a id="governance-texts-are-not-scanned"></a>

### A credential in a policy, exemption or name entered the log

**Found** by a model that read the secret scan.

**Symptom.** A configuration change was accepted with a token in any text but its reason.

**Cause.** `ScanAction` scanned only the reason.

**Fix.** It scans each string that an operation adds. Operations that revoke or release a name, and resolutions, are not scanned, so that operators can remove what is already in the log.

**Test.** `TestEachNewTextOfAnActionIsScanned`.

**Cost.** None. The scan is no rule of the ledger.

<a id="n63-notes-and-reasons-are-not-scanned"></a>

### Addresses, notes and reasons enter entries without a scan

- Found by models that tested the connectors: a password in the instance key of an exempt resource, in `record --note` or in `--reason` entered an entry, which no redaction withholds.
- Cause: only proposals were scanned.
- Fix: the Go client and the receiving validator scan a claim's ID and note, and an action's reason. The note on exempt resources omits an instance key that holds a credential.
  What an action copies from an entry is not scanned, so operators can still deny or redact a proposal that holds a secret.
- Tests: `TestSecretIsNeverSent`, `TestValidatorRefusesSecrets`, `governance/exemptions.txtar`.
- Cost: a scan of at most a few KiB for each claim and action.

<a id="n65-scan-misses-ordinary-secrets"></a>

### The scan misses Kubernetes Secrets, ordinary passwords, dumps and undecodable streams

- Found by a model that tested the connectors: each of these was committed, and `declog evidence` returned it.
- Causes: a Secret's `data` was sought only 320 bytes before `kind`; the password rules knew too few spellings; dumps were read only big-endian and after one leading field; decoder errors were dropped, and LZMA had one dictionary size.
- Fix: `findDataMembers` follows the structure of the object. Dumps are read in both byte orders, with any group size and line prefix. A zip without its directory is read from its local headers.
  A stream with an unsupported filter or format (LZ4, 7z, RAR, encrypted zip), or a dictionary over 64 MiB, is refused as unscannable.
- Rejected: a wider window around `kind: Secret`, which refuses a ConfigMap that only refers to a Secret; refusing on every decoder error, because magic numbers occur in random data.
- Tests: `TestKubernetesSecretIsFoundAtAnyDistanceFromItsKind`, `TestOrdinarySpellingsOfACredentialAreFound`, `TestCredentialIsFoundInEachDumpFormat`, `TestCompressedStreamIsScannedOrRefused`.
- Cost: evidence in an unsupported format must be compressed again. So must an archive that holds an archive of 16 MiB or more, other than tar.

<a id="p11-clients-and-api-store-secrets"></a>

### Go's Submit, the JavaScript client and the plain API store secrets

- A known issue of the last release: only commands ran the scan.
- Fix: `Submit` scans before it sends, and the validator that receives a proposal scans it before it is ordered. The scan is no rule of the ledger, so stored entries are unaffected and no validator gains a veto.
  Both look for an earlier decision before they refuse.
- A validator now decodes what any proposer sends. Members are read in segments of 16 MiB, dictionaries are limited, a decoder's panic is a refusal, and a scan ends with its request.
  Scans of more than 1 MiB of work wait in a queue of their own, with two slots and one turn for each client. Digests of clean content are cached.
- Tests: `TestSecretIsNeverSent`, `TestValidatorRefusesSecrets`, `TestLongScansDoNotBlockOtherProposals`, `TestInterruptedScanHasNoResult`.
- The JavaScript client's request timeout of 15 s would have canceled each scan of a highly compressed item, so it gives binary evidence 75 s (`check-client.js`).
- Cost, from one run each on an overloaded machine: with 4 validators at 100 proposals/s, 17.1 instead of 14.0 CPU-ms per decision, and a median of 131 instead of 121 ms.
  An item of 15.5 MB took 7 to 8 s instead of 1.6 s. A gzip file that expands to 100 MB took 37 s, and hedges made five validators scan it.
- The scan also reads Ascii85, and an item in raw DEFLATE (`TestSecretInAscii85IsFound`, `TestSecretInRawDeflateIsFound`).
- Two allowlists had let through what d22e779 refused. A text that lists a key's ID is now searched whole for the secret key, also across a line break (`TestSecretKeyIsFoundAnywhereInATextWithItsID`).
  `password_update` is no date, and a property's name allows only words and numbers (`TestPropertyNameAllowsNoPassword`).
- In a Kubernetes Secret, a first word of under 8 characters hid the rest of the value, as in `admin:PASSWORD` or a password with spaces (`TestPasswordAfterAShortWordInAKubernetesSecretIsFound`).
  A harmless value of the first form is now refused too, except under `image` or `scope`. A password with a dot or slash is still missed there, because references have that form.
- Open: most passwords with spaces (`TestPasswordWithSpacesIsFound`). Their rule applies to a few names only.
  Extending it to every `password` was tried and undone: it refused the note `db-password: "to be replaced"` (`TestNoteOrReferenceInPlaceOfAKubernetesPasswordIsNoFinding`).
  A note or a validation message in any language has the form of a passphrase, and no option overrides a refusal.
  The reported refusal of random base64 did not recur in 1.5 GB of random data.

<a id="z2-kubernetes-secret-variants-enter-log"></a>

### Z2: other spellings of a Kubernetes Secret entered the log

- Found by a model that tested the fixes of the secret scan.
- Symptom: Secrets as Jackson, PowerShell and Python print them, items of a `SecretList`, data after comments in column 0, and a `SecretString` with a status before its password were accepted.
- Cause: the keywords and regexes had fixed spacing and quotation marks, and only the first long value of an object was checked.
- Fix: the rule knows these spellings, and both rules continue after up to 11 allowed values.
- Tests: `TestKubernetesSecretIsFoundInOtherSpellings`, `TestAllowedValueHidesNoSecret`.
- Cost: up to 12 further regex matches per object. A plain setting after a redacted value is now refused, as it is before one.
- An item with a custom `type` has no keyword of its own, so the whole `SecretList` is searched for data members (`TestListItemOfACustomTypeIsFoundFarFromTheKind`).

## Patterns that matched too much

<a id="cb6-target-group-arn-refused"></a>

### CB6: the ARN of a target group was refused as a secret key

Found by a model that tested the connectors. It was a regression from the fix of P11.

**How it showed.** An inventory with an access key's ID and an ARN whose resource has 40 characters was refused.

**Cause.** The scan searches the whole item for the secret key, and allowed only the ARNs of IAM and STS.

**Fix.** The rule allows the resource of any ARN, and a lower-case path.

**Tests.** `TestResourceOfFortyCharactersIsNoSecretKey`.

**Cost.** The scan misses fewer than one further key in a billion.

<a id="ce8-secret-template-with-note-refused"></a>

### CE8: a Secret template with a note was refused

**Found** by a model that tested the connectors' fixes.

**Symptom.** The scan refused `password: set by the pipeline`, `env:DB_PASSWORD` and `owner: team:platform`.

**Cause.** The fix of P11 took any three words for a password, and any `a:b` for a user with one.

**Fix.** Allowlists for notes, environment variables and labels.

**Test.** `TestNoteOrReferenceInPlaceOfAKubernetesPasswordIsNoFinding`.

**Cost.** A passphrase that reads like a note is missed, as part of P11.

<a id="cg2-stack-parameter-reference-refused"></a>

### CG2: evidence that only referred to a stack password was refused

**Found** by a model that tested the connectors' fixes.

**Symptom.** The scan took a `ParameterValue` such as `process.env.DB_PASSWORD` or `CHANGE_ME` for a credential.

**Cause.** The rule from the fix of CF3 had no allowlist for expressions.

**Fix.** Allowlists for environment variables, members, calls, placeholders and the path of a named secret. An entropy limit would miss weak passwords. A bare variable looks like an unquoted password, and remains a finding (Z3).

**Test.** `TestReferenceToAStackPasswordIsNoFinding`.

**Cost.** The rule misses a password in one of those forms, such as `my.password`.

<a id="ch4-stack-password-placeholders-refused"></a>

### CH4: placeholders for stack passwords were refused

**Found** by a model that tested the connectors' fixes.

**Symptom.** Evidence with a `ParameterValue` such as `YOUR_PASSWORD_HERE` or `get_password()` was refused.

**Cause.** The allowlists of CG2 lacked these forms.

**Fix.** They have these placeholders, variables with digits, unquoted calls and indexes, and secret names. Other forms fall under Z3.

**Test.** `TestOnlyAnUnquotedStackPasswordIsAnExpression`.

**Cost.** The scan misses a password of one of these forms.

<a id="e7-new-false-refusals"></a>

### E7: new rules refused evidence without a credential

- Found by a model that tested the fixes of the secret scan. A regression of the fixes of N65 and N92.
- Symptom: an object key of 40 characters in a CloudTrail event, a redacted `SecretString` with a user name, a workflow expression as a token, and a digest that starts with zstd's magic number were refused.
- Cause: the allowlists were too narrow, and any decoded bytes could count as an unreadable archive.
- Fix: paths of words and numbers, connection settings and dotted identifiers are allowed. Decoded binary data of a digest's length is not refused as an archive.
- Test: `TestPathsUserNamesAndDigestsAreNoFinding`. Cost: none.

<a id="fb2-host-setting-refused"></a>

### FB2: a Secret template with a placeholder in its host was refused

Found by a model that tested the fix of CB5. d22e779 refuses these files too.

**How it showed.** The scan refused `host: postgres.${NAMESPACE}.svc.cluster.local`, `host: postgres:5432/orders` or `database: production.sqlite3` in a Kubernetes Secret without a credential.

**Cause.** Since CB5, the allowlist in `rules.toml` tests the whole value, and admitted only a literal domain and a port.

**Fix.** It also admits placeholders, a last label with up to two digits, and a database after the port. The rule's match now includes a whole `{{ ... }}`, so that a password after it is still tested.

**Test.** `TestKubernetesTemplateWithAPlaceholderInAHostIsNoFinding`.

**Cost.** Under a key such as `user`, a weak password in the form `administrator@hunter22` passes as a host.

<a id="n92-identifiers-refused-as-credentials"></a>

### Identifiers and password metadata are refused as credentials

- Found by a model that tested the connectors: `submit` refused a Secrets Manager ARN, a Google secret's path, `"passwordLastChanged": "2026-11-02"` and the `AccessKeyId` of a CloudTrail event.
- Causes: `secret:NAME` in an ARN looked like an assignment; `hashicorp-tf-password` of gitleaks, meant for `.tf` files, ran without our allowlist; the exception for key IDs knew one spelling.
- Fix: allowlists can match the text before a secret, and can extend a rule of gitleaks. Each exception names its exact context.
  Two new rules cover what the refusals had caught by accident: a secret key under any name beside a key ID, and the payload beside a Google secret's path.
- Rejected: dropping `hashicorp-tf-password`, which alone finds `password_wo = "..."`; allowing any name with a mixed-case suffix, which also describes passwords.
- Tests: `TestReferenceToASecretIsNoFinding`, `TestPasswordMetadataIsNoFinding`, `TestAccessKeyIDIsAllowedOnlyWithoutItsSecretKey`. Each also lists similar texts that must be refused.
- Cost: none.

<a id="z3-wider-rules-refuse-clean-evidence"></a>

### Z3: wider rules refused evidence without a credential

- Found by a model that tested the fixes of the secret scan. A regression of the fixes of E1 and E2.
- Symptom: a CDK logical ID, an IAM user's ARN, a Kubernetes Secret with only placeholders and names, and a Secret's name in a YAML flow mapping were refused.
- Cause: the allowlists knew no digits inside an identifier, and any value of 8 characters in a Secret counted as a credential.
- Fix: narrow allowlists for these forms. In `stringData`, lower-case words are allowed under keys such as `username`, `name` and `host`. The scan continues after an allowed value, because an allowlist alone would hide the password that follows it.
- Tests: `TestNamesAndLogicalIDsAreNoFinding`, `TestAllowedValueHidesNoSecret`.
- Cost: a Secret whose password the rules miss is no longer refused merely for its user name.
- Common settings, such as `environment` and `DB_USER`, are allowed too (`TestKubernetesTemplateWithACommonSettingIsNoFinding`).
- Open: a word under any other key is still refused, because it has the form of a weak password (`TestKubernetesTemplateWithAnotherSettingIsNoFinding`).

## The scan's cost had no bound

<a id="e3-hedges-cancel-long-scan"></a>

### E3: hedges canceled every long scan

- Found by a model that tested the scan at the ingress. A regression of the fix of P11.
- Symptom: a gzip item that expands to 60 MiB got no decision in 170 s.
- Cause: a scan ended with its request, and the client replaces a silent request after about 12 s.
- Fix: a long scan that has started continues until its timeout or the server's shutdown. Its result, also a refusal, is cached by proposal ID for the retry.
- Test: `TestRetryGetsTheResultOfACanceledRequestsLongScan`.
- Cost: an abandoned scan holds its slot and evidence for up to 2 minutes. Each validator that a hedge reaches still scans the item, and one that needs more than 2 minutes is never accepted.

<a id="e4-short-scans-block-other-clients"></a>

### E4: one client's short scans delayed all others

- Found by a model that tested the scan at the ingress. A regression of the fix of P11.
- Symptom: while one client submitted 200 KB items that match slowly, another's proposal took 17 to 20 s.
- Cause: short scans waited in one FIFO queue, without a share per client.
- Fix: a client holds or waits for at most half of the slots.
- Test: `TestScanDoesNotWaitForLongerScansOrAnotherClientsBacklog`.
- Cost: one client's short scans use at most half of a validator's cores.

<a id="e5-scan-multiplies-cpu-per-decision"></a>

### E5: the scan multiplied the CPU time of a decision

- Found by a model that tested the scan at the ingress. A regression of the fix of P11.
- Symptom: with 50 KB of audit records, a decision took 48 to 55 CPU-ms instead of 6.
- Cause: four rules have keywords in every record, so their regexes read all of the text. That also exceeded the work limit of a short scan, which then restarted.
- Fix, partial: those rules have a `prefilter` that every match satisfies.
- Test: `TestAuditRecordsNeedLittleWork`.
- Remaining cost: 12.2 CPU-ms per decision and 190 decisions/s, against 6.9 and 249 without the scan (one run each on a busy machine). The scan reads such records at 8 to 10 MB/s. Removing it would let the plain API store secrets again.
- A [later fix](#scans-lower-one-machine-capacity) halved the scan's cost on the reference load. These records were not measured again.
- The remainder is a cost and breaks no promise, so [performance.md](../../docs/reference/performance.md) lists it, and the known issues do not.

<a id="e6-scans-exceed-memory-and-delay-proposals"></a>

### E6: scans at the ingress exceeded the memory budget and delayed other clients

- Found by a model that tested the fix of P11, which added the scan to the ingress.
- Symptom: two nested xz items of 5 KB took a validator with `memory_bytes` of 512 MiB to 788 MiB. Small proposals waited 7 s behind two large scans, or behind one client's backlog of short scans.
- Causes: each level of nesting held a dictionary, a buffer of twice the segment size and several decoded copies. One client could occupy all slots for short scans, and all other scans shared two slots.
- Fix: decoders run sequentially with fewer copies, a third nested stream of 16 MiB is refused, and each long scan needs 512 MiB of the budget. Scans of a few seconds have their own queue. A client holds at most half of the slots for short and medium scans. The same cases took 257 MiB, 3.8 s and 0.7 s, one run each on a busy machine.
- Tests: `TestThreeNestedLargeStreamsAreRefused`, `TestScanOfAStreamMakesFewCopies`, `TestMemoryBudgetLimitsLongScans`, `TestScanDoesNotWaitForLongerScansOrAnotherClientsBacklog`.
- Cost: a long scan repeats up to 5 s of work. With a budget below 1 GiB, one runs at a time, so it can wait 2 minutes for each other client's. The memory is bounded by these limits, not counted per allocation.

<a id="n90-secret-scan-panics"></a>

### The secret scan panics on a truncated escape

- Found by a model that tested the archive: `submit` panicked on evidence that ends in `%a`, and now and then on random binary items.
- Cause: `unescapeText` accepted fewer hexadecimal digits than it then skipped, after `%`, `\x` and `\u`.
- Fix: `parseASCIICode` requires every digit.
- Tests: `TestTruncatedEscapeIsKeptAsText`, `TestTruncatedEncodingCausesNoPanic`. `FuzzScanContent` found no other panic in 13 million inputs.
- Cost: none.

<a id="scans-lower-one-machine-capacity"></a>

### The secret scans lowered the capacity of one machine

Found by the benchmark after the first fixes. A regression of the fix of P11. Partly fixed.

**Symptom.** 64 validators on 32 cores decided 530 to 900 of 1,000 proposals per second, where d22e779 decided all.

**Cause.** In a profile of 16 validators and their generator on 8 CPUs, the two scans of each bundle took 20% of the busy CPU time. Builds without single features gave these
latencies at 300/s on 6 CPUs of a busy machine. The fsyncs of P2 and P4 are within the noise.

| Build, after this fix | p50, ms | p99, ms |
|---|---|---|
| Complete | 179, 278, 323 | 1,021, 1,294, 1,538 |
| Without both fsyncs | 303 | 1,387 |
| Without both scans | 145 | 852 |
| Without all four | 134 | 890 |
| d22e779 | 114, 122, 131 | 582, 720, 793 |
| Complete, before this fix | 331, 378 | 1,438, 1,788 |

**Fix.** The scan reads the reference load at 74 MB/s instead of 36, and takes 10% of the busy CPU time. A hash table replaces the keyword automaton, digests are no longer decoded
as base64, and decoded bytes are tested without branches. An ingress encodes and scans a submission in one slot; with two, a whole burst was encoded before any of it left.
A client does not scan a repeated request again.

**What failed.** Yielding the CPU before each submission changed no latency. A comparison with 64 validators showed nothing: on an oversubscribed host, both versions decided under 200/s.

**Still open.** The rest is the cost of scanning twice. On an idle host, 6446a24 decided 979 to 1,000 of 1,000/s, at 2.3 to 2.8 times the p99 of d22e779.

**Tests.** `TestDigestsAreNotDecodedAsBase64`, `FuzzKeywordIndexMatchesNaiveSearch` and `TestRepeatedRequestIsNotScannedAgain`. The shared slot has no test.

**Cost.** One client can use only half of an ingress's cores for encoding.

<a id="z1-queued-scans-delay-other-clients"></a>

### Z1: one client's queued scans delayed other clients' large bundles

Found by a model that tested the fix of N84, which caused it.

**Symptom.** While one client submitted 10 gzip logs of 8.9 MB, another's bundle of 600 KB took 27 s or more.

**Cause.** A request holds its part of the limit on unstored bytes during its secret scan. That FIFO semaphore had no share per client.

**Fix.** A client holds or waits for at most 3/4 of the limit. The other bundle now takes at most 1.6 s, and the burst of N84 peaks at 469 MiB of 512.

Two such clients still filled the limit. A large bundle is therefore scanned before it takes any of those bytes. It then waits only for a slot of its own scan queue.

**Tests.** `TestBacklogOfOneClientLeavesUnstoredBytesToOthers` and `TestLongScansOfTwoClientsLeaveUnstoredBytesToOthers`.

**Cost.** A single client has a quarter fewer unstored bytes. Other clients can use that quarter beside a bundle above the limit.
A large bundle is hashed once more, and can be refused for load after its scan.
