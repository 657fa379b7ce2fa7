# N87: slow object stores made `search` time out

Found by a model that tested the archive. At 1.2 s per request to the object stores, `search --count 1` returned nothing in 80 s.

**Cause.** A validator built up to 64 receipts in sequence after the deadline of the scan, and the client abandoned the request first.

**Fix.** A page ends 500 ms after it starts to build receipts, with at least one match.

**Test.** `TestSearchPageEndsAtItsDeadlineWithoutOmittingAMatch`.

**Cost.** A slow search takes more pages.
