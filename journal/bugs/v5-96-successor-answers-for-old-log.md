# V5-96: a successor's answers counted for the old log

Found by a model that tested the operator's procedures.

**Symptom.** A client of the old log reached the successor, which has the same keys and addresses. `search` found nothing, `get --idempotency-key` said `not found` for a committed key, and `log` reported a second history in about half of the runs.

**Cause.** Only signed answers were bound to the log. A server was identified by its key alone.

**Fix.** Both clients send `Declog-Log-Id` with each request. A validator of another log answers `unavailable` before anything else, so it is unreachable for that client and is never one of the `f+1` witnesses of an absence. A request without the header is served, because `curl` and other plain clients send none.
The review also proposed a check of the header in responses. It was left out: an honest server has already refused, and a lying one can send any header.

**Test.** `TestValidatorOfAnotherLogGivesNoAnswer`.

**Cost.** One header per request. A successor that still runs release 0.4 does not check it.

**Remaining.** A successor that does not know the client's key refuses the TLS handshake, which counts as its claim of `permission denied`. That is an error, and no wrong answer about an entry.
