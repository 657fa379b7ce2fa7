package version1

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// A commit waits for the validators that are awaited. A leader that omits a lineage must not be able to end that wait.
// Replicas hold ledger time once an omitted ballot is overdue, which takes less than the responsive window.
// The functions here keep a leader from using up the window before then.

// restartWindow starts the window of a validator whose new ballot was ordered. It starts at the ballot's timestamp,
// within one window of ledger time, because a leader can make ledger time lag by delaying the other ballots.
func (l *Ledger) restartWindow(validator *validatorClock) {
	leadMs := min(max(validator.timestampMs, l.timeMs)-l.timeMs, l.log.Parameters.GetResponsiveWindowMs())
	validator.orderedAtSteadyMs = max(validator.orderedAtSteadyMs, l.steadyMs+leadMs)
}

// extendWindows is called at the first block of a term. A new term restarts the timers of overdue ballots, so leaders
// that resign in time would otherwise add up their delays. The extra half window covers a lag of ledger time.
func (l *Ledger) extendWindows() {
	startMs := l.steadyMs + l.log.Parameters.GetResponsiveWindowMs()/2
	for validator := range l.awaited.All() {
		l.validators[validator].renewedAtSteadyMs = startMs
	}
}

// disconnectionReports holds, by validator, the authors of one block's new ballots that have lost their connection to it.
// It is nil if there are none.
type disconnectionReports []validatorset.Set

// addBallot ignores a malformed bitmap.
func (r *disconnectionReports) addBallot(ballot *pb.Ballot, validatorCount int) {
	disconnected, err := validatorset.Decode(ballot.GetDisconnectedValidators(), validatorCount)
	if err != nil || disconnected.IsEmpty() {
		return
	}
	if *r == nil {
		*r = make(disconnectionReports, validatorCount)
	}
	for validator := range disconnected.All() {
		(*r)[validator].Add(int(ballot.GetValidator()))
	}
}

// cancelRenewals takes back what extendWindows granted to each validator that an ordering quorum cannot reach.
// No leader can cause that, so the validator is down and not omitted. It keeps the window of its last ballot.
func (l *Ledger) cancelRenewals(reports disconnectionReports) {
	for validator, reporters := range reports {
		if reporters.Count() >= l.log.Committee.GetQuorumSize() {
			l.validators[validator].renewedAtSteadyMs = 0
		}
	}
}
