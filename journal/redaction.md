# Redaction

## Problem

Evidence with a private key or a Terraform state was served to every reader for three years, and nothing could withdraw it.

## Options

None was measured; the choice is about what each can promise.

| Option | Verdict |
|---|---|
| Redact an entry | The same file is often in many bundles: a plan's shared evidence is in each of its changes |
| Redact item digests, in replicated state | Chosen. It covers earlier and later bundles, and the other items stay readable. A snapshot grows by about 40 bytes per item |
| Erase the bytes, or refuse shards to peers | A bundle is compressed and coded as a whole, and a segment's objects are rebuilt byte for byte from ranges. A validator without its shard could not seal the segment, and a lost object could not be rebuilt. It needs items that are encrypted with erasable keys, which is a new evidence format. Not built |
| A read barrier before each evidence read | It would stop a cut-off validator that has not seen the redaction, but would make evidence unreadable without an ordering quorum, where `t+1` validators suffice today. Not built |

A rationale can quote the evidence, and is stored by its digest alone. Trusting the index in the request would let a reader name an unrelated entry. So once a log has
a redaction, the validator builds the entry's full certificate, and serves only a digest that a vote in it has. Listing the digests in the action
would be cheaper to serve, but would miss the other bundles with the item.

The client verifies the redaction's entry and the manifest before it reports `ErrRedacted`. Otherwise a validator's word would make `audit` skip an entry.
A redaction needs the threshold, not one operator, because it is final and hides what justified a commit.
