# CD12: a tag named `resource` hid a change freeze

**Found** by a model that tested the connectors and clients.

**Symptom.** Simulated judges endorsed a rule of a frozen group.

**Cause.** They took the tags for a record about another resource.

**Fix.** A key in `tags`, `tags_all` or `labels` names no subject.

**Test.** `TestTagNamedResourceHidesNoRestriction`.

**Cost.** None.
