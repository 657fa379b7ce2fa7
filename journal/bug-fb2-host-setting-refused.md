# FB2: a Secret template with a placeholder in its host is refused (open)

Found by a model that tested the fix of CB5. d22e779 refuses these files too.

**How it shows.** The scan refuses `host: postgres.${NAMESPACE}.svc.cluster.local`, `host: postgres:5432/orders` or `database: production.sqlite3` in a Kubernetes Secret without a credential.

**Cause.** Since CB5, the allowlist in `rules.toml` tests the whole value, and admits only a literal domain and a port. No fix was tried; CB5 leaked passwords, so it stays.

**Test.** `TestKubernetesTemplateWithAPlaceholderInAHostIsNoFinding` is expected to fail.
