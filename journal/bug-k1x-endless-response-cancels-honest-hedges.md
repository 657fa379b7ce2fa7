# K1x: an endless response canceled every honest hedge

Found by a model that tested the fix of N86. With one liar that sent an endless body, 3 of 9 reads of 4 MiB at 10 Mbit/s timed out.
Unverified bytes counted as progress without a bound, and the RPC library drains an oversized body.

**Fix.** Every response fails at the size limit. It stops counting as progress at its expected size.

**Failed attempt.** The entry's `packed_size` is no bound, because it is compressed. A slow download fetches the manifest instead.

**Tests.** `TestEndlessResponseDoesNotCancelHonestHedges`, `TestEndlessResponseFailsAtTheSizeLimit`.

**Cost.** One more call for a slow download. On a slow link, each liar still costs the transfer time of the expected size. For a page of the log or of a search, that is 6 MiB.
