# Each start left 4 MiB outside the hot window's count

Found by a model that read the storage code.

**Symptom.** In a test, 20 starts that wrote one record each reserved 80 MiB. A validator that reopens its store every second could fill its disk.

**Cause.** Each start begins a log segment and preallocated a full step in it. The window counts only written bytes.

**Fix.** The step starts at 64 KiB and doubles with the segment.

**Test.** `TestRepeatedStartsPreallocateLittle`.

**Cost.** About six more `fallocate` calls per segment of 32 MiB.
