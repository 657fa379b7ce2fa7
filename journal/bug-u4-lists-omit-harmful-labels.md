# Lists omit a harmful label that is on another page

- Found by a model that tested the page: an old commit that was labelled harmful appeared as a plain commit.
- Cause: `newPage` knew only the labels among its own rows.
- Fix: older pages, search results and escalations search for later labels, once for each range, and the follower adds new ones. If that search fails, the page says so.
- Test: `TestViewsShowLaterWithdrawalsAndLabels`, in Chromium.
- Cost: one search for each page, of at most 5 s.
