# SC3: with slow evidence and a light load, a quarter of the calls timed out

Found by a model that tested the archive. A regression of a fix of P14.

**Symptom.** With a constant evidence delay of 2.5 s, ten clients with one call per second lost about 190 of 740 calls, against 7 to 38 in d22e779.

**Cause.** After three refusals, all calls of a client shared one attempt in 1.5 to 3 s. The newest call took it, so older ones starved.

**Fix.** The shared backoff is undone. 13 to 20 calls then failed in five runs.

**Also tried.** Giving quiet clients their larger window while the queue is short left 1 and 7 failures, but floods decided less, so it was dropped.

**Test.** `TestRefusalsOfOneCallDoNotDelayAnother`.

**Cost.** A flood from many clients causes twice the refusals. 16 validators on two CPUs of a busy machine, with 1,000 clients and 560 calls per second for 30 s,
committed 3,816, 3,865 and 4,631 proposals, against 4,137 and 4,508 with the shared backoff and the spaced handshakes of SC2.
