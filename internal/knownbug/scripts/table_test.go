//go:build knownbugs && linux

package scripts

import "path/filepath"

// scriptClass selects the runs that include a script, and whether it may pass.
type scriptClass int

const (
	// slow scripts take minutes, or need idle CPUs or an earlier release.
	slow scriptClass = iota
	// quick scripts show their bug within seconds, whatever the timing.
	quick
	// racy scripts are slow ones that pass by chance at times.
	racy
)

type knownScript struct {
	bugID, name string
	class       scriptClass
}

func (s knownScript) getPath() string { return filepath.Join("testdata", s.name+".py") }

// A fix deletes its rows and their scripts.
var knownScripts = []knownScript{
	{"L5", "operations/reinstalled-simulation-forks", quick},
	{"V5-30", "reports/degenerate-model-output-escalates", slow},
	{"V5-49", "retention/retry-after-retention-commits-twice", slow},
	{"L31", "api/receipt-with-unsigned-waiver-verifies", quick},
	{"V5-55", "gateway/paused-gateway-executes-call-again", slow},
	{"V5-55", "gateway/concurrent-retry-executes-call-twice", racy},
	{"L9", "gateway/keyed-retry-executes-twice-within-window", slow},
	{"L9", "gateway/unknown-call-executes-again-later", slow},
	{"L10", "gateway/lost-response-executes-call-twice", slow},
	{"L10", "gateway/retry-during-slow-response-executes-twice", slow},
	{"V4-54", "gateway/observed-call-executes-again-later", slow},
	{"V4-54", "gateway/approval-executes-observed-call-again", slow},
	{"V5-56", "gateway/withdrawn-call-is-forwarded", slow},
	{"V5-57", "gateway/asynchronous-deletion-removes-last-copy", slow},
	{"L15", "gateway/webhook-admits-deletion-of-last-network-policy", slow},
	{"L15", "gateway/webhook-records-unstored-change-as-applied", slow},
	{"V5-58", "gateway/executed-call-is-recorded-as-failed", slow},
	{"V5-59", "gateway/executed-call-is-answered-pending", slow},
	{"V5-59", "gateway/executed-observed-call-is-answered-refused", slow},
	{"V5-61", "gateway/unicode-spelling-evades-restriction", quick},
	{"V5-61", "gateway/restriction-misses-namespace-deletion", slow},
	{"V5-62", "reports/claim-deletion-destroys-restricted-volume", slow},
	{"V5-62", "reports/subresource-evades-restriction", slow},
	{"V5-62", "reports/approved-proxy-read-admits-any-request", slow},
	{"V5-64", "reports/foreground-deletion-leaves-role-binding-in-force", slow},
	{"V5-64", "reports/repeated-review-refuses-approved-deletion", slow},
	{"V5-64", "reports/namespace-with-network-policy-is-never-deleted", slow},
	{"V5-65", "reports/mcp-result-changes-large-integer", quick},
	{"V5-68", "gateway/sigterm-abandons-running-call", slow},
	{"V5-71", "gateway/retry-of-deletion-never-completes", slow},
	{"V5-73", "reports/example-issuer-refuses-service-accounts", slow},
	{"V5-74", "reports/strict-mcp-server-cannot-be-guarded", quick},
	{"V5-74", "reports/silent-mcp-server-cannot-be-guarded", slow},
	{"V5-75", "reports/versioned-backup-is-never-verified", slow},
	{"V5-75", "reports/unicode-bucket-tag-blocks-attestation", slow},
	{"V5-85", "terraform/credential-beside-archive-enters-log", quick},
	{"V5-85", "terraform/listed-encodings-enter-log", quick},
	{"V5-85", "terraform/sixth-encoding-level-enters-log", quick},
	{"L18", "api/one-validator-stores-secret-of-javascript-client", slow},
	{"V5-87", "terraform/ordinary-resource-cannot-escalate", slow},
	{"V5-90", "manual/zero-entry-lease-lasts-five-minutes", slow},
	{"V5-91", "api/one-validator-hides-search-result", slow},
	{"V5-92", "api/search-by-id-omits-later-entries", slow},
	{"V5-93", "record/reused-key-returns-earlier-decision", slow},
	{"V5-93", "retention/get-by-key-returns-earlier-proposal", slow},
	{"V5-94", "record/restoring-validator-refuses-committed-retry", slow},
	{"V5-94", "record/pending-retry-refused-after-redaction", slow},
	{"V5-94", "record/retry-refused-after-scope-change", quick},
	{"V5-95", "api/derived-client-misses-own-decision", slow},
	{"V5-98", "record/explain-reports-valid-commit-as-withdrawn", slow},
	{"V5-98", "record/explain-omits-withdrawal-by-team-revocation", quick},
	{"V5-99", "record/status-passes-while-ledger-time-is-wrong", slow},
	{"V5-99", "operations/status-passes-with-overlapping-policies", quick},
	{"V5-99", "operations/status-passes-during-change-freeze", quick},
	{"V5-99", "manual/status-passes-while-observed-domain-admits-nothing", slow},
	{"V5-100", "retention/recount-with-export-misses-commits-of-release-0.1", slow},
	{"L19", "retention/damaged-export-hides-commits-from-recount", slow},
	{"L19", "retention/export-accepts-foreign-and-damaged-files", slow},
	{"L19", "retention/edited-export-hides-commits-from-recount", slow},
	{"V5-101", "retention/archived-rationales-of-slow-judges-are-unreadable", slow},
	{"V5-103", "retention/audit-sample-checks-nonexistent-entries", slow},
	{"V5-104", "operations/preflight-passes-slow-fsync", slow},
	{"V5-104", "manual/preflight-passes-unusable-validator", slow},
	{"V5-105", "api/proposal-file-drops-caller", quick},
	{"V5-106", "operations/new-client-cannot-record-on-release-2", slow},
	{"V5-107", "operations/change-removes-more-than-documented-limit", quick},
	{"V5-109", "manual/rate-limited-lineage-raises-no-alert", slow},
	{"V5-109", "manual/alert-names-earlier-domain-state", slow},
	{"V5-110", "calibration/notify-never-announces-reassigned-escalation", slow},
	{"V5-110", "calibration/list-omits-escalations-beyond-2048-plans", slow},
	{"V5-111", "manual/ordinary-files-refused-without-cause", slow},
	{"V5-111", "manual/credential-process-without-argument-stops-validator", slow},
	{"V5-114", "scale/overload-of-links-stops-commits", racy},
	{"V5-116", "scale/restarted-validator-waits-for-dead-peers", racy},
	{"V5-116", "scale/silent-peers-delay-snapshot-after-heal", racy},
	{"V5-117", "reports/hung-credential-process-stops-archive", slow},
	{"V5-118", "core/slow-link-catch-up-stalls-commits", racy},
	{"V5-118", "core/slow-link-never-repairs-large-shard", slow},
	{"V5-119", "api/crafted-evidence-blocks-scans-for-minutes", slow},
	{"V5-120", "api/reviewer-exhausts-memory-of-validator", slow},
	{"V5-121", "api/one-validator-exhausts-memory-of-go-client", racy},
	{"V5-121", "api/one-validator-crashes-javascript-client", slow},
	{"V5-122", "api/one-validator-stalls-download-for-minutes", slow},
	{"V5-123", "operations/cluster-unreachable-after-move-back", slow},
	{"V5-124", "record/executor-stops-at-future-dated-entry", slow},
	{"V5-125", "record/clock-past-2157-stops-log-until-restart", slow},
	{"L3", "operations/shrink-with-two-validators-down-loses-evidence", racy},
	{"V5-24", "calibration/second-canary-run-tests-nothing", slow},
	{"V5-142", "gateway/parallel-equal-calls-stay-pending", racy},
	{"V5-144", "gateway/fast-gateway-clock-refuses-approved-call", slow},
	{"V5-145", "gateway/clock-step-executes-keyed-call-again", slow},
	{"V5-145", "gateway/clock-step-overrules-denial", slow},
	{"V5-145", "gateway/skewed-instance-discards-repeated-call", slow},
	{"V5-147", "gateway/upstream-outage-consumes-approval", slow},
	{"V5-148", "gateway/conflicting-calls-are-refused", racy},
	{"V5-152", "retention/recount-blames-attestor-of-inapplicable-obligation", quick},
	{"V5-156", "record/explain-omits-refusal-between-escalation-and-approval", slow},
	{"V5-156", "decisions/explain-omits-withdrawal-in-other-spelling", slow},
	{"V5-198", "core/rationales-stay-undispersed-after-quorum-returns", slow},
	{"V5-199", "core/repaired-hole-needs-another-restart", slow},
	{"V5-200", "decisions/backup-with-extra-slash-inside-resource-commits", slow},
	{"V5-131", "decisions/attempt-limit-hides-hold-from-other-change", slow},
	{"V5-54", "reports/claim-used-by-pod-destroys-held-volume", slow},
	{"V5-202", "operations/forced-replacement-hides-unfinished-departure", slow},
	{"V5-203", "operations/upgrade-blocks-changes-after-finished-handover", slow},
	{"V5-204", "terraform/kept-name-logs-secret", slow},
	{"V5-129", "calibration/team-overrides-denial-of-release-4", slow},
	{"V5-129", "calibration/team-approves-attestor-revoked-by-release-4", slow},
	{"V5-163", "decisions/gradual-provider-outage-escalates", racy},
}
