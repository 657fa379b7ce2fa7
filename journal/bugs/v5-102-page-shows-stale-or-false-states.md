# V5-102: The web page showed stale or false states

**Found by** a model that used the page in a real browser.

| Symptom | Cause | Fix |
|---|---|---|
| An open entry or calibration never changed | Only the lists were polled | Every view but the search is polled, and marked as outdated like a list. An entry's checkpoint size is left out of the comparison, or each block would redraw it |
| An expired or late withdrawn commit, and one on used single-use evidence, looked usable | The search for a withdrawal ended at the execute-by time, and nothing computed the other two | The search covers the 90 days in which operators can withdraw. The page and `explain` name the expiry, and the result that has used the evidence |
| An applied commit was called withdrawn after a later suspension | The withdrawal was not compared with the result | A withdrawal after the final result is omitted |
| An observed domain was said to escalate everything, with totals of 0 and `NaN` | The page took a missing profile for an uncalibrated domain | It has its own texts, banner and totals |
| The banner ignored stopped validators, and called any warning "degraded" | It showed only problems and warnings | It names the validators that are not ready, and only those make it "degraded" |
| Lists omitted withdrawals, restrictions, releases, redactions and the label of an approval | They knew only labels, and the latest page only those within it | One mechanism marks the rows of all lists and the entry |
| A gateway's caller was missing, and a search by caller listed everything | The page lacked the field, and ignored unknown parameters | It shows and filters the caller, and refuses an unknown parameter |
| `report` omitted escalations without a domain | It had only a row for each domain | They have a row, whose `name` is empty in JSON |
| A restricted escalation offered `--approve` | The commands ignored restrictions | It offers only `--deny` |

The smaller faults are fixed too: the text for an obligation without an item, the report's error on a stopped cluster, the text of an empty older page, the address `#//`, the error for equal dates, the scroll position after Back, the pause after a tap, and the address that `declog ui` printed without the reader role.

**Tests.** The six tests of `internal/operator/ui/states_test.go`, in Chromium. The text for an obligation and the check of the reader role have no test.

**Cost.** An open entry repeats its searches every 5 s, and an open report reads its entries every 30 s. `explain` makes up to three more requests, and one search for each equal change, up to 100.

**The lists** at first marked no commit that had expired, or that a suspension, a revocation or a refusal had withdrawn, because no entry names such a commit.
Calling the entry's function for each of 100 rows would take some 800 requests per poll. `FetchUsabilities` makes three searches for the whole list, and calls that function only for the rows that a found entry may concern. Results are kept for 5 s.
If that fails or takes over 2 s, the list says that marks may be missing. Two of the tests above now check the lists, and fail without this. The expiry is by the local clock, as at a gate.

A model that tested this suspended one of three domains. Each poll then examined all 100 rows, timed out, kept nothing, and marked half of the withdrawn commits. A suspension now selects only its domain's rows (`TestSuspensionSelectsOnlyTheCommitsOfItsDomain`).
Each row's result is kept, and a poll begins with the oldest. If polls cannot keep up, a mark can lag by 30 s before the list says so.
