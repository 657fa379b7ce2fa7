# CF4: `search --domain` omitted entries until the validators were upgraded

**Found** as a lead by a model that tested the connectors and clients, and reproduced on a cluster.

**Symptom.** Against d22e779, it silently omitted the changes that the domain's `match` excludes.

**Cause.** Those validators ignore `includes_unmatched`.

**Fix.** The response repeats the field. Without it, the client asks for all domains and selects the entries itself.

**Test.** `TestSearchSelectsTheDomainItselfIfAValidatorIgnoresIncludesUnmatched`.

**Cost.** A new field in `SearchResponse`. Until the upgrade, such a search downloads the receipts of all domains.
