# V6-210: a parked task kept the decided proposals of 32 s in memory

Found by a model in the heap profiles of 64 machines; see [the heap of a backlog](../decisions/heap-of-a-backlog.md).

**Symptom.** With `uneven-judges` at 2,000/s, a validator had about 47,000 proposals in memory for 11,000 pending ones. Its live heap was 930 MB, and its resident size reached the budget of 2 GB.

**Cause.** The queue of parked tasks dropped removed ones only at its head. One slow proposal there kept all later tasks for up to 32 s, and each task its attempt, its vote and its rationale.

**Fix.** Parked tasks are in a linked list, which a task leaves when it is removed.

**Test.** `TestRemovedTasksAreFreedBehindAParkedOne`. A first test in the simulator passed without the fix, probably because the judge timeout there allows only the parking of 4 s.
