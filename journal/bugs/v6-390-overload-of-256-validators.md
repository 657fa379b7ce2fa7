# V6-390: 256 validators commit nothing in an overload

Found on 256 VMs of 4 cores, at e6321a13. Open. It has one run and no test.

**Symptom.** The cluster held 1,500 proposals/s with a p99 of 0.8 s. A new log was then offered 3,000/s from its start. It decided 1,398 proposals of the first second within their timeout of 4 s, and none of the next 21 s.
The leader changed 23 times, and the longest gap between commits was 17.7 s. The run ended there, so it does not show whether the cluster recovers once the load stops. No answer was wrong.

**What the counters show.**

- The machines were 67% idle, and their loops 20% busy. So the processors were not the limit.
- In the last 14 s, the term rose from 7 to 21, and about 36 blocks were finalized. The first ballots came back after 150 ms typically and 720 ms at the p99, where a whole round takes 30 ms at 1,500/s.
- Between 7,600 and 9,300 proposals were pending, and an attempt waited 3.4 s for its ballot. Other messages of consensus were the largest part of the traffic.
- Admission refused 117,000 calls, but the backlog had already been admitted.

**Suspected cause, not confirmed.** The open windows of about 190 ingresses admit more than one round can carry. Each new leader then proposes the whole backlog to 255 peers, which takes longer than its term's timeout.
At 1,500/s the leader already sent 198 MB/s, and its loop was 72% busy.

**Next step.** Reproduce it in the simulator with links of about 200 MB/s. If it holds, bound a block by the bytes that the leader can send within a part of the timeout, and halve that bound after each failed term.
With 64 validators, three times the highest rate caused one change of the leader and no such gap.
