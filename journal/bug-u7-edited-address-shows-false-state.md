# An edited address, or a search on a stopped cluster, shows a false state

- Found by a model that tested the page: `before=5000` on a shorter log gave "No entries yet", `#/calibration/9` "every proposal escalates", and `#/calibration/firewall` another domain. A search on a stopped cluster advised a shorter range.
- Cause: arguments were not validated, and every failure of a search had the same advice.
- Fix: `before` is limited to the log's size, a domain can be named, an unknown domain or view is an error, and a search names a missing quorum.
- Tests: `TestEditedAddressShowsItsPageOrTheCause` and `TestViewIsCurrentOrMarkedAsOutdated`, in Chromium. Cost: none.
