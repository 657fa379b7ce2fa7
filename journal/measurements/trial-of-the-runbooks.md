# Trial of the runbooks

A model that wrote none of the code followed four pages on real processes, each before it read that part's code: [emergency changes](../../docs/operations/emergency.md), [keys](../../docs/operations/keys.md),
[slow validators](../../docs/operations/slow-validators.md) and [upgrading](../../docs/operations/upgrading.md). The binary was de5f1f87, with the fix of V6-320 in the later runs. Everything shared 2 CPUs of a busy machine. All times are from single runs.

## What failed

| Finding | Response |
|---|---|
| With the gate's key in a sealed Vault, no emergency change passed | Fixed: [V6-320](../bugs/v6-320-emergency-needs-the-signer.md) |
| The upgrade's commands did not wait for the restarted validator. `--can-stop` passed for the next one at once, and two of 8 were down together | The page now waits for `/readyz` |
| One of four slow leaders was not named. It was replaced 0.37 s after the delay began, with 4 validators and `f` = 0. A finding needs two late samples on half of the validators | Stated as a limit. The p99 of those 5 s was 0.54 s |
| A gateway was killed during an emergency call. After `record --claim-id`, other instances answered `completed`, but that one still `unknown`, from its own record | The page now names `record FILE --emergency`, after which it answers `completed` |
| A gate passed a hand-written `kubernetes.update` of a PersistentVolume that stated the kind NetworkPolicy. After `--add-emergency-action kubernetes.update`, it also passed one that set the reclaim policy `Delete` and omitted `kubernetes.affects`. Two operators had signed each | Fixed: [V6-321](../bugs/v6-321-content-hides-a-volume.md). A gate still cannot see what is applied, and the page now says so |
| The escalation of a call stayed open after its emergency pass | The page says to deny it. Approving it forwarded nothing again |
| The page's injected delay outlasted `bench`, so the next example showed two slow validators | The page says to restart `dev` |
| With its attestor's Vault down, a proposer sees only a TLS error. The attestor's log has the cause | Stated on the page |

## Emergency changes

The cluster had 4 validators. The gateway guarded an HTTP server that logged each request.

| Job | Commands | Time |
|---|---|---|
| Prepare a gate | 1 line of `client.toml`, `emergency sync` | 0.2 s |
| Pass during a freeze, or with 3 judges down | `emergency draft`, `governance sign`, `gate --emergency` | 0.4 s for the gate |
| Pass with 2 validators paused | The same | 0.4, 0.2 and 4.2 s; `record` 3.1 s |
| Pass with all 4 paused | The same | 3.1 s for the draft, 4.1 s for the gate |
| Pass a call without a quorum | The call, `draft --request`, `sign`, the call | 4 s for the first call, which was `wait_seconds`, and 1 s for the second |
| Start a gateway without a quorum | `gateway` | 5 s |
| Append after the validators resumed | None | Under 1 s |

| Input | Result |
|---|---|
| No signature, one, one twice, one under two names, a lowered threshold in the file, another log's operator | Refused |
| An edited expiry or reason; an expired one; `--valid-for` of 5h, 0s and -1m | Refused |
| Another change, directory or log; no `emergency_directory`; a simulation without its flag | Refused |
| A replay, also with reordered or other signatures, and from a restored directory while the log was up | Refused |
| 12 concurrent gates, three times | One passed each time |
| 14 gates killed after 0.05 to 3 s, and repeated | Never two passes. The three that were killed after the record and before the output had used up their authorization |
| At the gateway: another caller, body, key or instance; the file under another call's name | Not forwarded |
| 6 concurrent calls; a kill during the upstream call; a second authorization of the same call | The upstream server got each call once |
| `data.delete`, also in another case or with a trailing space; an undeclared action; `kubernetes.delete`; `tool.call`; a wildcard; a member `terraform`; declaring a deleting action | Refused |
| An action that was undeclared, or an operator who was removed, after the signatures | Refused. A pass from before the removal was appended, and its entry says so |
| The entry's certificate at `gate`, online and offline, with `--accept-resolution` | Refused. `verify` exits with 8, and `log`, `search`, `explain` and `audit` say `emergency` |
| A file with a BOM, CRLF and trailing spaces | Passed once |

## Keys

A log of 4 validators was built from `keygen`, `member prepare` and `genesis`, with encrypted validator keys, two operators in `ssh-agent`, and an operator, the administrator, a gateway and an attestor in Vault.
The tokens had no default policy and only the permissions on the page. Those sufficed, also for `preflight` and a validator's rotation. The root token created the attestor's and the gateway's key files.
With working signers, `keygen` and each signing command took under 0.8 s. No file of the run held the token of a validator, the administrator or the attestor.

| Signer | Result |
|---|---|
| `ssh-agent` killed, or without the key | The error names the socket and the key, in 0.1 s |
| `ssh-agent` paused | The same after 60 s |
| Vault sealed or stopped | The error names the address and the key, after 3.5 to 4 s of retries. Running validators stayed up, and a starting one exited with that error |
| Vault paused | The same after 10 s. The attestor served again once Vault was resumed or unsealed |
| A private key or an ECDSA key as `--ssh-key`; a missing Transit key, or one of the wrong type | Refused with the cause |

## Slow validators

The load was `bench --rate 5`, and `status` ran every 2 s. It never named a validator that had not been delayed.

| Delay | Validators | Named after |
|---|---|---|
| A judge by 3 s | 4, 4, 8 | 12, 10 and 12 s |
| A disk by 200 ms | 4, 4 | 10 and 9 s |
| A link by 300 ms | 4 | 9 s |
| The leader's link by 300 ms | 8 | 6 s as `leader`, and 12 s as `link` |
| The leader's blocks | 4, 8, 8 | Never, 3 s and 4 s |

`/api/health`, which the web page reads, had the findings for the disk and the leaders. For the judge and the link, the script read it too late or cut the output. The page was not rendered, and the alert was not tried.
`explain --timing` named the validator with the slow link in the slowest of 24 decisions. The other decisions that were sampled had not needed the delayed validator, so start with `status`.

## Upgrading

8 validators ran under `bench --rate 3` for 130 s. The next version came from `go run ./internal/lab/nextversion`.

| Job | Commands | Time |
|---|---|---|
| Upgrade all | `status --can-stop` and a restart for each | 8 s |
| Roll all back | The same | 7 s |
| Finalize | `governance draft` with the new binary; `sign` and `submit` with the old one | 0.5, 0.3 and 0.6 s |

Of 390 proposals, none was undecided or escalated, and all valid ones committed. The longest gap between commits was 1.5 s, at an offered load that itself leaves gaps of about 0.4 s. The old binary's `audit` verified all 393 entries.
A finalization was refused with 3 of 8 upgraded, also with `--allow-missing`, and again after the rollback. That same signed file passed after the second upgrade, as the page warns.
The old binary then exited with the documented error, and the new one caught up on the same directory.

## Not tried

The emergency path of MCP and of the Kubernetes webhook, a wrong clock, the limit of 7 days, a revoked executor, hardware tokens, reviewers' keys, and a successful `--allow-missing`.
