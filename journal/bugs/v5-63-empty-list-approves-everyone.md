# V5-63: `clients = []` extended a standing approval to everyone

**Found by** a model that tested the manual.

**Symptom.** After the last name was removed from `clients`, the standing approval covered every client.

**Cause.** The code tested a list's length, so an empty list meant the same as an absent one. `hold_keys = []` turned off the search for holds in the same silent way.

**Fix.** One check refuses every list of every source that is present and empty, and names its key.

**Test.** `TestEmptyListIsRefused`, which fails without the fix.

**Cost.** An attestor with such a file does not start.
