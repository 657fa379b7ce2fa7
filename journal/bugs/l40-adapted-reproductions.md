# L40: adapted reproductions, and a test that sent no request

A model that did not write them checked [the list of adaptations](../measurements/reproductions-0.4.md). It reran no script.

**Verdict: one replacement was weaker; restored.** The script for virtual-hosted S3 sent requests, and `TestAddressingSelectsTheHost` only built a URL. It now reads an object from a server, which reports the host and path that it received. That passes.

By their descriptions, the other adaptations follow an upgrade step or make a script reach its trigger. Two groups prove less than before:

- The scripts that awaited a wrong automatic waiver have little to detect, because that feature is gone.
- The replacement of `connectors/narrowing-refused-in-replaced-group` covers only `declog apply`. The promise behind it is an open bug, [V5-351](v5-351-narrowing-refused.md).

**Still unverified.** Nobody has examined every script that passes unchanged for whether it reaches its trigger.
