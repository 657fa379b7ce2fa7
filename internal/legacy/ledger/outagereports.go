package ledger

import (
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/rules"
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
// An unusable validator also stays stale until its recovery is reported, or in version 3 while no quorum is fresh and the latest reports of a quorum name it.
func (l *Ledger) findUnusable() (confirmed, stale validatorset.Set) {
	fresh, quorumSize := l.findFreshReporters(), l.log.Committee.GetQuorumSize()
	if confirmed = l.findReported(fresh, quorumSize); !l.getRules().TracksStaleReports {
		return confirmed, stale
	}
	if fresh != l.responsive {
		stale = l.findReported(l.responsive, quorumSize).Intersect(l.findReported(fresh, l.log.Committee.GetFaultTolerance()+1))
	}
	if l.getRules().RequiresRecoveryReports {
		stale = stale.Union(l.findUnrecovered())
	} else if fresh.Count() < quorumSize {
		stale = stale.Union(l.findReported(validatorset.NewRange(len(l.validators)), quorumSize).Intersect(l.outage.unusable))
	}
	return confirmed, stale.Subtract(confirmed)
}

// findUnrecovered returns the unusable validators that a quorum would name if every unresponsive validator did.
// A missing report is no evidence of a recovery: a restart, a partition or a leader can cause it.
func (l *Ledger) findUnrecovered() validatorset.Set {
	minCount := l.log.Committee.GetQuorumSize() - (len(l.validators) - l.responsive.Count())
	if minCount <= 0 || l.outage.unusable.IsEmpty() {
		return l.outage.unusable
	}
	return l.findReported(l.responsive, minCount).Intersect(l.outage.unusable)
}

// transferReports converts the outage reports in the last state of an epoch to the validator indexes of log, which is the next epoch.
// It marks the continuing validators that were unusable as stale.
func transferReports(last *pb.SnapshotState, log *genesis.Log) error {
	state := last.GetOutage()
	if state.LastUnusableHeights = nil; !rules.GetRules(last.GetHeader().GetVersion()).RequiresRecoveryReports ||
		len(last.GetConfigurations()) == 0 || len(state.GetReports())+len(state.GetStaleUnusableValidators()) == 0 {
		state.Reports, state.StaleUnusableValidators = nil, nil
		return nil
	}
	previous, err := log.OpenVersion(last.GetConfigurations()[0].GetVersion())
	if err != nil {
		return err
	}
	bitmaps := &bitmapDecoder{validatorCount: len(previous.Validators)}
	convertSet := func(validators validatorset.Set) (converted validatorset.Set) {
		for previousIndex, validator := range previous.Validators {
			if !validators.Contains(previousIndex) {
				continue
			}
			if index, isContinuing := log.FindValidatorByName(validator.GetName()); isContinuing {
				converted.Add(index)
			}
		}
		return converted
	}
	unusable, reportCounts := convertSet(bitmaps.decodeSet(state.GetStaleUnusableValidators())), make([]int, len(log.Validators))
	var reports []*pb.OutageReport
	for _, report := range state.GetReports() {
		named := convertSet(bitmaps.decodeSet(report.GetUnusableValidators()))
		for validator := range named.All() {
			if reportCounts[validator]++; reportCounts[validator] == previous.Committee.GetQuorumSize() {
				unusable.Add(validator)
			}
		}
		for reporter := range convertSet(validatorset.New(int(report.GetValidator()))).All() {
			reports = append(reports, &pb.OutageReport{Validator: uint32(reporter), UnusableValidators: named.Encode()})
		}
	}
	state.Reports, state.StaleUnusableValidators = reports, unusable.Encode()
	return bitmaps.err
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
