# LG3: liars that admit a few calls may make a client's short calls time out

Suspected by a model that tested the fix of SC1. **Not reproduced reliably**, so it has no test and no fix.

**Symptom.** Three of 36 validators recommended only each other, and each admitted one call per 2.5 s. Two of nine clients lost 20% and 6% of their calls, with a timeout of 4 s. With d22e779, one of three lost 9%.

**Likely cause.** Each admission ends an ingress's series of refusals, so the client never avoids it.

**Cost.** None, since nothing has changed.
