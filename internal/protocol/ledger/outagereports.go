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
func (l *Ledger) findFreshReporters() (reporters validatorset.Set, isQuorum bool) {
	oldestMs := l.timeMs - l.log.Parameters.GetResponsiveWindowMs()
	for reporter := range l.responsive.All() {
		if l.validators[reporter].timestampMs >= oldestMs {
			reporters.Add(reporter)
		}
	}
	return reporters, reporters.Count() >= l.log.Committee.GetQuorumSize()
}

// findUnusable returns the validators that the fresh reports of an ordering quorum name. If too few reports are fresh, as at
// a clock error, it returns as stale those of previous that the latest reports of an ordering quorum still name.
func (l *Ledger) findUnusable(previous validatorset.Set) (unusable validatorset.Set, isStale bool) {
	if reporters, isQuorum := l.findFreshReporters(); isQuorum {
		return l.findReportedByQuorum(reporters), false
	}
	return l.findReportedByQuorum(validatorset.NewRange(len(l.validators))).Intersect(previous), true
}

func (l *Ledger) findReportedByQuorum(reporters validatorset.Set) (reported validatorset.Set) {
	var reportCounts [validatorset.MaxValidators]uint16
	quorumSize := l.log.Committee.GetQuorumSize()
	for reporter := range reporters.All() {
		for validator := range l.outage.reports[reporter].All() {
			if reportCounts[validator]++; int(reportCounts[validator]) == quorumSize {
				reported.Add(validator)
			}
		}
	}
	return reported
}
