# The escalation queue

## Problem

At commit f8f4870, `escalations list` read the whole log, which takes 26 minutes per day of peak load. Resolving 500 escalations with two separate key holders
took 2,000 commands. Nothing counted the open ones.

## Listing

Only the chosen options were built. The others were reasoned.

| Option | Result |
|---|---|
| `Search` with the archive's Bloom filters | Its time still grows with the log, and it gives no metric |
| The open set in the ledger | A version 1 snapshot lacks it, and the ledger cannot read history. A flood would grow every snapshot, or lose escalations for good at a cap |
| A goroutine that decodes every stored entry | Every validator decodes every entry once more |
| **A local index, fed with the decoded entries, that records its gaps** | Chosen. A restart, a lost disk, version 1 data, an eviction and a correction of ledger time all become a gap, which one scanner fills |

The index has no proof, so the client needs witnesses. With the union of `f+1` answers, a liar could make it fetch a receipt and a proof of absence for each of 65,536 invented
or omitted escalations. The client therefore counts: it lists what `f+1` list, omits what `f+1` omit, and asks `2f+1` if the first answers differ. Anything still undecided is reported as a gap.
That needs the read barrier, because a stale honest validator and `f` liars would be `f+1` omissions. The price is that the list needs a quorum.

The first version also listed escalations below a gap. Their resolutions can lie in the gap, so it could show a resolved one as open.

Seconds to list 20 open escalations, alternately, with 4 validators on an overloaded 32-core machine. Larger logs were not measured.

| Entries | Index | Reading the log |
|---|---|---|
| 20 | 0.40, 1.18, 0.39 | 0.33, 0.58, 0.34 |
| 14,761 | 0.24, 0.30, 0.34 | 0.80, 0.73, 0.66 |

## Resolving

| Option | Result |
|---|---|
| A file with 500 actions, each signed | 500 signatures per operator |
| One action and one entry for the group | 500 receipts exceed an action's 96 KiB. Claims, withdrawals, search and the gate all identify an authorization by its entry |
| **Sign a Merkle root, and submit each resolution with its proof** | Chosen. The ledger is unchanged, and an entry of a group of 500 grows by at most 9 hashes. It is not atomic, but repeating it is safe |

A root can cover resolutions that its signer has never seen. So reading a draft rebuilds the tree from its receipts, and `governance.Sign` refuses a lone member of a group.

A plan of 500 unmapped resources, with the release archive's binary on a log that is no simulation. One run, with 8 validators on one busy 32-core machine:

| Command | Seconds |
|---|---|
| `submit --terraform-plan` | 1.18 |
| `escalations list --groups`; `escalations list` | 0.11; 0.23 |
| `escalations resolve --group 499 --approve --output` | 0.39 |
| `governance sign`, by each of two key holders | 0.29; 0.30 |
| `governance submit` | 2.68 |
| `submit --terraform-plan` again; `gate --accept-resolution` | 0.56; 0.37 |

## Related decisions

- The page defers an update while the pointer or the focus is in a list. Patching rows in place would keep the focus, but new rows would still move the old ones.
- Its token is in `localStorage`, so that a new tab has it. Unlike a cookie, that is bound to the port.
- `GetEvidence` still sends more than 4 MiB on request. The server cannot know the client's limit, and a refusal would break the clients that have raised it.
