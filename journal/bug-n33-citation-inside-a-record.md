# N33: a citation inside a record met an obligation

**Found** by a model that tested the connectors.

**How it showed.** An attested denial repeated the request's content, which had the form of an approval. Agents that cited `/content/terraform` committed the deletion. A line citation also passed in an array with a duplicate key.

**Cause.** The predicate ran on any pointer or line of an attested item.

**Fix.** For an obligation with attestors, only a whole record counts. A duplicate key voids the item for every location. An entry does not show the version of its votes, so the verifier of a full certificate keeps the earlier check; more than `f` validators have applied the new one. Allowing records inside a wrapper such as `{"Records": [...]}` was dropped, because nothing tells a wrapper from a record.

**Test.** `TestOnlyAWholeAttestedRecordSupportsAnObligation`.

**Cost.** An operator's policy whose attested obligation expects a nested value must read it from the record instead, such as `value.status == 'ok'`.
