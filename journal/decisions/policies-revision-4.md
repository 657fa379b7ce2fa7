# Revision 4 of the shipped policies

## Problem

A model that tried declog as a platform team found harmful changes that commit without any judge erring: a grant that its principal approved, one approval that renews a grant
again and again, a /22 opened as four /24 rules, and a deletion without any hold status. Three scripts reproduced the first two and an escalation of `::ffff:0:0/96`.
It could neither review nor extend the regular expressions of `access.txtpb`. Roles and revocations always escalated.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Lists | `Policy.lists` with wildcard patterns and one function, `covers`. Each list is a typed CEL variable, so a misspelled name does not compile | List literals in CEL: an expression has 4,096 characters, and two expressions need each list of actions |
| Evidence that only some changes need | `Obligation.condition`. A citation for an obligation that does not apply is checked for form only, so ballots, entries and both verifiers count votes as before | More domains: each needs its own calibration. Fewer citations: the ledger would have to evaluate CEL |
| Required dependencies | Templates over the cited record, such as `{location}`, so `attest` derives them without knowing the change | A CEL expression over the change, which `attest` does not have |
| One use of an approval | The attestation's `single_use` flag | Built first: the dependency `{resource}#{action}/{digest of content}`. One file with approvals of two changes would let the first claim use up both |
| A forbidden change in another notation | `rules_apply_without_match`: a change that matches nothing and breaks a rule goes to the only policy that could match it | Adding `::ffff:0:0/96` to the match, which leaves `TCP`, `"22"` and any further member. Widening the match itself, which would make an operator's second domain for the same action ambiguous |
| Split ranges | Count the union of public addresses for each port | Merging adjacent ranges only: every second /24 is half of the internet |
| Hold status | Its own kind, attested by `backup-service` | A sixth attestor, which every existing log would have to register first |
| A role with an unlisted permission | Refused. The statement form still reaches operators | Permissions in the change's content, where the match could escalate: 16 KiB holds about 500 |

The fallback also removed the copy of `least_privilege` from the match.

## Checks

- 30,000 action names per run, drawn from the regular expressions of revision 3 and concatenated, never get a milder result from the lists.
  Wildcards are wider than those expressions, so two short expressions for the syntax of a name remain. The lists are stricter in places: `*PolicyFor*`, and only the existing `PartiQL` and `GenerateDataKey` actions.
- `total_exposure` agrees with a count for each port and address block on random rule sets. 257 rules on one port, and a role with 1,500 permissions, stay within the cost limit.

## Wrong guesses

- The mapped range looked like one notation. `::/64` and `64:ff9b::/96` also contain all IPv4 addresses, and revision 3 counted them as narrow.
- Letting `CheckItem` accept any item for an obligation that does not apply broke two of its callers: the example agent cited every item, and calibration cases lost the spread of their ages.

## Cost

The policies grow by 1,212 (access), 2,068 (firewall) and 537 bytes (deletion), and so does a receipt that holds one. A deletion has one more signature.
Judging and checking a case takes 108 allocations instead of 71, and selecting its domain 20 instead of 47.

`declog bench --validators 16 --clients 100 --rate 150 --duration 10s --gates`, with seeds 1 to 3, alternately on four shared and saturated vCPUs:

| Version | CPU ms per decision | First claims granted |
|---|---|---|
| Release 0.3 | 21.6, 22.2, 21.1 | 4,257 of 4,257 |
| With validated claims and revision 3 | 22.2, 24.3, 24.5 | 4,256 of 4,256 |
| Also revision 4 and the [omission rule](omitted-evidence.md) | 24.9, 24.8, 21.6 | 4,258 of 4,258 |

Runs of one version differ by up to 15%, so these figures neither show nor exclude a growth of 3%. The saturation makes their latencies meaningless. No round is added.

Both changes together added about 1,450 lines of code and policy, and removed about 280.
