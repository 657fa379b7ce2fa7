# V5-9: `successor` restored a removed operator

Found by a model that tested the operator's procedures.

**Symptom.** An operator was removed after the backup, and the latest entry was the result of a claim. `successor` wrote the backup's operators, accepted the removed one's signature, and printed `complete` without a warning.

**Cause.** The command took the receipt's configuration for the latest one. The entry of a claim names none, and the verifier reports the start of its epoch instead. A decision names the configuration of its admission, which may also be outdated.

**Fix.** The command takes several receipts, and uses the largest checkpoint and the configuration with the highest sequence. It fails if no receipt names a configuration, or if the best one precedes an epoch that the receipts or the epoch store prove. `--allow-unproven-operators` overrides that, because a disaster may leave nothing better. It refuses receipts that contradict each other or the data in a root or in the operators of a configuration.
No receipt can prove that a later, lost entry changed nothing. So the command always prints the operators, and names the entries for which it has no proof.

**Test.** `successor_state.txtar`, and the outdated receipt in `successor.txtar`.

**Cost.** The procedure needs up to three receipts instead of one.
