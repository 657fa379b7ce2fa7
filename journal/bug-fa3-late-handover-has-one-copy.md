# FA3: peers held no shards of rationales from a handover

Found by a model that tested the archive. A validator was paused for 25 s across its removal. Its successor copied its rationales, then lost its storage, and could not restore them.
The simulator showed the same loss for a successor that was erased at the moment at which `member handover` would succeed.

- **Cause.** Nothing connected the copy with the holders' cursors. They had passed the segment before a late copy, and `history_complete` did not wait for them after a prompt one.
- **Fix.** The successor polls each holder with the range of segments that it has copied, until that confirms its shards. Its `history_complete` waits for all but `t` holders, and 10 s longer for the others that answer, so liars have no veto. A departed validator that answers again is awaited again, for an hour in all. `member handover` names one that has not answered.
- **Rejected.** Refusing collectors until the handover ends lets a silent validator leave all of the successor's rationales without shards. That refusal is now gone.
- **Test.** `TestRationalesOfALateHandoverSurviveTheLossOfTheSuccessor` and `TestRationalesSurviveTheLossOfTheSuccessorAtTheEndOfTheHandover`.
- **Cost.** A handover takes as much longer as the holders need for one pass over those segments. They may then hold two shards of each of the departed validator's parts. A faulty successor can keep its cursor at each holder busy, at `1/N` of the repair rate.
