# A view of the page is outdated without a mark

- Found by a model that tested the page: under the pointer, Health said "16 of 16 validators are ready" for a stopped cluster. Escalations kept a resolved group.
- Cause: updates wait while the pointer, the focus or a selection is in a view, and only an enabled button showed that.
- Fix: a view without links, such as Health, does not wait for the pointer. A view that waits, or whose request fails, is dimmed and marked "Outdated".
- Test: `TestViewIsCurrentOrMarkedAsOutdated`, in Chromium. Cost: none.
