# V5-315: A read-only tool ignored the gateway's own scope and revocation

**Found by** a model that tested the connectors.

**Symptom.** A read outside the scope of the gateway's client was forwarded with its upstream credentials, also after that client's revocation.

**Cause.** Only the log checked that scope, and a read never reaches it.

**Fix.** Each instance reads its registration every 3 s, and denies each request outside that scope. After a revocation, every request is `unavailable`.

**Tests.** `TestReadObeysTheScopeAndTheRevocationOfTheGatewaysClient`.

**Cost.** One read of the configuration every 3 s. A scope must now cover the resources of read-only tools, by default `tool/SERVER/TOOL`.

**Limit.** An instance that is cut off from the log keeps its last registration, so that reads stay available in a partition.
