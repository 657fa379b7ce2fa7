# CG8: `judge cases` failed when retention deleted a segment

**Found** by a model that tested the connectors' fixes.

**Symptom.** On a log at its retention limit, one call in 20 ended with "search is incomplete".

**Cause.** Since the fix of OC1, the search for labels begins at the first retained index, which was read before three other searches.

**Fix.** The export continues, and omits the deleted entries. Labels and resolutions follow their entry, so a retained entry has lost none.

**Test.** `TestExportOmitsEntriesThatRetentionDeletesDuringItsSearches`.

**Cost.** One more status request to each validator after such a deletion.
