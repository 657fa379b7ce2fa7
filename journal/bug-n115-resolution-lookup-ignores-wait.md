# N115: `resolution_of` ignored `wait_ms`

Found by a model that tested the clients. `GetDecision` answered `not_found` at once, because that selector did not receive the time.
It now waits until the store's index has the resolution.

**Test.** `TestLookupOfAResolutionWaits`. **Cost.** None.
