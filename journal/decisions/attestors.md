# Evidence from sources of record

## Problem

A trial of release 0.3 needed five attestors, and none shipped. Both trial integrations held the attestors' keys and invented their evidence, so their certificates proved nothing.
Each change also needed an owner's approval of its exact content, and the log's own policy digest signed again every day.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Authentication | Mutual TLS with the registered keys, checked for each request against a configuration at most 10 s old | Signed requests over HTTP were the first design. They can be replayed, the answers need a certificate authority to stay private, and each costs a signature and its check |
| Several attestors at one address | The TLS server name selects the key | With one key per server, a client that knows only the second attestor cannot verify it |
| What a proposer learns | The attestor derives the kinds from the policy | Kinds in the request would expose every source to every proposer |
| Several sources of one kind | One item | A proposer could omit the item with the denial |
| Input of a command | JSON on standard input | An argument can become an option, or shell syntax after `sh -c` |
| Input of a URL | One escaped component, and no slash in the path | Escaping alone: many servers decode `%2F` before they route |
| Time of an exact approval | Its `approved_at` | With the time of the query, each collection would renew a used approval |
| S3 backup | Compare two listings by key, size and ETag | A marker object proves nothing about the data. A merge of the listings needs no memory, but assumes that both have one order |
| `snapshot_at` of that backup | The change's `created_before` | With the current time, the record would support a deletion with a later cutoff, whose objects nobody compared |
| Object Lock | Two requests per version | One HEAD would halve the time, but S3 omits its lock headers without an error if a permission is missing. That would attest "no hold" |
| Kubernetes client | GET requests for ten types | client-go adds many modules for that |
| The four new domains | On request | As defaults they would more than double the calibration of every local cluster, and need a sixth attestor in every genesis |

### Standing approvals

The attestor derives an approval of the exact change, so no policy and no judge needs a second form. A signed scope that predicates match would save that call.
But its content would not count as attested, so the limit on reworded changes would apply to all changes of the three default domains, and the access policy has 67 bytes to spare in a receipt.

An attestor that signs anything in a scope reopens three holes. Validators close each of them:

| Hole | Rule |
|---|---|
| Self-approval | The record must name a requester, which the existing predicates compare with the approver |
| Endless renewal | The approval lasts at most 720 hours, and the proposal's expiry plus the grant's duration must precede its end |
| Unlimited draws by rewording | The attestation depends on `#standing`. The ledger finds that in the evidence summary, and counts the failed draws of one requester and resource together |

The renewal rule was first a CEL term. It took the access policy to 7,423 of 7,168 bytes, and CEL has no proposal expiry, so it moved into the check.
A wildcard for four action names would have saved 80 bytes, but the comparison with revision 3 showed that it permits more. One-letter loop variables saved them instead.
The first version of the draw limit counted nothing, because the ledger drops a proposal's attempts before it counts the draw. The new test found that.

### Without `policy-hash`

A validator judges under the policy in force, so the obligation added nothing. The generated load keeps the item and its signature.
Before and after, 4,000 typical cases have 90,701 items, 13,193 attestations and 202,956,769 bytes, and differ only in the digests inside that item.
An endorsement has one citation fewer. Its predicate's result was already cached for the shared item.

### `roles/viewer`

The published role has 6,407 permissions, of which nine match `credential_actions`. By their names, seven return tokens or session credentials, and two return keys that outlast the grant.
Refusing it blocked the most ordinary grant. Removing the five patterns would have accepted such permissions in all roles.
A first design let it commit through two lists of exceptions. That was a wrong commit under default settings, because the policy rejects access that outlasts a grant:
Google's reference says that `apikeys.keys.getKeyString` returns an API key's string, and Distributed Cloud has a command that creates keys of service accounts, which by its name needs `edgecontainer.serviceaccounts.generatekey`.
A refusal would leave operators no way to approve the role. So its grant now escalates through the list `escalated_roles`, and both lists of exceptions are gone. Each such grant costs a decision by operators.

### Wrapped records (V4-16)

A failing record was ignored if it named no subject, which a wrapper such as `{"backups": [...]}` does not. Reading the records inside would let text that a requester wrote support a change.
So a failing record now supersedes the others unless it is empty or names another subject, and always if it contains an object with a time or a subject.

## Measurements

One run each, on 3 cores of an AMD EPYC that SeaweedFS 4.18 shares with the attestor:
`go test -tags integration ./internal/attestor/source -v -object-count N`.

| Objects | Backup | Holds without Object Lock | Holds with Object Lock |
|---|---|---|---|
| 10 | 5 ms | 2 ms | 12 ms |
| 1,001 | 47 ms | 2 ms | 0.66 s |
| 10,000 | 0.42 s | 3 ms | 7.1 s |
| 100,000 | 4.9 s | 3 ms | 157 s |

The last run reached its test timeout of 500 s in a second scan of the locks. Why the time per version doubles at that size was not examined.
A listing's pages are sequential, so its floor is one round trip per 1,000 objects. That of the locks is two round trips per 32 versions, because S3 has no call that lists them.
By calculation, the default timeout of 60 s then covers 48,000 locked versions at a round trip of 20 ms. S3 Inventory would cover more, but is up to a day old.

A collection with a standing approval takes 280 to 350 µs of one core for both sides (`BenchmarkStandingApproval`). Signing and verifying are a fifth of that, and the profile has no other large part.

The collector, the server and the sources have about 2,000 lines without tests. They replace no code.
