# Rationales as bundles

[rationales.md](../../docs/internals/rationales.md) describes the result. [evidence-path.md](evidence-path.md) has the later changes to its digests, keys and acknowledgements.

## The problem

A rationale had one copy until a few seconds after its segment's seal, which on a quiet log is minutes or hours after the vote. A second replication system of 2,962 lines
then took over, with its own collection, restoration, scrub, handover and redaction. Five known issues were left in it, each with an expected failure:

- the loss of an author's storage lost its unsealed texts, and a redaction lost innocent ones (P1);
- a liar could store 80 MiB per segment, however idle the log (P1);
- two false warnings of the handover (AE6, AG2);
- an outage of an object store made votes omit their rationales (OA10).

Most of that code had one cause. Any `t+1` shards of a batch reveal all of its texts, so a redaction had to withhold the batch, and somebody had to encode it again.
That needed a custodian, and so successors, handovers and revisions.

## Options

Only the chosen ones were built. The others' figures are computed.

| Redaction | Verdict |
|---|---|
| Submit the batch's other texts again | Needs a party that may still read the withheld batch. That is the custodian again |
| One bundle per text | 64,000 bundles/s, each with a proof of 192 bytes for a shard of 19 |
| Give each text its own columns of the code, and withhold those | The shard root no longer verifies, so repair needs a second path |
| **Encrypt each text with a hash of its proposal's evidence** | A redaction already withholds that evidence from clients and peers, so it needs no code for rationales at all |

The key hashes the items' contents. A hash of the manifest would cost nothing, but a redaction publishes the digests of its items, which makes the manifest guessable.
Encryption has two costs. Texts cannot be compressed together, and a text is lost with its evidence.

| Accounting | Verdict |
|---|---|
| One log entry per bundle | The least code, since the archive is keyed by entry. But up to 64 entries/s shift users' indexes |
| A certificate of 43 signatures per bundle | 2,752 more signature checks per second at each validator, and replays still need state |
| Texts inside ballots | 25.6 MB/s that the leader sends to 63 peers |
| **Holders acknowledge in their ballots, and the ledger counts** | No signature and no entry. The author orders nothing, so a departed one needs no successor |

The acknowledgements share `Ballot.segment` with those of segments, as action parts share `signed_action`. A new field would have made a ballot
well-formed that version 3 ignored as malformed, so a liar could have prepared a block whose replay differs.

The first design of the author followed its own finalized ballots with a cursor of heights. A departed validator lacks the last blocks of its epoch,
which is what the old handover's late ballots were for. A queue in the write-ahead log needs no block.

| Earlier texts | Verdict |
|---|---|
| Keep only a reader | Nothing would repair or hand over the old objects, so the texts would decay with each replaced validator |
| **Convert once** | 646 lines, which can go when upgrades from 0.3 end. Each validator reads all earlier entries and blocks once, and the evidence of the entries on which it has a text |

## What a liar can do

- **Shards that are no codeword** could never be repaired, so sealing would stop. Hence the `f+1` checks, which cause two thirds of the traffic.
- **A bundle with the root of some evidence** would be withheld by its redaction, and stop sealing too. Checkers require a first byte that no evidence has.
- **Acknowledgements that are ordered after an eviction** would count shards that are gone. They expire after the evidence timeout, and counted shards are copied forward.
- **Invented texts** are indistinguishable from a verbose judge's. Each holder accepts 2 KiB per entry plus 16 KiB/s from an author.
  At the reference load that is 4.1 MB/s, or 15 times an honest author, so five liars can about double the space of rationales. On an idle log it is 16 KiB/s.
  The budget is local, because a bundle needs a quorum of holders. A restart refills its burst of 16 MiB and the allowance for conversion.

## Cost

The reference load is 2,000 decisions/s, with 32 votes of 400 bytes each, on 64 validators: 1,000 texts and one bundle per author and second.
`BenchmarkOneSecondOfPeakLoad` measured the single steps on an AMD EPYC, in one run, with passages of the manual as texts and an assumed 20 KiB of evidence.
The totals are computed from those. **The whole load was not run.**

| Per validator and second | |
|---|---|
| One bundle | 277 KB, from 400 KB |
| Keys, and compression with encryption | 12.0 ms and 8.5 ms |
| Encoding, 7 checks and 57 shard proofs | 0.9 ms, 4.8 ms and 0.5 ms |
| Sum, without TLS, disk and the ledger | 27 ms, or 2.7% of a core |
| Sent, and received | 2.4 MB: 6 whole bundles and 57 shards |
| Archive | 0.81 MB. The old layout also kept a whole copy |
| Write-ahead log | 1.6 MB: the shards, and the own texts both plain and queued |
| Acknowledgements in all ballots | 4,096, about 0.35 MB before compression, beside 2 MB of digests |

A vote with a text waits about 20 µs longer, of which 8.5 µs are on the loop, and for no further sync. The ledger holds about 85 bytes per unsealed bundle, at most 2.8 MB.

In simulated time, with 64 validators at 20 proposals/s, an author knew its text to be durable after a median of 0.6 s and at most 1.2 s, in steps of 0.2 s.
With 8 validators stopped the figures were the same. A handover waits 5 s for a silent departed validator, where it waited 15 s.

## Lines

Without tests and generated code, 3,552 lines went and 2,595 came: 957 fewer. The estimate was 2,300 fewer. It overlooked that the archive and the repair of shards
are keyed by entry, so bundles without entries need their own rows, lookup and ledger state (about 630 lines), and it did not count the conversion.
The larger gain is in states: the archive's saved progress lost nine fields and gained one, and a request for archived data lost eight and gained one.

## Changes after an independent review

Another model reviewed the design and tried it on seven processes.

**Removal before the conversion.** A departed validator converts nothing, so its removal lost the texts that only it had. The manual told operators to check
`unconverted_entries`, which `status --json` did not print. The removal is now refused. Only the last option was built.

| Option | Verdict |
|---|---|
| A departed validator converts | It has no ledger, and peers give it no evidence, from which the keys derive |
| `history_complete` awaits the conversion | A removed validator need not be complete, and all other changes would wait too |
| Ask the removed validator | One that has been stopped since the upgrade does not answer, and has the most to lose |
| **Peers keep each validator's report** | One flag in `Holdings`, saved with the archive's progress. A validator that fails after its conversion can be removed without `--force` |

A removal can wait up to 5 s longer for the report. Like the other checks of a membership change, this one runs in the submitting client.

**A borrowed digest.** A voter keeps its plain texts by digest, and served one if any vote on the requested entry had that digest. Digests are public, so a liar could sign
that of a redacted text on another entry, and every honest author then served it to readers. Release 0.3 has the same check. Now only the voter, or for old objects its successor, serves plain text.

**The cipher.** The key stream depended on the text, but encrypted its zstd frame. Two versions of zstd could have reused it, for equal texts on equal evidence.
A nonce that hashes the frame prevents that, for 8 bytes per text: 2.9% more than the 277 KB above. The key now also hashes the manifest, whose attestations have
signatures that nobody can guess. Evidence without any attestation can still be guessed, but whoever does so already has everything that the judge saw.

**A limit that was deleted with its test.** Validators still serve the pages of release 0.3, but a peer was no longer limited to two concurrent reads of them. Both are restored.

**Recovery.** `declog recover` writes the rationales, with the search that the API uses.

## Guessed evidence

Someone with a validator's key gets the ciphertexts after a redaction, so a guess of unattested evidence gave its rationales. The key needs a secret that is withheld with the entry,
and only the entry's shards are. All options but the last are argued on paper.

| Option | Verdict |
|---|---|
| No rationale on such evidence | A log without attestors would have none at all |
| The client salts the manifest | It changes the proposal ID across the upgrade, and protects no plain HTTP caller |
| The ingress salts every bundle | Each attempt has its own salt, and only one is kept. Either all votes wait a round for that choice, or texts must be encrypted again, which can lose them |
| A salt field in the packed bundle | The code is systematic, so one validator would keep it in its shard |
| **An all-or-nothing transform, only without an attestation** | 32 bytes, one more copy, a root check at each reader, and by reasoning one round for an instant judge. Attested evidence pays nothing |

Two cases remain, in which the attacker already knows everything that the judge saw: entries from before the upgrade, and evidence whose every attestation is also in a readable entry.

They depend on who the attacker is.

| Attacker | Argument |
|---|---|
| A client | It gets no ciphertext |
| The holder of `t+1` disks from before the redaction | It restores the evidence, with any salt. `declog recover` must do that from the same bytes, so this is a limit |
| A validator that was a member before the redaction | It had to be able to serve the text, and nobody can see whether it kept a copy. That is a limit, with or without a guess |
| A validator that joined later, or a key or `t+1` disks that were stolen later | It needs all of the evidence, and learns nothing more about that. But it learns what the judges wrote, which a salt would prevent, so this is no limit |

The last row stayed open until [every bundle got a salt](evidence-salt.md). Our reasoning at the time: salting every bundle with an unattested item would close it for new entries, at the cost of up to two rounds per decision and of the item cache.
A salt from the client's key would be equal in all attempts and cost no round, but needs a new field in every submission, and the same transform.

## Redactions and removals before the conversion

The validator that receives the action now refuses it. Serving the withheld pages to their custodian would avoid the refusal, but would give a lying successor redacted texts.
A dead or lying validator never reports a conversion and must stay removable, so operators can give the texts up explicitly.

A lying validator could still order the signed action, or add the unsigned waiver. So the rule moved into the ledger: each validator reports its conversion in a ballot after a sync, and the waiver is a field of the signed action.
The archive's own exchange and storage of those reports went. A validator that must repeat its conversion withdraws its report. Blocks before version 4 drop the new field, as their releases did, so no replay changes.
A log that began with version 4 sends no report.

A check of every answer of `GetRationale` found three that omitted `awaits_dispersal` wrongly: an unconverted text that was requested without an index, an old text beside an unreadable bundle,
and a validator's own durable text that equals another voter's undispersed one on a different entry. A request with an index now always reads the certificate.

## Open

- Compression with a shared dictionary could win back some of what encryption costs. It was not tried.
- A liar can give its bundles wide ranges of heights. A search for a text that does not exist then reads the header of every later segment.
