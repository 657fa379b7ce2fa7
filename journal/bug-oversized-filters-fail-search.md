# Oversized Bloom filters made a segment unsearchable

Found by a model that read the code. Claims with 10,000 indexes each add 20 KB of filters. A segment whose filters were enlarged beyond 64 MiB in a test failed every search; no run of real claims has reached that.

**Cause.** The builder does not bound the filters, but readers bound each unit.

**Fix.** A search scans all stripes of a segment whose filters exceed the limit of a unit or of a read.

**Test.** `TestSegmentWithOversizedFiltersIsSearchable`.

**Cost.** Such a segment is slow to search.
