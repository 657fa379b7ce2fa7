# A successor adopts its predecessor's objects

## Problem

A new validator rebuilt every object from 22 others, and the next membership change waited for it. A model that reviewed the archive computed 519 days for three years of peak load.
The documented remedy was a copy by hand, after which a validator checked only trailers and checksums. A predecessor can compute both for any bytes, so the status could count shards that did not exist.

## Options

| Option | Traffic between validators per object | Result |
|---|---|---|
| Rebuild in parallel | 22 times its size | 52 days at 640 MiB/s. It remains the fallback |
| Store a Merkle proof with each evidence shard | None | 192 bytes per shard of about 700, a new format, and nothing for existing archives |
| Fetch the other leaves of each bundle's tree | 3 times its size | Needs all 63 other validators, and one liar stops it |
| Sample rows and rebuild those | Small | Misses the one bundle that a liar wants to lose |
| Linear fingerprints | The header, and 27 answers of 16 bytes | Chosen |

## Design

A segment is *inherited* if its epoch precedes the one since which the validator has had its index and its key. That follows from the epoch proofs, so no marker in the bucket is trusted.
An inherited segment of which the validator has no record is listed, and is then *unverified*. That completes the handover. The reports to peers include it as missing, so it counts neither in `least_redundancy` nor for eviction.
The check before the next membership change counts such a validator as departing, and allows `t-f` of those.

The verifier reads an object once, and checks the trailer, the checksum and the Merkle proof of each unit against the sealed header. All other rows, less the redacted ones, form its *selected bytes* `x`.
It computes `F(x)` under a new secret seed. Only then does it send the seed and the byte ranges to other members. It looks for a codeword that agrees with so many answers that `k = t+1` distinct shards remain without any `f` of the senders.
It accepts if `F(x)` is that codeword's element at its own index. Otherwise it rebuilds the object, or retries while too few have answered.

## Soundness

Assume that at most `f` current members lie. Any number of predecessors may. Let `r_j` be the true selected bytes of shard `j`, and `i` the verifier's shard.

1. The rows have the same offsets in all objects, and the code acts on each byte position alone. So the `r_j` are a codeword.
2. `F` is linear over GF(2^8), and the same for all senders. So the `F(r_j)` are a codeword too.
3. An honest member answers only for an object that it has built from verified shards, rebuilt or proven, that has a valid checksum, and that has no zeros for a lost bundle. It refuses ranges that overlap a redaction that it knows, and it has zeros for no other. By induction over the proofs, its answer is `F(r_j)`.
   A sender's shard index follows from its position in the committee, not from its message.
4. The accepted codeword agrees with honest answers at `k` distinct shards. The code is MDS, so it is the codeword of step 2, whatever the liars chose after seeing the seed. Hence `F(x) = F(r_i)`.
5. `x - r_i` was fixed before anyone else knew the seed. Each round of `F` cuts its input into 128 chunks, and multiplies them by a new uniform matrix of 16 by 128. A nonzero input has a nonzero column, whose image is uniform, and so zero with a probability of 2^-128.
   An object of 16 MiB takes 7 rounds. So a wrong object passes with a probability below 2^-125, plus the advantage against ChaCha8.

The seeds derive from a signature of the start's nonce that is never sent. My first plan was the nonce itself, but recovery queries reveal it.

A fingerprint of 16 bytes reveals them, so step 3's refusal also keeps redacted bundles secret. Other rows are readable by every peer anyway.

Each condition has a mutant: the comparison, the proofs of units, the margin of `f`, answers from unverified objects, redacted ranges, and the reports.

### What it does not cover

- Whoever can write to a bucket after a proof can undo it. The procedure therefore revokes the predecessor's write access first, and finishes a copy before the change.
  The scrub at first proved one in `N` inherited objects per pass again, so one altered object stayed counted for 64 passes on average. The data directory now keeps the SHA-256 of each built or proven object (260 MB after three years), and every pass compares all of them without a peer.
  That costs one hash per upload and per read of the scrub. Between two reads no protocol can tell an altered object from an intact one.
- A rollback is such a write. One that loses an object makes all adopted objects unverified. With the digests, their verification needs only a read.
- Objects that were copied by hand and counted under release 0.3 become unverified at the upgrade. A cluster that has replaced most validators then lacks verified holders, and rebuilds that history at the rate of the scrub. I first kept them counted for that reason, which overstated the redundancy.
- A predecessor can plant objects under its successor's name. Markers of lost evidence are therefore signed. Signing the watermark alone failed on paper: the upgrade must accept unsigned ones, and no epoch proof names the release.
  So a validator that joined after genesis treats a height that it has not reached like an unread watermark, which `t+1` recovered validators already override, and then replaces it. It is no witness until then.
  That first applied to each of its watermarks, so one key rotation weakened a validator for good: after a rollback of all machines, `t+1` lost object stores instead of a quorum began a second history (reproduced with 4 simulated validators).
  Watermarks are now signed too, and only one without the validator's signature yields. That costs one signature per 5 s, and 20 lines.
  That still let a true watermark of release 0.3 yield (V4-32). It was wrong that no proof names the release: its block header has the version. An unsigned watermark now binds a validator that joined before version 4, as it did in release 0.3.
- With more than `f` lying members a wrong object can count. Reads still verify against the sealed roots.
- Until they are rebuilt, forged objects slow reads like those of liars.

## Results

In virtual time, with 200 ms per request, 8,150,000 segments were adopted in 3 min 39 s with 8,151 listings and 104 reads of the own store, and no shard bytes from peers. The store generated its listings.
An archive of release 0.3 has three objects per segment, so S3 needs three pages per listing: about 11 minutes, computed.

On 16 real processes, with an S3 server at 20 ms and 10 proposals/s on two shared cores, both validators of a lineage were replaced from copies in 14 s, including calibration. Three of one copy's 27 objects were forged with valid checksums.
All were verified within another 7 s, and exactly those three were reported and rebuilt. Then both predecessors' stores and five others were destroyed, and `audit` verified all 569 entries.

One core computes fingerprints at 2.3 GB/s. Verification runs at the rate of the scrub, so in 30 days or less by design. Each proof makes `t+1+f` peers read their object: for one successor among 64, each peer reads 0.43 times as much as for its own scrub.

## What failed

I first marked a forged object as damaged. The rebuild begins with a read of the checksum, which was valid, so the object went back to unverified without end. The verification now rebuilds it itself.

## Review

A model that had not designed the fingerprints checked the five steps against the code, and found them sound, with one exception below. It found six defects in the states around the proof, and reproduced each in virtual time. The first and the last also occurred on seven real processes.

| Defect | Correction |
|---|---|
| After a rollback of the bucket only trailers were read. Three forged objects returned, and counted in `least_redundancy` | A loss voids all proofs, also across a restart |
| A damaged object that was copied from the predecessor again counted after a check of its checksum | It becomes unverified |
| A new machine with a new key under the old name trusted what the old key's holder had written | Inheritance follows the key |
| Peers give no fingerprint of a segment with lost evidence, but report it as held, so its verification waited forever. Its rebuild needed a denial from the departed validator | Peers name the cause, so the successor rebuilds the object. It takes the loss from `f+1` members that have confirmed it |
| A listed key with a wrong root counted as a loss of the bucket | It marks only that segment. Otherwise each such key would now restart the verification |
| A forged unit was read repeatedly, and logged as a failure of the object store | It is reported once, as forged |

The first correction costs another verification of the inherited history, up to 30 days, for one lost object. If so many validators lose one at once that fewer than `t+1+f` have verified objects, they rebuild that history instead.
Voiding only the proofs of replaced objects is cheaper but unsound: the predecessor may have stored other bytes before those that were proven.

Step 3 has one exception, which was read from the code and not run. A redaction that omits an entry with the same manifest as a listed one leaves zeros for that entry in later objects. Honest fingerprints then differ, which causes needless rebuilds until the redaction is extended. Only the redacted row can be wrong.

## Anchors in an adopted store

`recover` believed a redaction that any anchor in more than `f` stores recorded. `f` bounds the liars of one epoch, but adoption keeps the objects of all epochs.
In a simulation with 7 validators and `f` = 1, two predecessors from different epochs made `recover` withhold an entry's evidence as redacted, without a failure.

Recovery now ignores a store's anchors from epochs before that of its latest sealed anchor, by the epoch of their verified certificates. A validator rewrites its anchor when it first has a certificate of a new epoch.
A predecessor loses its write access before the change, so it cannot have stored such a certificate. Until the successor's first write, the store still counts as the predecessor's.
The cost is one certificate verification per anchor in `recover`, and at most one more write per epoch.

Deleting the other anchors at adoption was rejected on paper: in a shared bucket, a lagging validator would delete true redactions. Selecting anchors by name fails because a predecessor can choose any name.

## Objects without a digest

After the loss of its data directory or an upgrade, a validator recorded the digest of whatever its store held under its own name. A forged object then counted for good.
The scrub now proves every object that has no digest, and records a digest that nothing matches for one that fails, so that it is rebuilt even after a restart.

| Option | Verdict |
|---|---|
| Count such objects as unverified | An upgrade or a restore would leave no verified holder, so all validators would rebuild all history |
| Sign each object | A new format, and nothing for existing archives |
| **Prove them in the next pass of the scrub** | Until that read they count, like any object that is altered between two passes |

Each proof makes `t+1+f` peers read, and after an upgrade all validators need proofs, so that pass is slower by the same factor. An archive whose pass already takes 30 days gets that many more reads once.
The peers' objects may be unproven too, so the proof counts each forged store as one of the `f` liars.

The first test failed for another reason: after such a loss all segments were unchecked for a moment, so the scrub found nothing to read and waited a day.
Objects from before a key change under release 0.3 are now unverified after the upgrade, like those of a predecessor.
