# N89, N113: the JavaScript client hung, or timed out

Found by a model that tested the clients.

- **N89.** One validator's status 101 left `submit` unsettled past its timeout. Node then emits only `close`, which now rejects the call.
- **N113.** Every submission failed after `max_proposal_lifetime_ms` was lowered, because the client signed with the lifetime of genesis. It now fetches the epochs when an error's `Declog-Epoch` is ahead, and reads the parameters for each attempt.

**Test.** `verifier-js/check-client.js`. **Cost.** None.
