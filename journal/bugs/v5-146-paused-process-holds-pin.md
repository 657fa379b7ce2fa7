# V5-146: one paused process stopped every client that shared its pin

Found by a model that tested the connectors and clients.

**Symptom.** A loaded gateway was paused while it wrote `pin.json`. Another gateway and `declog submit` then timed out on a healthy cluster.

**Cause.** The wait for the file lock had no timeout, and held the mutex that each read of the pin needs.

**Fix.** After 2 s the pin continues in memory, with a warning that names the lock, as after a failed write. Taking the lock over was rejected: the paused process would later replace the file with a checkpoint that nobody has compared with the newer one.
The first attempt still failed the script: a pin in memory kept taking the lock, so each new checkpoint waited for the timeout again.

**Test.** `TestPinDoesNotWaitForeverForTheLockOfAPausedProcess`.

**Cost.** One delay of 2 s for each process, which then no longer shares its later checkpoints.
