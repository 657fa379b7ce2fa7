package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A domain is failing once one of these counts is reached without a commit in between.
const (
	// maxUndecidedCount counts escalations for lack of votes.
	maxUndecidedCount = 3
	// maxUncommittedCount also counts refusals and other escalations, which are often correct.
	maxUncommittedCount = 50
	// maxUnadmittedCount counts submissions that the validator could not take. They must span minUnadmittedDuration.
	maxUnadmittedCount    = 10
	minUnadmittedDuration = 30 * time.Second
	// resultLifetime is the time after its last result at which a count starts again.
	resultLifetime = 15 * time.Minute
)

// minRecoveryDuration keeps a lineage blocking between the commits of a busy log, while it makes some proposals escalate.
const minRecoveryDuration = time.Minute

type failureCounter struct {
	totalCount, undecidedCount int
	firstAt, lastAt            time.Time
	lastResult                 string
}

func (c *failureCounter) recordFailure(now time.Time, result string) {
	if !c.isRecent(now) {
		*c = failureCounter{firstAt: now}
	}
	c.totalCount, c.lastAt, c.lastResult = c.totalCount+1, now, result
}

func (c *failureCounter) isRecent(now time.Time) bool { return now.Sub(c.lastAt) < resultLifetime }

// escalationRecord has the time of an escalation, and the commitCount at that time.
type escalationRecord struct {
	recordedAt  time.Time
	commitCount uint64
}

// ResultTracker detects from results alone that a domain does not commit, so it covers causes that Assess does not know.
// The zero value is ready, and it is safe for concurrent use.
type ResultTracker struct {
	mutex      sync.Mutex
	domains    map[string]failureCounter
	unadmitted failureCounter
	// commitCount counts the commits since the start of the process.
	commitCount uint64
	// lastEscalations is indexed by the lineages that escalations name.
	lastEscalations map[string]escalationRecord
}

// RecordDecision takes the decisions in log order. It ignores nil.
func (t *ResultTracker) RecordDecision(now time.Time, decision *pb.Decision) {
	domain, reason := decision.GetDomain(), decision.GetEscalationReason()
	isGoverned := reason == pb.EscalationReason_ESCALATION_REASON_SUSPENDED || reason == pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED ||
		reason == pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED
	if domain == "" || isGoverned || decision.GetOutcome() == pb.Outcome_OUTCOME_CANARY {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if decision.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED {
		delete(t.domains, domain)
		t.unadmitted = failureCounter{}
		t.commitCount++
		return
	}
	if t.domains == nil {
		t.domains, t.lastEscalations = map[string]failureCounter{}, map[string]escalationRecord{}
	}
	if decision.GetOutcome() == pb.Outcome_OUTCOME_ESCALATED {
		for _, lineage := range decision.GetLineages() {
			t.lastEscalations[lineage] = escalationRecord{now, t.commitCount}
		}
	}
	counter := t.domains[domain]
	counter.recordFailure(now, cmp.Or(audit.FormatEnum(reason), audit.FormatEnum(decision.GetOutcome())))
	if reason == pb.EscalationReason_ESCALATION_REASON_DEADLINE || reason == pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM {
		counter.undecidedCount++
	}
	t.domains[domain] = counter
}

// RecordUnadmitted takes the error code of a submission that failed through no fault of its client.
func (t *ResultTracker) RecordUnadmitted(now time.Time, code string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unadmitted.recordFailure(now, code)
}

// ListFailingDomains returns the value of GetStatusResponse.failing_domains.
func (t *ResultTracker) ListFailingDomains(now time.Time) (failing []*pb.FailingDomain) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c := t.unadmitted; c.isRecent(now) && c.totalCount >= maxUnadmittedCount && c.lastAt.Sub(c.firstAt) >= minUnadmittedDuration {
		failing = append(failing, &pb.FailingDomain{Description: fmt.Sprintf("%d submissions failed since the last commit (latest: %s)", c.totalCount, c.lastResult)})
	}
	for _, domain := range slices.Sorted(maps.Keys(t.domains)) {
		if c := t.domains[domain]; c.isRecent(now) && (c.undecidedCount >= maxUndecidedCount || c.totalCount >= maxUncommittedCount) {
			failing = append(failing, &pb.FailingDomain{Domain: domain, Description: fmt.Sprintf("none of the last %d proposals committed (latest: %s)", c.totalCount, c.lastResult)})
		}
	}
	return failing
}

// HasRecovered reports that a commit and minRecoveryDuration have followed the last escalation that names lineage.
// The ledger's score of a blocking lineage falls only with commits, so on a quiet log it outlasts its cause.
func (t *ResultTracker) HasRecovered(now time.Time, lineage string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	last := t.lastEscalations[lineage]
	return t.commitCount > last.commitCount && now.Sub(last.recordedAt) >= minRecoveryDuration
}
