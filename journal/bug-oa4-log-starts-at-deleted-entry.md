# OA4: `log` failed at random after retention

Found by a model that tested the operator's tools. One validator had a larger hot window than the others.

**Cause.** `log` and `recount` started at index 0 if any validator served that entry.

**Fix.** They always ask the validators for `first_retained_index`.

**Test.** `TestLogStartsAtTheFirstRetainedIndexAlthoughEntryZeroIsServed`.

**Cost.** One status request per validator, and up to 1 s if one is silent.
