# Lineage outages

**Problem.** With lineage minimums, a provider outage stops every commit. The first design had ended the wait for a lineage by a timeout per proposal,
so a rate limit or a censoring leader removed its veto. An outage has to be a logged fact that neither can produce.

| Source of the reports | Result |
|---|---|
| Ballots that are missing from the blocks | Free, but a leader controls it. Rejected |
| Probes between all pairs | Computed: 40,320 messages a second for 64 idle validators, at one probe per 200 ms. Rejected |
| Missing ballots or a lost connection trigger probes, and only the probes count | No message while all are healthy. Chosen |
| Errors of the judge on live cases | A client chooses those cases. They only trigger the probe case |

Reports travel in every ballot, not in a message of their own. A leader could omit a separate withdrawal, but it cannot order a quorum's
storage acknowledgements without their reports. Timeouts count the observer's ticks, so its own stall incriminates nobody.
An outage is a governance entry without signatures, like a suspension for drift, so readers, the archive and search needed no new kind of entry.

Time from the fault to the first commit, in one simulated run each with 64 validators and 20 proposals/s: killed 0.40 s, models down 0.64 s, power cut 1.55 s.
A power cut closes no connection, so it pays the 800 ms timeout.

One run each on 64 processes, with the outage code of commit b6c892a on an earlier base with panels of 28, on a busy machine:
`declog bench --validators 64 --rate 200 --duration 20s --timeout 30s --progress 2s --scenario S`.

| S | p99 of the 2 s intervals during the fault | Valid committed | Harmful committed | Longest gap |
|---|---|---|---|---|
| `lineage-killed` | 0.83 to 1.04 s | 100% | 0 of 185 | 1.68 s |
| `models-down` | 0.70 to 1.11 s | 99.97% | 0 of 194 | 0.45 s |

Those intervals leave out the deletions, which committed after the fault. The return of a killed lineage cost more than its loss, with a median of up to 3.9 s
including the waiting deletions. The likely cause is that a restarted validator answers probes before it has caught up. Requiring that it has would let
a leader prolong an outage by withholding blocks.

**Wrong guesses.**

- "No more usable weight than the minimum" alone lets fewer liars than the minimum get their lineage waived, by falling silent. At equality, more than `f` members must be unusable.
- Waiving the first lineage in an outage uses up the hour for nothing if all model servers are down. No lineage is waived while two are out of reach.
- The waiver alone left a later proposal undecided for over 1 s, because the panel's choice and its widening still counted on the dead members. Both now leave out the unusable validators.
- Ballot field 30 was undecodable: the canonical reader takes one-byte tags only.

## Detection in detail

A validator reports a peer as *unusable* only from its own observation, of one of two kinds.

**The peer does not answer a probe.** A peer is probed if its connection is lost, or if the blocks have three of the observer's ballots since
the peer's last. A healthy cluster thus sends no probes. A connected peer has `leader_timeout_ms` to answer, and at least 800 ms; a disconnected one has 200 ms.
Probes use the ordering connection, so they never wait behind evidence. An answer needs the peer's loop, and a write that it synced within
3 s. It needs no block from the leader. A peer that is already reported stays so until it has caught up and can vote.

**The peer states that its judge has failed.** A validator gives its judge a small fixed case, in the domain `probe`, after a failed call and after 30 s without a verdict.
That call is outside the agent's queue and concurrency limit, and any verdict passes. The judge has failed after three failed probes in a row,
until its next verdict; meanwhile it is probed every second.

| Result of a probe | Counts as a failure |
|---|---|
| The agent is unreachable, answers `UNAVAILABLE` or reports another judge version | Yes |
| A rate limit (`RESOURCE_EXHAUSTED`), or a timeout | No |
| Any other error | Only if the judge has assessed the probe case since the validator started |

Every ballot carries its author's report. A validator discards its observations when it restarts or loses the quorum.
The ledger counts a report while its ballot was both signed and ordered within `responsive_window_ms`, and takes a validator as unusable if
an ordering quorum, 43 of 64, reports it.

A lineage is in an outage in a domain if its usable weight is below its minimum there. It also is if that weight equals a positive minimum and
the unusable members weigh more than its `f` heaviest. With 8 members and a minimum of 2, that takes 6. The ledger appends an
`outage` entry when the domains or the automatic waiver change, and an `outage_ended` entry at the end. Neither has operators' signatures.

If several lineages are in an outage, the automatic waiver goes to the one whose minimum is out of reach, or else to the earliest.
If two minimums are out of reach, neither is waived, because that would only use up the hour. All lineages share that hour.

## What liars and leaders can do

| Attempt | Result |
|---|---|
| Up to `t` validators report a healthy lineage | No quorum, so no outage |
| A leader omits a lineage's ballots, or sends it no blocks | The lineage is probed, and answers |
| A leader orders reports that it has withheld | Their timestamps are too old |
| A leader omits the ballots that withdraw reports | Those reports lapse. Sooner than that, a proposal needs the ballots of a quorum to become available, and they end the outage before its votes count |
| A client floods a lineage, or sends cases on which its judges fail | Only the probe case counts. Evidence that crashes a lineage's agents does cause an outage |
