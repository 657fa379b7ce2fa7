# AD3: a rollback of an object store under load evaded the probe

Suspected by a model that tested the operator's tools, and reproduced in a unit test. The lost objects counted as held until the next scrub.

**Cause.** The probe read only the first and the last object, and an upload after the rollback supplied a new last one.

**Fix.** It reads the objects from the previous probe's last one on. Of more than 16 it reads an even sample, which finds each rollback that lost a sixteenth of them.

**Test.** `TestProbeFindsARollbackThatALaterUploadFollows`.

**Cost.** At most one small read per segment.
