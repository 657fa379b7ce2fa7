package ledger

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// recordReport takes a valid ballot with a new sequence. A malformed bitmap reports nobody.
func (o *outageState) recordReport(source *pb.Ballot) {
	report, err := validatorset.Decode(source.GetUnusableValidators(), len(o.reports))
	if err != nil {
		report = validatorset.Set{}
	}
	o.reports[source.GetValidator()] = report
}

// findFreshReporters returns the validators whose reports were both signed and ordered within the responsive window.
// A leader gains nothing by withholding such a report or its successor.
func (l *Ledger) findFreshReporters() (reporters validatorset.Set) {
	oldestMs := l.timeMs - l.log.Parameters.GetResponsiveWindowMs()
	for reporter := range l.responsive.All() {
		if l.validators[reporter].timestampMs >= oldestMs {
			reporters.Add(reporter)
		}
	}
	return reporters
}

// findUnusable returns as confirmed the validators that the fresh reports of an ordering quorum name. Clock errors make reports stale, so it
// returns as stale the others that a quorum of responsive reporters names, more than t of them in fresh reports.
// While no quorum is fresh, the latest reports of a quorum also keep an unusable validator stale.
func (l *Ledger) findUnusable() (confirmed, stale validatorset.Set) {
	fresh, quorumSize := l.findFreshReporters(), l.log.Committee.GetQuorumSize()
	if confirmed = l.findReported(fresh, quorumSize); !l.getRules().TracksStaleReports {
		return confirmed, stale
	}
	if fresh != l.responsive {
		stale = l.findReported(l.responsive, quorumSize).Intersect(l.findReported(fresh, l.log.Committee.GetFaultTolerance()+1))
	}
	if fresh.Count() < quorumSize {
		stale = stale.Union(l.findReported(validatorset.NewRange(len(l.validators)), quorumSize).Intersect(l.outage.unusable))
	}
	return confirmed, stale.Subtract(confirmed)
}

// findReported returns the validators that at least minCount of the reporters name.
func (l *Ledger) findReported(reporters validatorset.Set, minCount int) (reported validatorset.Set) {
	var reportCounts [validatorset.MaxValidators]uint16
	for reporter := range reporters.All() {
		for validator := range l.outage.reports[reporter].All() {
			if reportCounts[validator]++; int(reportCounts[validator]) == minCount {
				reported.Add(validator)
			}
		}
	}
	return reported
}
