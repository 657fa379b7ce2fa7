# AD1: the handover omitted the rationales of a validator's last ballots

Found by a model that read the handover's code, and reproduced with real processes. A validator was killed just after a vote, removed and restarted. `member handover` succeeded, but that vote's rationale was lost.

**Cause.** A validator finds its texts through the digests in its stored blocks. The vote was ordered in a block that it never received, and a departed validator fetches none.

**Fix.** The successor searches the 1,024 blocks after the departed validator's highest, and sends it its ballots from those. It verifies its own signature on each, so a successor cannot attribute a redacted text to another attempt.
The archiver applies the same bound after a state transfer.

**Test.** `TestRationaleOfAVoteThatIsOrderedAfterItsAuthorsCrashIsHandedOver`.

**Cost.** The successor reads those blocks.
