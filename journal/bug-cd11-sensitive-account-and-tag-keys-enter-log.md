# CD11: a sensitive account and the keys of sensitive tags entered the log

**Found** by a model that tested the connectors and clients.

**Symptom.** They appeared in `target.accounts` and `tags_all`.

**Cause.** The account was never compared with the sensitive texts, and the members of a masked `tags` counted as loggable default tags.

**Fix.** Both are withheld. The digest still covers the plan and `--account`.

**Test.** `TestSensitiveAccountAndTagKeysAreHidden`.

**Cost.** Approvers do not see such an account.
