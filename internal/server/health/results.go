package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protoenum"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A domain is failing once one of these counts is reached without a commit in between.
const (
	// maxUndecidedCount counts escalations for lack of votes.
	maxUndecidedCount = 3
	// maxUncommittedCount also counts refusals and other escalations, which are often correct.
	// It leaves out those that one client may have caused: the refusals, attempt limits and omissions of the client that has the most.
	maxUncommittedCount = 50
	// maxUnadmittedCount counts submissions that the validator could not take. They must span minUnadmittedDuration.
	maxUnadmittedCount    = 10
	minUnadmittedDuration = 30 * time.Second
	// resultLifetime is the time after its last result at which a count starts again.
	resultLifetime = 15 * time.Minute
)

type failureCounter struct {
	totalCount, undecidedCount int
	firstAt, lastAt            time.Time
	lastResult                 string
	// refusalCounts holds, by client, the part of totalCount that its own proposals explain. maxRefusalCount is its greatest value.
	refusalCounts   map[string]int
	maxRefusalCount int
}

func (c *failureCounter) recordFailure(now time.Time, result string) {
	if !c.isRecent(now) {
		*c = failureCounter{firstAt: now, refusalCounts: map[string]int{}}
	}
	c.totalCount, c.lastAt, c.lastResult = c.totalCount+1, now, result
}

func (c *failureCounter) isRecent(now time.Time) bool { return now.Sub(c.lastAt) < resultLifetime }

// ResultTracker detects from results alone that a domain does not commit, so it covers causes that Assess does not know.
// The zero value is ready, and it is safe for concurrent use.
type ResultTracker struct {
	mutex      sync.Mutex
	domains    map[string]failureCounter
	unadmitted failureCounter
}

// RecordDecision takes the decisions in log order. It ignores nil.
func (t *ResultTracker) RecordDecision(now time.Time, decision *pb.Decision) {
	domain, reason := decision.GetDomain(), decision.GetEscalationReason()
	isGoverned := reason == pb.EscalationReason_ESCALATION_REASON_SUSPENDED || reason == pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED ||
		reason == pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED || reason == pb.EscalationReason_ESCALATION_REASON_RESTRICTED
	if domain == "" || isGoverned || decision.GetOutcome() == pb.Outcome_OUTCOME_CANARY || decision.GetOutcome() == pb.Outcome_OUTCOME_OBSERVED {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if decision.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED {
		delete(t.domains, domain)
		t.unadmitted = failureCounter{}
		return
	}
	if t.domains == nil {
		t.domains = map[string]failureCounter{}
	}
	counter := t.domains[domain]
	counter.recordFailure(now, cmp.Or(protoenum.FormatName(reason), protoenum.FormatName(decision.GetOutcome())))
	if reason == pb.EscalationReason_ESCALATION_REASON_DEADLINE || reason == pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM {
		counter.undecidedCount++
	}
	if decision.GetOutcome() == pb.Outcome_OUTCOME_REFUSED || reason == pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT ||
		reason == pb.EscalationReason_ESCALATION_REASON_EVIDENCE_OMITTED {
		client := strings.Clone(decision.GetSignedProposal().GetProposal().GetClient()) // The copy does not keep the block alive.
		counter.refusalCounts[client]++
		counter.maxRefusalCount = max(counter.maxRefusalCount, counter.refusalCounts[client])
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
		if c := t.domains[domain]; c.isRecent(now) && (c.undecidedCount >= maxUndecidedCount || c.totalCount-c.maxRefusalCount >= maxUncommittedCount) {
			failing = append(failing, &pb.FailingDomain{Domain: domain, Description: fmt.Sprintf("none of the last %d proposals committed (latest: %s)", c.totalCount, c.lastResult)})
		}
	}
	return failing
}
