# V5-91: one liar hid an escalation from a search by domain

A model that tested the API found it.

## How it showed

A proxy with one validator's key removed the route from its receipts. Some of 200 runs of `search --domain firewall` then exited with 0 and omitted an escalation.

## Cause

An entry without a domain belongs to a search if a policy in its receipt could match the change. A receipt without the route is still valid. The client removed duplicates first, and tested whichever copy remained.
For a resolution it tested one validator's copy of the escalation.

## Fix

A result stays if any of the `f+1` copies is in the domain, since only that answer is proven. If the first copy of a resolution's escalation has no domain and does not match, the client fetches `f+1` copies.

## Test

`TestLiarHidesNoResultOfASearchByDomain`, for an escalation and its resolution. `TestSearchByDomainFindsAChangeThatItsMatchExcludes` has the twin of another domain. The script is `api/one-validator-hides-search-result`.

## Cost

`f+1` further lookups for each resolution of an escalation that has no domain and is not listed.
