# Variants of the changes that the log knows to be harmful

## Problem

[Claim validation](claim-validation.md) and [revision 4](policies-revision-4.md) blocked the five reported cases. A model that had written neither tried variants on a cluster of 8 processes with simulated judges.
The original tests had always attested the bad item last, and had used only flat resource names.

| Variant | Before | Decision |
|---|---|---|
| Approval, then denial, then a fresh backup; the commit omits the denial | Passed the gate after the refusal, because the denial was not newer than *all* of its evidence | Compare an objection with the items of its own kind and attestor |
| A reworded deletion with a hold status that a refusal has superseded | Nothing stopped it, by reading the code | An objection under an obligation that reads only `change.resource` applies to the resource |
| Mutual backups at `bucket/b/` or `bucket/b/snapshots/1` | Both passed | The backup also depends on each ancestor of its location. Trailing slashes do not count |
| Deletion of the parent of a held resource | Passed | A restriction covers the resources that contain its own |
| A /24 that operators approved, then a committed /24 | The approval wrote no `#public`, by reading the code | An approval writes all parts of its resource |
| A grant to `groups/ops`, `team:ops` or `allAuthenticatedUsers` | Committed without the approver's identities | Normalize the name, widen the list, and refuse the public principals |
| Three refusals on one client's own note | Escalated another client's proposal | Count by client |
| A role with 6,000 read permissions | Refused for its size | An attested value may have 512 KiB and ten times the cost. `submit` took 0.43 s, against 0.19 s for 1,400 permissions |

## Options

The alternatives were rejected by reasoning, not built.

- **Attempts.** A limit for each client alone lets the draws grow with the number of keys. Sharing only the dissents that cite attested items bounds nothing, because all keys can submit before the first dissent.
  Any fixed total lets enough clients use it up, since a proposal that is meant to block and one that hopes for a wrong commit are the same bytes.
  Commit 92c55bf7 gave each client 3 draws and all 9. We removed that: three keys still blocked a fourth client, and they got 9 draws instead of 3, which nearly triples the chance of a harmful commit.
  A blocked change escalates, and operators can approve it. So all clients share 3 draws, as before.
- **Ancestors.** Adding them to every dependency in the ledger needs no change of attestors, but `projects/p/roles/x` would then make all grants on `projects/p` conflict. The template opts in.
- **The oldest attestation** instead of one time per source needs no further state, but a replay of an old corrupt backup would then withdraw the corrected commit.
- **Roles.** A published copy of Google Cloud's `roles/viewer` has `bigquery.jobs.create` and `appengine.runtimes.actAsAdmin`. The lists stay as they are, and the refusal names the permissions that fail.

## What failed

To keep the access policy within its size limit, the 16 patterns for credentials were first merged into 8. The comparison with revision 3 at once found a name that they no longer stopped. A shorter predicate saved the bytes instead.

## Cost

By computation, an authorization keeps about 5 to 8 more bytes for each attested item, a failed draw takes two records of the cooldown instead of one, and a claim takes one more hash and lookup.
No round is added. An approved change now makes pending public rules of its firewall collect a new rule set.

## Rejections without an item

A rejection that finds no support does not say whether an item is about this change. On the cluster, a newer identity of another principal withdrew a grant, and a newer approval of another change made a valid proposal escalate.
Conversely, a denial withdrew nothing unless judges chose to cite it. The validator now adds the citation itself, if a record passes the predicate's equalities with the change and fails the rest.
For obligations with such equalities, the ledger counts only cited items. A rejection has one citation, so a denial still goes unrecorded if most judges reject for another reason.

A full history also forgot objections. It now denies every claim with an attestation from before the forgotten period's end, not only those with dependencies.
