# V5-105: a proposal file dropped `Caller`

A model that tested the API found it: a request with a caller had another proposal ID after `WriteProposalFile` and `ReadProposalFile`.

**Cause.** The file format had no member for that field.

**Fix.** It has the optional member `caller`. Earlier releases refuse such a file for its unknown field.

**Test.** `TestProposalFileKeepsEachFieldOfARequest` sets the fields by reflection, so it also fails for a later one. The script is `api/proposal-file-drops-caller`.
