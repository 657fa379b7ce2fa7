# N4: a hanging object store stopped the local watermark

Found by a model that tested the archive.

**Symptom.** While the object stores hung, the local watermarks fell 22 s behind. A restored cluster then dropped 48 confirmed decisions and reused their indexes.

**Cause.** The local write shared the archive's pool of workers, which reads of the object store had filled.

**Fix.** The local copy is written in the ordering pool, and votes wait for it, so it cannot fall behind. The copy in the object store has a worker of its own.

**Test.** `TestWatermarksCoverEveryReceipt` with the archive's pool blocked.

**Cost.** One more goroutine. The wait is described in [P2](bug-p2-restore-younger-than-watermark.md).
