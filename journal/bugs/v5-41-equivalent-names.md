# V5-41: another spelling of a name evaded a restriction

## Found

Found by three models, which tested the decisions, the gateway and Terraform on real processes.

## How it showed

Under a restriction of `bucket/invoices`, the deletion of `bucket/invoices/` committed and passed. Under one of `...:log-group:audit:*`, so did a grant on that log group. A review added `bucket//a/x` and `bucket/b/../a/x` under `bucket/a/*`.

## Cause

Restrictions compared names literally and knew only `/`, whereas the policies, the attestors and the conflict keys each accepted other spellings.

## Fix

`bundle.ListSpellings` gives a name's literal form, its normalized form, and an alias for a secret or a log group. From version 5, a restriction covers a change if any spellings match. Conflicts use the same function (V5-42).

## Test

`TestRestrictionCoversEverySpellingFromVersion5` requires the commit and the approval in version 4, and then the denial, the escalation and the refused approval. `TestRestrictionsAndConflictsDependOnlyOnTheObjectsThatNamesDenote` draws 20,000 pairs of spellings, and compares restrictions and conflicts with the paths from which it drew them.

## Cost

Restrictions are wider, and each check parses the patterns in force. A restriction of the secret `db` also covers a secret `db-backup`, whose end looks like the random suffix.

## Rejected designs and wrong guesses

- Replacing a name by its normalized form would lose a restriction: an object store keeps `bucket/b/../a` inside `bucket/b`. Both forms count.
- One canonical form for secrets does not exist, because `my-secret` is both a whole name and `my` with a suffix. So an alias is compared with names, but never with another alias.
- `genesis.MatchResource` stays as it is, because it also grants scopes.
