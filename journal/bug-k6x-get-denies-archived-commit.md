# K6x: `get` denied another client's archived commit

Found by a model that tested the clients. Without the reader role, `GetByID` searched only the caller's entries, and reported the empty result as "neither decided nor pending".

**Fix.** It returns `ErrPermission`, as it does in the hot window.

**Test.** `TestRestrictedSearchProvesNoAbsence`. **Cost.** Such a client also gets `ErrPermission` for an ID of its own that it never submitted.
