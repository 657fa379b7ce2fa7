# Faults that a test of the gateway found

The test ran `examples/gateway/production.toml` with two instances, an attestor server, kube-apiserver and the reference filesystem server. Each fault below was seen on those processes.

| Fault | Fix | Rejected option |
|---|---|---|
| A network policy of more than 15 KiB that admits `0.0.0.0/0` committed, and padding defeated a standing approval's condition `!has(arguments.body.force)`. The digest that replaced the member had no field, so each test of absence passed | Abbreviated content has another member name, so every predicate on it fails. A large Kubernetes object escalates | A test for a digest in each predicate, which the author of a new one would forget |
| A claim that server-side apply had created with `deletionGracePeriodSeconds: 0` was deleted without a decision, despite its hold | A repeated deletion also needs `deletionTimestamp` | |
| The route `POST /items/` forwarded `POST /items/7/purge`, whose path was in no change | Such a route matches only its own path | Refusing the route: many APIs end their paths with a slash |
| A volume's deletion committed although its only snapshot was owned by the claim, or in a terminating namespace | Such a snapshot counts only with `deletionPolicy: Retain`. It costs one more read of the namespace | Requiring `Retain` always, which refuses sound backups |
| A binding with `patch` on `namespaces/status` committed, and its subject set the namespace's Pod Security label | The rule for namespaces covers their subresources | |
| An error quoted the path of the upstream URL, which is the credential of many webhooks | The transport adds that path, so no error has it | Replacing it in each message |
| After a second restriction, an instance answered "nothing was executed" for a call that another had executed | An indexed escalation leads to the latest generation. It costs one lookup for each retry of an escalated call | |
| A deletion with a backup but no approval got `unavailable`, which callers retry, and no entry | Evidence that lacks a required single-use kind is submitted, and is refused | |
