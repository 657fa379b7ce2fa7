# N58: a damaged cursor restarted the executor at index 0

Found by a model that tested the clients. After one flipped bit in the name `next_index`, the field was ignored and the index was 0.
The cursor now has a checksum, and an unknown field or a missing index is an error.

**Test.** `TestNoFlippedBitChangesTheCursor`. **Cost.** A new field. A cursor without it is accepted and rewritten, so delete `checksum` to edit one by hand.
