# Repeating a search or an index sends no request

- Found by a model that tested the page: it kept "No entry matches", redacted text and "Nobody has claimed".
- Cause: views load on `hashchange`, which an unchanged fragment does not fire.
- Fix: `openView` loads the view again, for the form, the search field and a link to the current view.
- Test: `TestRepeatedInputSendsANewRequest`, in Chromium. Cost: none.
