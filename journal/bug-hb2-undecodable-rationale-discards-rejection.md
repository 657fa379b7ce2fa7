# HB2: an undecodable rationale discarded a rejection

Found by a model that tested real agents. One lineage rejected with a rationale that ended inside a UTF-8 character, or had 1.1 MB. Its validators asked again until it endorsed, and the change committed.

**Cause.** Protobuf refuses such a string, and the client refused responses above 1 MiB. Every error that the agent had not sent counted as a failed connection, which is retried.

**Fix.** The client and the Go server replace invalid bytes in a rationale and cut it at 1 MiB, and a response may have 4 MiB, so the vote counts.
A response that is still too large, malformed or repeated is an error on the case: the validator abstains, and does not ask again.

**Tests.** `TestUnusableRationaleKeepsTheRejection` and `TestRefusedResponseIsNotRetried`.

**Cost.** A validator's own agent can make it hold 4 MiB instead of 1 MiB for each call.
