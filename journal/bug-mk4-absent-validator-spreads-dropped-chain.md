# MK4: a validator that catches up from a holder of a dropped chain exits

Open. Found by a model that tested restores. Six of 7 validators continued from copies with every entry, and the absent one kept the empty blocks that they dropped.
Later a validator with an empty disk reached that one first, and exited with `a quorum has certified a second history`. With two such validators the log stopped. No entry was lost.

- **Cause.** A recovering replica adopts one peer's certificate and finalizes its chain before a quorum has replied. `haltIfForked` then refuses the quorum's chain. A liar that kept such blocks can cause this too.
- **Remedy.** Empty the data directories of the absent validator and of those that exited. Keep their watermark directories.
- **Not tried.** Finalizing no fetched block until a quorum has replied. Read-only validators, and those restored into an epoch whose committee has left, catch up without such a quorum, so the change needs exceptions and a round of fault tests.
- **Test.** `TestRecoveringReplicaContinuesAfterOnePeerServesADroppedChain`, an expected failure.
- **Cost.** None.
