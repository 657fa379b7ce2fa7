# A usage error ignores --json

- Found by a model that tested the clients: `submit FILE --timeout 30 --json` printed its error as text. So did an unknown flag or command.
- Cause: flag parsing stops at the first invalid argument.
- Fix: after a usage error, `hasJSONFlag` reads the arguments.
- Test: `TestUsageErrorIsJSONAtAnyPositionOfTheFlag`. Cost: none.
