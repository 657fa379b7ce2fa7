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
