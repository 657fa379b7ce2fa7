package health

import (
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// minRecoveryDuration keeps a lineage blocking between the commits of a busy log, while it makes some proposals escalate.
const minRecoveryDuration = time.Minute

type escalationRecord struct {
	recordedAt time.Time
	domain     string
	// hasLaterCommit means that domain has since committed without a waiver of the lineage.
	hasLaterCommit bool
}

// RecoveryTracker detects that a lineage no longer blocks. The ledger's score of a blocking lineage falls only with
// commits, so on a quiet log it outlasts its cause. It is safe for concurrent use.
type RecoveryTracker struct {
	mutex sync.Mutex
	// lastEscalations is indexed by the lineages that escalations name.
	lastEscalations map[string]*escalationRecord
	// lastWaivers has the waived_lineage of each domain's last commit, which is usually empty.
	lastWaivers map[string]string
}

// NewRecoveryTracker returns a tracker for which no lineage has recovered.
func NewRecoveryTracker() *RecoveryTracker {
	return &RecoveryTracker{lastEscalations: map[string]*escalationRecord{}, lastWaivers: map[string]string{}}
}

// RecordDecision takes the decisions in log order. It ignores nil.
func (t *RecoveryTracker) RecordDecision(now time.Time, decision *pb.Decision) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch decision.GetOutcome() {
	case pb.Outcome_OUTCOME_ESCALATED:
		for _, lineage := range decision.GetLineages() {
			t.lastEscalations[lineage] = &escalationRecord{recordedAt: now, domain: decision.GetDomain()}
		}
	case pb.Outcome_OUTCOME_COMMITTED:
		t.lastWaivers[decision.GetDomain()] = decision.GetWaivedLineage()
		for lineage, last := range t.lastEscalations {
			if last.domain == decision.GetDomain() && lineage != decision.GetWaivedLineage() {
				last.hasLaterCommit = true
			}
		}
	}
}

// HasRecovered reports that minRecoveryDuration and a commit in its domain have followed the last escalation that names lineage.
// If that escalation preceded the tracker, each of domains needs a commit. One that waives lineage never counts.
func (t *RecoveryTracker) HasRecovered(now time.Time, lineage string, domains []*genesis.Domain) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last := t.lastEscalations[lineage]; last != nil {
		return last.hasLaterCommit && now.Sub(last.recordedAt) >= minRecoveryDuration
	}
	for _, domain := range domains {
		if waivedLineage, hasCommit := t.lastWaivers[domain.Name]; !hasCommit || waivedLineage == lineage {
			return false
		}
	}
	return true
}
