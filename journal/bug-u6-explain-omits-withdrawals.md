# The page and explain omit withdrawals, denied claims and labels

- Found by a model that tested the page: after a suspension and a resumption, a withdrawn commit showed only "Nobody has claimed this authorization".
- Cause: both read only granted claims and their results.
- Fix: `FetchReferences` searches for the label, for denied claims, and for suspensions and revocations up to the execute-by time. `ledger.FindWithdrawal` applies the ledger's own rules to those.
  A part that cannot be fetched becomes a warning. So does a search that examines more than 2,000 denials, because no index relates them to an authorization.
- Tests: `TestViewsShowLaterWithdrawalsAndLabels`, in Chromium, and `governance/explain.txtar`.
- Cost: up to five more searches for each explanation.
