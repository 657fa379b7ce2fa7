# MH3: reinstalled validators forgot votes that a leader still held

Found by a model that tested the watermarks. Three of nine validators, with `f` = 1, lost data and watermarks during a changing partition. Two entries were certified at one index.

**Cause.** A witness proves only that it has not voted yet. Two witnesses later added their votes to the forgotten ones, which a partitioned leader held.
Meanwhile the reinstalled validators signed timeouts without the QC that their votes extended, so the next term dropped a finalized block.

**Fix.** A replica that recovers without an intact watermark signs no timeout before `N - quorum + f + 1` others have signed theirs for that term. That ends with its next vote.
The rule also covers corrupt watermarks, those that operators delete, and the end of an epoch.

**Safety.** Let the forgotten vote extend the QC of block `B`. If that vote ever becomes part of a QC, one of those others is an honest signer of it.
That signer voted before it abandoned the term, so its timeout carries `B`'s QC or a later one; if it has lost its watermark too, that holds by induction on the order of the timeouts.
The replica merges that QC before it signs, which is what step 2 of [the safety argument](../docs/internals/protocol.md#safety) needs. Its next vote follows all skipped views, and so extends a QC at least as high as `B`'s.
The change only delays a signature.

**Rejected.** Waiting for all validators at recovery. That gives one liar a veto, and a leader that lies can hide the votes.

**Tests.** `TestReinstalledVotersDoNotDropABlockThatTheLeaderCertifiesLater` replays the partition, and `TestTimeoutAfterALostWatermarkFollowsABlockingSet` checks each kind of loss.
They replace an expected failure that forbade the recovery instead of the fork.

**Cost.** Availability: the witnesses must keep running for about three more blocks, or 3 s on an idle log, and the validator is unready for that time. Otherwise no term ends until they return.
