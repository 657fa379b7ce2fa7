# CB5: the allowlist of settings admitted passwords in a Kubernetes Secret

Found by a model that tested the connectors. It was a regression from the fix of Z3.

**How it showed.** `AUTH_USER: administrator:PASSWORD` in `stringData` entered the log.

**Cause.** The rule's match ended after the value's first word, so the allowlist tested only that word.

**Fix.** The match includes the rest of the value. The allowlist admits only a domain and a port after the word.

**Tests.** `TestSettingInAKubernetesSecretIsAllowedOnlyAsAWholeValue`.

**Cost.** The scan refuses a setting with any other suffix; [FB2](bug-fb2-host-setting-refused.md) admits the common ones again.
