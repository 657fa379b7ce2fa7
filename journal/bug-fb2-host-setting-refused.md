# FB2: a Secret template with a placeholder in its host was refused

Found by a model that tested the fix of CB5. d22e779 refuses these files too.

**How it showed.** The scan refused `host: postgres.${NAMESPACE}.svc.cluster.local`, `host: postgres:5432/orders` or `database: production.sqlite3` in a Kubernetes Secret without a credential.

**Cause.** Since CB5, the allowlist in `rules.toml` tests the whole value, and admitted only a literal domain and a port.

**Fix.** It also admits placeholders, a last label with up to two digits, and a database after the port. The rule's match now includes a whole `{{ ... }}`, so that a password after it is still tested.

**Test.** `TestKubernetesTemplateWithAPlaceholderInAHostIsNoFinding`.

**Cost.** Under a key such as `user`, a weak password in the form `administrator@hunter22` passes as a host.
