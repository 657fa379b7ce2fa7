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

// findUnusable returns the validators that the fresh reports of an ordering quorum name. A report is fresh if it was
// both signed and ordered within the responsive window, so a leader gains nothing by withholding it or its successor.
func (l *Ledger) findUnusable() (unusable validatorset.Set) {
	var reportCounts [validatorset.MaxValidators]uint16
	oldestMs, quorumSize := l.timeMs-l.log.Parameters.GetResponsiveWindowMs(), l.log.Committee.GetQuorumSize()
	for reporter := range l.responsive.All() {
		if l.validators[reporter].timestampMs < oldestMs {
			continue
		}
		for validator := range l.outage.reports[reporter].All() {
			if reportCounts[validator]++; int(reportCounts[validator]) == quorumSize {
				unusable.Add(validator)
			}
		}
	}
	return unusable
}
