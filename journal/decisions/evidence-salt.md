# A salt for all evidence

## Problem

The key of a rationale was a hash of the evidence and its attestations' signatures. After a redaction, a guess with attestations from another entry gave the key ([V4-21](../bugs/v4-21-guessed-evidence.md)).
Two attempts at a salt from the ingress had failed. One lost the item cache (576 KB per bundle instead of 383 KB), and in both every vote waited (328 ms instead of 307 ms).

The two costs have separate causes. The cache was lost because pushes had the salted form. Votes waited because they count for all attempts, while the log keeps the bundle of one.

## Where the salt is

Only the last option of each table was built. The others are argued.

| Option | Result |
|---|---|
| A plain field of the packed bundle | The code is systematic, so one validator keeps it |
| One share in each data shard | A new stored format, and 704 bytes per bundle with 64 validators |
| A transform whose mask is the XOR of the ciphertext's blocks | It saves the hash, but parity shards are linear too, and one might reveal the mask |
| **The existing transform in the shards, and the plain bundle beside its salt in pushes and pulls** | The stored format and the cache stay. Each reader encrypts and hashes the bundle for its own shard |

## Who binds it

| Option | Result |
|---|---|
| The ingress, and votes wait for final availability | It needs no field, but costs one or two of about ten rounds |
| The same, but votes wait only for a certified block | A faulty leader can drop that block, and order another attempt |
| Its digest in the proposal or the manifest | The proposal ID would depend on a private key. Gates and `verify --proposal` compute that ID without it |
| The salt is a second signature, which readers verify | Receipts stay as they are, but each reader verifies one more signature. Ed25519 signatures are not unique either |
| A second signature in the attempt | About 100 more bytes in each block, and the same verification |
| **`SignedProposal.salt_digest`, under the existing signature** | 34 bytes, and no further verification. Verifiers of 0.5 cannot check such an entry, and are told to upgrade |

We first assumed that a salt from the client's key is equal in all attempts. It is not: a client can rotate its key, or sign two salts on purpose, and so make the rationales on its own proposal unreadable.
The ledger therefore ignores an attempt whose `salt_digest` differs from that of the pending or dormant proposal. It already authenticates both attempts at that point, so an ingress cannot use the rule to block a proposal.

## A client without a salt

The plan was to refuse it. But validators of 0.5 discard the new field and refuse the signature, so no order of the upgrade would have worked, and the wait had to stay for the proposals that are pending at the upgrade.
So the ingress draws a salt for such a client, and the votes wait. That is as safe, and only that client pays. Its signature covers the absence, so an ingress cannot remove a digest.
The Go client omits its salt once `f+1` validators have refused it as version 5. One such answer must not suffice: a liar could then order the other signature, and block the retries until that expires.

## Cost

`BenchmarkDissemination/typical/batch=4`, with 64 validators on two cores of a heavily loaded machine, alternately:

| Per bundle | Before | After |
|---|---|---|
| Sent bytes | 383,834 | 387,142 |
| Stored bytes | 61,354 | 61,448 |
| CPU-ms | 6.9, 8.2, 12.9 | 8.2, 10.1, 10.2 |

Those CPU times differ more between runs than between versions. In a profile, the transform takes 0.59 of 8.05 CPU-ms, two thirds of it for SHA-256. That is 1.3% of the 45 CPU-ms of a decision.
A client makes one more signature. The latency of the main job was not measured; no vote of a salted proposal waits longer by design.

`GetRationale` restores the evidence twice, because a certificate has no salt.

## What remains

Stored entries cannot get a salt. [Governance](../../docs/operations/governance.md#redacting-evidence) says what that exposes.
A lying ingress knows the salt, as it knows the evidence. A client that chooses a guessable salt gives up the protection for its own proposal.
