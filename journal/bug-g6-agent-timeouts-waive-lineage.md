# G6: timeouts of the example agent's API got its lineage waived

**Found** by a model that tested the clients and connectors.

**How it showed.** The model's API answered 504 or 408, or reported a rate limit in a body with status 200. Under automatic waivers, a harmful proposal committed.

**Cause.** The agent reported everything but status 429 as a failure.

**Fix.** It reports these as load.

**Test.** `TestErrorResponses`.

**Cost.** A provider that only times out is never waived automatically.
