# Redaction

## Problem

Evidence with a private key or a Terraform state was served to every reader for three years, and nothing could withdraw it.

## Options

None was measured; the choice is about what each can promise.

| Option | Verdict |
|---|---|
| Redact an entry | The same file is often in many bundles: a plan's shared evidence is in each of its changes |
| Redact item digests, in replicated state | The first version, and still the rule for clients. It covers earlier and later bundles. But any one validator could pull the shards |
| Refuse shards to peers | First rejected, because sealing and rebuilding seemed to need every shard. That was wrong: see below. Chosen |
| Erase the bytes | Backups and versioned buckets would keep them, and a legal hold may forbid it. Not built |
| A read barrier before each evidence read | It would stop a cut-off validator that has not seen the redaction, but would make evidence unreadable without an ordering quorum, where `t+1` validators suffice today. Not built |

A rationale can quote the evidence, and is stored by its digest alone. Trusting the index in the request would let a reader name an unrelated entry. So once a log has
a redaction, the validator builds the entry's full certificate, and serves only a digest that a vote in it has. Listing the digests in the action
would be cheaper to serve, but would miss the other bundles with the item.

The client verifies the redaction's entry and the manifest before it reports `ErrRedacted`. Otherwise a validator's word would make `audit` skip an entry.
A redaction needs the threshold, not one operator, because it is final and hides what justified a commit.

## Withholding from validators

The sealed record of a segment commits to the offsets of the evidence rows, but not to their bytes. So a builder can write zeros for a redacted bundle and still acknowledge the same record as
a validator that built it earlier. A rebuild fetches the runs on both sides of the bundle. No other bundle loses a shard. The price is the bundle's other items, because all are compressed together.

A validator that holds only a shard cannot tell which items are in it. So the action lists the entries, which the command finds by reading each manifest.
Storing item digests with each shard would have made that search needless, but adds 32 bytes per item to a shard of about 700, and misses all data of version 1.

| Path | How it is closed |
|---|---|
| A shard by its root | The action has the root. The ingress compares it with the entry, so a draft cannot hit another entry |
| A shard of another attempt | Packing depends on the ingress's item cache, so a hedged submission has a second root, which no entry names. Each shard now keeps 8 bytes of its manifest digest. A liar can forge those to hide another entry's shards, so a request that names an entry with that root wins |
| A pending bundle | A push can omit a cached item, and a pull returned it. Pulls are refused by item digest |
| A byte range of an object | Each validator finds the row's range, and refuses reads that overlap it |
| Replay, and departed validators | Neither has the ledger's latest state, so the store keeps the list in a file |
| An empty disk with its old object store | A member without a catalog serves no object |

Finding a row needs the segment's header and the entry's stripe, which only `t+1` peers together can supply, and those must not serve the row meanwhile. Refusing the whole segment deadlocks.
Serving any range that verifies as a unit under a root in the request lets a peer guess a row byte by byte. So the withheld range narrows in steps, from a subtree of the catalog
to a segment without its header, a stripe's evidence and the row. No step contains the unit that the next one needs. Other reads of that range fail, retryably, for those few round trips.

## Lagging validators, and entries decided during the search

On a loaded machine, `audit` once read an entry in full just after `declog redact` had returned. The likely cause is a validator that had not executed the action yet.
The submitting command now waits for every reachable validator, and names the others. It also searches the entries that were decided since its first search, and redacts those too.
