# FA3: peers collect no shards of rationales from a late handover

Found by a model that tested the archive. A validator was paused for 25 s across its removal. Its successor copied its rationales, then lost its storage, and could not restore them. Open.

- **Cause.** The successor refuses collectors only while the handover `isAwaited`. After the timeout of 15 s their cursors pass the segment, and a later `putRestoredPart` does not make them repeat it.
- **Possible fix, not attempted.** A rate-limited message with which a custodian asks holders to repeat a segment. Refusing collectors until the handover ends would let one silent departed validator leave all of the successor's rationales without shards.
- **Test.** `TestRationalesOfALateHandoverSurviveTheLossOfTheSuccessor` is expected to fail.
