# CA8: the JavaScript client retried with an unregistered key until its timeout

**Found** by a model that tested the clients.

**Symptom.** `deadline_exceeded` after 5 minutes.

**Cause.** Validators refuse the key with a TLS alert, and only API errors were final.

**Fix.** The alert counts as `permission_denied`, which ends the call once more than `f` validators have sent it.

**Test.** `check-client.js`.

**Cost.** None.
