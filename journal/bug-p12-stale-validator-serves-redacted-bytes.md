# P12: a validator that is cut off serves revoked clients and redacted bytes

A known issue of d22e779. A validator applies a revocation or a redaction only once it has executed it.

**Failed attempt.** With a read barrier before `GetEvidence` and full certificates, `TestHistorySurvivesTheLossOfDisksAndObjectStores` timed out: it audits the history on the last `t+1` validators, as the archive promises.

**Fix, in part.** Before it serves evidence, a full certificate or a rationale, a validator must have caught up, and within the last leader timeout have finalized a block or received the certificates of `t` peers.
Unless `N` is a multiple of 3, those `t+1` validators share one with every quorum. A lone validator could not collect shards before either, but it served its rationales.

**A lagging validator.** A model that reviewed the check suspected, and the simulator confirmed, that a validator whose inbound links queue for 20 s passed it: old blocks arrived at the usual rate.
If its ledger time is more than two leader timeouts from its clock, `t` peers must now also answer a ping that is at most one leader timeout older than the request. Wrong clocks thus cost only a round trip.

**What remains.**

- `t+1` validators must serve the history. They cannot tell destroyed peers from a quorum behind a partition, which exists if `N` is a multiple of 3 or one of them lies. A read-only validator serves its backup.
- A validator that is cut off still serves a revoked client the entries and receipts from before the revocation. Refusing them would end stale reads, which the API promises, for every client.
- Content is served for one leader timeout after the partition begins, and for two behind delayed links. Without that interval, each read would need a broadcast.

**Entries after the draft.** `redact --key` searches again after the action. A draft that is signed offline cannot grow, because operators sign its list. Clients get the item from no entry, but peers get the shards of an unlisted one.
The ledger cannot extend the list: it has only the digests of manifests, and a shard's holder does not know the bundle's items without the shards of `t` others.
`governance submit` therefore searches from the last listed entry after the execution, and reports further ones (`redaction.txtar`).

**Tests.** `TestOnlyAValidatorWithTPeersServesRedactableContent` and `TestValidatorThatFinalizesDelayedBlocksFailsTheIsolationCheck`. `TestValidatorThatIsCutOffServesNoRevokedClient` is expected to fail.

**Cost.** Each such read passes through the replica's loop once more, and on an idle chain some wait for a round trip. Fewer than `t+1` connected validators serve rationales only with `--read-only`.
