# Health, search results and model responses that can be trusted

At f8f4870 several answers were wrong in the same way: missing information was presented as good news.

## Health

With every model server stopped, or every hot window full, `status` printed `healthy` and exited with 0. The model counted
validators with a recent ballot, and a validator without a judge still sends ballots.

| Option | Result |
|---|---|
| One alert and one check for each cause | Rejected: three lists (command, alerts, page) would diverge, and miss the next cause |
| A synthetic proposal from `status` | Rejected: it needs attested evidence and the proposer role, and writes to the log |
| `declog_ready` 0 on a full hot window | Rejected: a load balancer would stop reads that work |
| One state and cause for each domain, plus a count of results without a commit | Chosen |

The limits of that count (3 escalations for lack of votes, 50 results of any kind, 10 failed submissions over 30 s) are reasoned, not
measured. Refusals are usually correct, so they get the high limit. The cost is a false page when 50 harmful changes arrive in a quiet domain.
The old alert took the median of each state separately, so it missed a majority that was split between two states. It now tests `active`.

## Search by prefix

Bloom filters hold whole names. Keys for each `/` prefix would speed up some patterns, but validators must build identical segments,
so that would need a second filter format and would not help old segments. A prefix therefore scans the stripes that the other filters leave.

## CEL cost

`value.ports.all(p, p == value.ports[0])` took 17 s on 40 KB and 57 s on 64 KB, because each selection parsed the member again.
Caching the member fixes that form only. cel-go's cost tracker charges 1 for any call without a rule of its own, and does not look into
nested values, so `in`, `==`, `+`, `size` and conversions could read a whole operand in each iteration. Expressions with a loop now pay for those bytes.

With both changes, the two inputs take 11 and 18 ms, and twelve other costly forms 2 to 25 ms
(`go test ./justification -bench Costly -benchtime 5x`, one run on a loaded AMD EPYC). The two changes were not timed separately.
A call is charged after it runs, so one `matches` with a very large pattern is not interrupted; only a policy's author can write that.

The new costs, and exact integers above 2^53, can fail a citation that passed before, so entries of version 1 are checked under the old semantics.

## Model responses

A rejection is accepted in any unambiguous form. An endorsement with other text around it is not, because the text may quote it from the evidence.
An unusable answer abstains with `justification_failed`, not `uncertain`, so that `judge check` can tell a defect from doubt.

A truncated prompt is detected by a lower bound on its tokens: the number of words, and at most a fifth of its bytes. A server that drops only
a small part of the prompt, or reports no usage, is not detected. Asking the model to repeat markers would detect more, but changes the prompt,
and so the judge version. A first guess was that `judge check` would expose a context of 4,096 tokens; its cases were too small, so it now has one of 50 KB.
