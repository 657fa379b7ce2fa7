# HB3: a crash lost the rationale of a committed vote

Found by a model that tested real agents. A follower was killed 2 to 20 ms after its agent's answer. With all disks intact, up to 9 of 25 signed rationales were gone.

- **Cause.** A ballot follows the round's sync, but took verdicts that had arrived since that sync began. Their rationales were only in memory.
- **Fix.** That of [the same bug's other report](bug-ad2-vote-precedes-sync-of-rationale.md): the vote waits for a sync that covers its rationale.
- **Test.** `TestEverySignedRationaleIsDurable` checks each ballot under load against its author's durable state.
- **Cost.** Such a vote can leave one round later.
