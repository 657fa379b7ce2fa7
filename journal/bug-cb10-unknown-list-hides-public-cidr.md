# CB10: one unknown CIDR hides a public one (open)

Found by a model that tested the connectors, and reproduced with OpenTofu.

**How it shows.** A rule for port 22 with `cidr_blocks = ["0.0.0.0/0", UNKNOWN]` escalates instead of being refused. Operators see only `(unknown)`.

**Cause.** The plan marks the whole list as unknown. A fix would have to read the saved plan's sources. None was tried, and there is no test.
