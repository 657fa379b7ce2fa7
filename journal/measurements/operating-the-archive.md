# Operating the archive and membership on real processes

## Problem

The archive and membership changes had passed in the simulator and in one process. Running them with the shipped commands, first on one
32-vCPU VM and then on 8 and 64 VMs, showed the defects below. docs/operations/archive.md and docs/operations/membership.md have the resulting figures.

## Rejoining

A validator with an empty disk admitted nothing until it had the entries of the idempotency window: 7.2 million at peak load. It fetches about 60,000 a second
on one machine and 20,000 to 30,000 on the VMs, so that is 2 to 6 minutes.

| Option | Verdict |
|---|---|
| Transfer only the keys | A key list cannot be verified against the Merkle root, and still grows with the window. Not built |
| Ask a peer about each key | A round trip per proposal, and a negative answer proves nothing. Not built |
| Admit without the lookup | Chosen. More than `f` checkers must look the key up anyway, because an ingress may be faulty. A duplicate never becomes available, and the ingress gives it up after a leader timeout |

With the default window and 1,040,000 entries, the first decision came 0.9 to 1.3 s after the start, while the entries took more than 17 s.
Entries are now fetched newest first, because shard repair and sealing wait for the unsealed ones.

Validators that were down for 40 s had needed 14 s (median) to 30 s on 64 VMs. They now need 1.5 to 4.7 s. Four changes went in together, while other work also made
execution cheaper, so **their separate gains are not measured**, and the causes are from the source and from logs:

- Each turn of the loop executed four fetched blocks but only 16 bulk callbacks, so responses waited behind pushed evidence. Batches are now 1 ms apart.
- Fetched and replayed blocks were decoded and verified on the loop. Jobs now do that, 16 blocks ahead.
- A snapshot was preferred only at a lag of 65,536 entries. Now it is whenever it skips about 8,192.
- A request to a peer that was not connected yet cost its timeout of 1.5 s. Only peers that have sent something are asked.

Pausing execution during the download was considered and not built: with the bulk lane moving, the download is short.

## The pause at an epoch change

| Cause | Seen as | Change |
|---|---|---|
| The drain waited for every pending proposal | One change of seven on 8 VMs took 37 s, with no commit. That run's logs were not kept, but a proposal that can neither commit nor be refused waits 30 s for its deadline, and 64 VMs at peak had 59 escalations in 420 s | The drain ends when no proposal awaits a vote or a confirmation |
| A joining validator led before it had its snapshot | 1.05 s in one term, in a log of 16 processes | It resigns |
| The first recovery request left before any connection was up | 235 ms at every start | Retransmission starts at 29 ms and doubles |

The longest gap over seven changes was 1.86 s with 16 local processes before the last two changes, and 1.3 s on 64 VMs at 2,000/s after all three.
The earlier runs had 100 proposals/s and too few undecidable ones to show the first cause.

## Other defects

| Found by | Defect | Fix |
|---|---|---|
| An audit after disks were replaced, with half of 8 validators down | 2 to 3 entries/s: a sealed bundle was asked of the hot tier first, whose shards were gone, and that waited for the dead peers | Both tiers are asked, 300 ms apart, and the last winner goes first |
| Reading the code after an outage of SeaweedFS | The idempotency window counted from the seal, so a full hot window would have stayed full for another hour | The floor also samples the log size by the steady clock. After a restart it falls back to the seal |
| Destroying validators | `least_redundancy` kept its value for up to 15 s | A disconnect discards the peer's report |
| The same outage | `declog status` called a validator with a full window ready, and nothing else | `hot_window_full` |
| Pruning | `audit` began at index 0 and waited for deleted evidence | It begins at the first retained entry |
| Simulator seeds | A lost slot file was created anew, while reads used the cached descriptor of the old one | An invalid slot is read again through a new descriptor |

## Wrong guesses and what is left

- I expected the audit of 840,000 entries on 42 VMs to take a minute. It ran at 2,000 entries/s with only 22 validators left, one of which was 38% idle. The client sends
  consecutive entries to different validators, which presumably defeats their caches of stripes. Not profiled.
- A hot window of 64 MiB at 0.9 MB/s stayed full after an outage had ended. I suspected the outage, but a partition needs about 60 s to settle, so that window was too small in any case.
- Pruning twice deleted nothing where I expected it to. Once the only configuration was installed by entry 1, which retained decisions still need. The other time the first segments were probably sealed late.
- One joining validator of 64 logged a corrupt slot while it restored entries, probably because a read of the gap raced with its repair. Its handover completed.
  A loop of reads beside `RepairEntries` gave that error in 841 of 1,500 trials: the read finds the slot empty, the repair closes the gap, and the read then registers a new gap of one entry.
  The entry was readable at once in all 841, and the next repair or scrub closed the gap. The cost is one false error line and one fetch, so the code is unchanged.
- Copying a predecessor's object would cost 1/22 of a rebuild, but shards of evidence have no proofs, so a faulty predecessor could pass on wrong ones unnoticed. Not built.

## The capacity estimate and its accuracy

The command generates 1,200 proposals. It compresses, erasure-codes and pushes them with the evidence service, has simulated judges vote, signs the
ballots, builds blocks at the rate's pace, executes them in a ledger, writes them to a store in memory and compresses them as the archive does.
`--bundle-size` scales the bytes of evidence, and nothing else.

It leaves out TLS, TCP and file system overhead, compactions of the index, snapshots, rationales, receipts, reads, retries and repair. Every validator
votes, whatever `--readers` says. For 12 validators at 200 decisions per second it gives 165 kB sent and 67 kB written per decision;
`declog bench --validators 12 --rate 200 --duration 15s` measured 174 kB and 68 kB.
At 500 per second it gives 46.0 kB sealed per decision, and the objects of three segments of such a run had 46.6 to 46.8 kB.
