# MH2: an absent leader certified a vote that its signers had dropped

Found by a model that tested the fix of [MG3](bug-mg3-mg5-uncertified-vote-blocks-recovery.md). Two empty disks and a partition forked a log of six validators.

- **Cause.** A witness proves only that it has not signed yet. The leader kept the earlier votes, and completed their certificate.
- **Fix.** That fix is undone. No validator recovers below its watermark.
- **Test.** `TestVoteThatTheLeaderCanStillCertifyIsNotDropped`.
- **Cost.** MG3 is open again.
