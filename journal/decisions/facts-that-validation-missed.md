# Facts that the validation of claims missed

## Problem

After [the first variants](variants-of-known-harm.md), five known ways remained in which a change passed against what the log had seen, and one ordinary grant was refused.
The alternatives below were rejected by reasoning, unless a number is given.

| Bug | Cause | Chosen | Rejected |
|---|---|---|---|
| V4-8: a denial withdrew nothing if judges refused for another reason | A rejection had one citation | The validator adds one for each obligation that attested records contradict. Ballots, entries and both verifiers already had room for several | Replacing the judge's citation loses a hold beside a denial. Marking contrary items in the evidence summary makes every checker evaluate predicates for every valid change |
| V4-16: a verified backup beside a newer corrupt one | Any one record met an obligation | `latest_by`: the check of an endorsement fails if a record about the same subject is not older and fails the predicate | A rule in the simulated judge helps no real one. Applying it to all obligations would change released policies, and a reviewer's later approval would cancel the owner's |
| V4-15: a deletion inside a backup's location | Readers named ancestors, but nothing stood for descendants | A change also writes `ANCESTOR/*`, and a backup reads `LOCATION/*`, as with intention locks | Writing the ancestors themselves makes all of `bucket/...` conflict through `bucket` |
| V4-12: commits from before the upgrade | Version 3 kept no resource or evidence | Such an authorization reads and writes everything | Denying all of them, as after version 1, stops every running pipeline although nothing conflicts. Rebuilding footprints from the archive needs I/O in the ledger |
| V4-17: unlimited draws by rewording | Version 4 had dropped the throttle on refusals | 128 failed draws per cooldown for one client's changes that differ only in what no attestor covers | The throttle of release 0.3 stops approved changes too, and valid changes raise its allowance without bound |
| V4-18: `roles/viewer` | Its permissions are not all reads | A list of viewer roles, whose attested permissions must pass only the lists that forbid | A copy of December 2026 (`jdyke/gcp_iam_update_bot`) has 6,407 permissions, of which about 600 are no data actions, mostly with a verb of their own. They fit in no receipt |

## What failed

- The first form of the viewer rule forbade only `iam.serviceAccount*`, so `iam.roles.update` passed. An existing test showed it. Now all of `iam.` must be data actions, which took one more pattern for the published role.
- The access policy grew past its limit by 208 bytes. Indentation inside its expressions and shorter descriptions paid for that.
- A limit on rewording at the admission alone lets a burst through. It is therefore checked again at the commit. Variants that are decided before the 128th failure still count as separate changes, because until then they look like a large plan.

## Cost

No round is added. A reader evaluates the predicate for the other records of an item too, which is two more evaluations under the reference load.
A claim writes one more key for each `/` in its resource. The shipped policies never reach the limit on rewording.
Under a policy that attests no content, a busy client with 128 refusals in an hour now waits, where release 0.3 allowed half of its proposals to be refused.
After an upgrade, claims without a result delay dependent changes by up to one execution window.

## Corrections after a test on real processes

- The published `roles/viewer` committed, but it has `apikeys.keys.getKeyString` and `edgecontainer.serviceaccounts.generatekey`. By their names, both return a key, which outlasts the grant; the policy's description forbids that.
  The first even counted as a data action in any role. Five patterns in `credential_actions` now refuse them, and operators who accept the risk remove that line.
- A failed backup with the time `2025-01-01` did not supersede a verified one of 2024 that was attested later. A time that is present but unreadable is now never older.

## Two gaps that became refusals

**V4-12.** Two conflicting commits from before the upgrade both passed. Letting the first claim outdate all others does not suffice, because the conflicting change may have been applied before the upgrade.
So we now take the option that the table rejects: the gate denies every earlier authorization. That deletes the flag `is_outdated` and one denial, and `explain` needs only the height of the upgrade.
The cost is that a change which is committed but not applied at the upgrade must be submitted again.

**V4-19.** The search for a denial resolved each location from the start of its item, so it was quadratic and had a bound on the scanned bytes. It now passes over the records once, and `latest_by` parses them once per case.
The bound of 4,096 records remains, because each evaluation may cost 100,000 CEL units. The ingress refuses more, and validators abstain if a lying ingress admits them.
Rejecting such evidence instead would let a proposer withdraw another client's commit by combining many attested items.
The bound of 64 unattested locations also remains. No denial can be there, so its only effect is an escalation when the judges give no valid verdict.
