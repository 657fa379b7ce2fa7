# Checks of the fixes of release 0.6

A model that wrote none of these fixes tried to get past them with the real binary, following the manual. It also read the code to choose its inputs.
All runs used loopback on three shared cores, with four validators unless stated, and each was made once. No validator lied.

## What did not hold

| Fix | Input | Result | Now |
|---|---|---|---|
| Disclosure file | A composed ARN, a long instance key in a gap, a module's sensitive output | A wildcard permitted the copy | [V6-90](../bugs/v6-90-wildcard-permits-copies.md), fixed |
| Disclosure file | A remote output or a sensitive map's key as an instance key; a remote output in a condition's key | The missing line had no warning | [V6-91](../bugs/v6-90-wildcard-permits-copies.md#v6-91-some-possible-secrets-had-no-warning), fixed |
| Disclosure file | `plan --create` of the deletion of a policy with a marked role | OpenTofu's output had the copy in the ID | [V6-92](../bugs/v6-92-terraform-output-has-copies.md), fixed |
| V6-3 | An attestor with a full or closed pipe, whose command prints a line | No evidence | [V6-93](../bugs/v6-3-blocked-log-output.md#v6-93-the-children-of-an-attestor-or-a-gateway), fixed |
| V6-2 | `store-id` deleted in a shared store | `least_redundancy` was 1 instead of 0 for some seconds | [V6-94](../bugs/v6-2-shared-store-counts-many-times.md#v6-94-a-replaced-id-counted-a-shared-store-twice), fixed |
| V5-200 | The new `status` with validators of 0.5 | It said that deletions cannot commit, just after one had committed with its backup in its own store | Fixed, and run again |
| Upgrade steps | The new `governance apply --votes` with validators of 0.5, in the changelog's order | "signature of operator is invalid" | The error names the versions. The steps name the old command |
| Upgrade steps | `[[store]]` for an attestor of 0.5 | It did not start: unknown key | The steps were corrected |
| V6-4 | 1,100 connections with an incomplete request on each monitoring port | `/livez` got no answer in 5 s. In a second run, the first request took 16.9 s and the next two no time. Proposals committed | Open. At its limit the port accepts slowly, so a probe waits behind the burst |

## What held

### V5-200

- The attestor refused 12 of 12 bad files: no store, nested stores in both orders, overlapping prefixes, `*`, a repeated or uppercase ID, and empty or malformed patterns. A file with a BOM, CRLF and trailing spaces worked.
- Of 32 backup records, 29 were refused or got no attestation. They had other spellings of the source's store, unlisted names, dot segments, false `source_store` or `backup_store`, duplicate members, nested records, a newer backup inside the store, or a source that contains two stores.
- The control committed. So did two locations under the backup's store with a doubly encoded `..` or with fullwidth dots. Those leave the store only if a program decodes them again.
- A log of 0.5 committed a backup under another name of the source's store. After the upgrade, revision 5 escalated the same case and a valid one, and the old receipt verified. Revision 6 refused the first and committed the second. Installing revision 5 again was refused.

### The disclosure file

OpenTofu 1.11 and the AWS provider 6.46 planned 29 configurations against a local mock. Each was mapped without a file and with one that permits everything. Three more went through `submit` and `gate`, or through `apply`.

- Without a file, `submit` and `apply` added no entry.
- Copies were refused, and not printed, in names, instance and module keys, keys with escapes, protocols, group IDs, CIDRs, actions, effects, expiries, principals' keys, foreign accounts and a deferred write.
- Copies in deleted objects, a previous address, a URL with a query, a statement ID and a provisioner reached no change.
- Neither the log's JSON, the validators' directories nor the workspaces had the marker. The same search found a permitted value in four of the validators' files.
- With the fixes, one plan went through an approval and `apply`, and another through an approval, `gate` and `record`. Both deleted a policy whose role was marked. No output and none of the nine entries, with their claims and results, had the marker.
- A role's name that was cut from a sensitive ARN is printed as a missing line without a warning, as the manual says.
- The file gave the same result with a BOM, CRLF, trailing spaces, tabs, UTF-16, no final line break, repeated content and single brackets. Twelve malformed files each got an error with a line number, among them a BOM or UTF-16 appended in the middle. An empty one printed the missing lines.

### The archive and the validators

| Fix | Input | Result |
|---|---|---|
| V6-1 | Before the eviction: one flipped bit, another validator's object and another segment's object, each in all stores; zeros with the old modification time in three | `least_redundancy` fell to -2 and returned to 2. Then all evicted, and `audit` passed |
| V6-1 | After the eviction: one flipped bit in three stores, then `audit` | `audit` passed, and `least_redundancy` was -1 about 15 s later |
| V6-2 | Stores shared through symbolic links, also relinked while running; an ID with CRLF, or replaced by a directory | 2, 1 and 0, as expected, with the sharing validators named |
| V6-3 | A full pipe, a closed pipe, `/dev/full` and a stopped terminal, as both outputs from the start | 52 of 52 committed. Each validator exited with 0 within 3.1 s |
| V6-4 | With 1,024 descriptors: 1,100 silent connections to each API and peer port, incomplete requests, and 500 stalled bodies | 64 of 64 committed, and no replica stopped |
| V6-5 | Limits of 1 and 3 calls, with a delay of 5 s as a date, as a date of a wrong clock, in `asctime` form and with spaces | 40 of 40 committed, in 33 s and 9 s. The least times are 12 s and 4 s |
| V6-6 | Two validators of each release | The new `status` and the new validators' logs name both versions |
| V6-7 | 12 validators, of which one took 3 s for each eighth call | Its lineage has 11.5% unanswered, under its name. The p99 is 409 ms, because the decisions cancel those calls |

### L31, V5-12 and V5-442

- `verify` exits with 11 for the waived commit of the saved cluster of 0.4, as a receipt, as a full certificate and with `--json`. The flag gives 0. `get` and `explain` exit with 0, and say that no signature proves the waiver. `cli.js` also gives 11 and 0. The gate refused that commit for its age first.
- That cluster's profile escalated a valid change, also after a suspension and a resumption.
- A draw of 0.5 selected nothing, and the old command could make no new one. A wrong or missing secret was an error, and one with a BOM and CRLF gave the same sample. The log did not have the secret.
- V5-490 was still open. The later attempts against it, V5-491 and V5-300 are in their files: [V5-490](../bugs/v5-490-undated-proposal-decided-twice.md), [V5-491](../bugs/v5-491-retry-leaves-second-commit.md), [V5-300](../bugs/v5-300-creation-lacks-its-arn.md).

### V6-8 and V6-9

Chromium kept search results open on a log of about 600 entries.

- Within 9 s they showed a harmful label, a withdrawal, a redaction, a restriction and its release. So did approvals, for a restriction, a label on their escalation and a withdrawal.
- All 100 commits were marked as withdrawn 6 s after a suspension, and none after 1 s. They stayed so after the resumption, and a later page had 100 of 100.
- With two of four validators paused, the view had no mark after 11 s, and was marked as outdated after 21 s. It recovered when they resumed.
