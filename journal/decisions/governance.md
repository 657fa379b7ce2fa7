# Governance

## Problem

Profiles expire, models change and keys leak, but everything was fixed in genesis, and changing genesis makes another log. A client pins only
genesis. Its receipt had to keep verifying offline, within 8 KB and about 3 ms, after any number of changes, and the decision path had no time to spare.

All figures are from a shared 32-core AMD EPYC machine with a load average of 40 to 60. Only the chosen design was built; the others were rejected on paper.

## How a receipt proves its configuration

| Option | Why not |
|---|---|
| Carry every governance entry, and replay them in the verifier | Grows with each change. Profiles alone are renewed monthly |
| Carry the whole configuration | 64 validators and a few hundred clients already exceed 8 KB |
| The entry names a Merkle root, for which the checkpoint vouches | Constant size, but 43 validators could invent a profile with threshold 43, and then produce a valid *full* certificate where 49 endorsements are needed |
| **Operators sign the digest of the resulting configuration** | Chosen. The receipt has `m` signatures and proofs of one client and one route |

Because operators sign the result and not only the operations, the verifier needs no `Apply`. The signing tool does need it, or an operator could read one
list of operations and sign the digest of another. A draft therefore carries its base configuration, and `sign` recomputes the digest.

The excerpt compiles to the same `genesis.Log` type as genesis, so the checks of a decision are the same code before and after governance. The tree has one leaf
per *action* and not per domain: "exactly one domain matches" needs every policy that could match, and a leaf per domain cannot prove that none is missing.

Results of `BenchmarkVerifyGovernedReceipt`, with 64 validators, 1,000 clients, one operator rotation, and every policy, profile and judge version changed:

| | Genesis | After governance |
|---|---|---|
| Receipt with an inclusion proof of 5 hashes (genesis) or 38 | 4,208 bytes | 8,057 bytes |
| First receipt of a process | 1.8 ms | 5.0 to 6.1 ms |
| Policy and rule already compiled, checkpoint not cached | | 1.5 to 2.2 ms |

The first receipt misses 3 ms, because it compiles a policy and derives a rule, which for genesis happens while loading. The size has no slack in that case:
each further operator rotation adds a set of keys and signatures. Letting the checkpoint vouch for rotations would remove that, and with it the guarantee.

## Where old configurations live

A server needs the configuration of any old entry for its receipt. Keeping all of them in the ledger grows with history, and a table in storage would need its
own repair and state transfer. Instead the entry of a change holds the whole result, and a decision names that entry's index. The cost is up to 1 MiB per change.

## What a sequence number protects

One counter for all actions lets a single operator, who may suspend alone, invalidate every draft by suspending again and again, including the draft that removes
that operator. So only configuration changes count. A suspension names the current sequence, and resuming advances it. A resolution is unique by its escalation's
index; the ledger remembers that for 90 days, and refuses older escalations.

## Pinning

Validators check and judge a bundle when it is pushed, before the ledger admits it. If the proposal pinned whatever is in force at admission, votes of the old model could
count under the new profile, and a check with a revoked attestor key could make evidence available. So the attempt names its configuration, and the ledger
admits it only while that is in force. A grace period would spare the retries, but a proposal sent after a change had returned could then commit under the old policy.

The cost, on 16 validators at 300 proposals/s, in alternating runs of `declog bench --duration 6s`, with `declog governance apply --judge-version --votes` during every other run:

| | Without a change | With a model upgrade |
|---|---|---|
| Longest gap between commits | 40, 41, 36 ms | 106, 78, 84 ms |
| p99 | 143, 129, 128 ms | 288, 285, 470 ms |
| Valid proposals committed | 99.88, 99.94, 100% | 99.77, 99.65, 99.82% |
| Verification failures | 0 | 0 |

The uncommitted valid proposals were not examined one by one. The profiles came from 400 cases per label at risks of 0.02, so lineage dissent is expected.

Per decision, the ledger adds a sequence comparison, a bitmap test per vote and, after genesis, about 40 bytes per entry. `BenchmarkSteadyLoad/fast-judges` under the genesis
configuration took 1.26, 1.11 and 1.21 s before and 1.24, 1.25 and 1.28 s after, in alternating runs. That is within the noise of the machine.

## Wrong guesses

- Changing only a policy's revision was expected to leave a valid case valid. Every judge rejected it, because the shipped policies require evidence that names the policy's digest.
- The client refused a key or an attestation that genesis does not list, before sending anything. That locks out whatever is registered later. It now takes a
  refused handshake as a validator's claim, and confirms a bad attestation against the configuration in force.
- The digest of a votes file covers the committee's digest. With the quarantine inside the latter, no retained file could match after a quarantine, so the profile has its own bitmap.
- A quarantine was expected to leave a feasible threshold. On 16 simulated validators, removing one lineage of eight made one domain infeasible at its previous risks and outage reserve.

## The first receipt, again

A profile of the first receipt gave 1.5 ms for the checkpoint's signatures and 2.4 ms for the excerpt, of which 0.7 ms compiled obligations that a receipt never
evaluates. Those are now compiled on first use, and the signatures are verified in parallel. `BenchmarkVerifyGovernedReceipt/cold`, alternately, at a load average of 65:

| Cores | Before | After |
|---|---|---|
| 1 | 2.7, 3.3, 3.8 ms | 2.1, 3.4, 3.4 ms |
| 4 | 3.7, 3.2, 3.8 ms | 2.7, 2.7, 2.4 ms |

The size stays. Of the 8,057 bytes, signatures are 2,755, the excerpt 2,640 with a policy of 1,122, and the inclusion proof 1,292. A measured profile adds 650 and the
firewall policy 490. Sending only the policy's `match` would save under 1 KB and leave `explain` and `recount` without the obligations. Only aggregated signatures would
save enough, and they are no standard Ed25519 that a second verifier could take from a library.

## Retired keys

`gate --trusted-receipt` was the only way to tell a gate of a later epoch, so by default it knew none. An online gate would need a client key and a reachable cluster.
Instead every verifier and client now stores the epoch proofs that it sees beside genesis; they verify from genesis, so the directory needs no trust. A verifier that sees
nothing at all remains exposed, but only until the retired committee's profiles expire, because operators sign each for one committee.
