package voting

import (
	"slices"

	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// maxLagBlocks bounds one sample, so that a validator recovers from a long pause as quickly as from a short one.
	maxLagBlocks = 4
	// lateAcknowledgementBlocks is the lag that a missing acknowledgement of the newest available attempts shows.
	lateAcknowledgementBlocks = 2
	// lagSampleWeight is the weight of one block in the moving averages.
	lagSampleWeight = 1.0 / 32
	// stragglerMarginBlocks is the distance from the median lag beyond which a validator is a straggler.
	stragglerMarginBlocks = 0.6
)

// stragglerMonitor finds the validators that are often late, as on a host that loses CPU time. panelMonitor finds only
// those that are late several times in a row.
//
// At most one validator in maxLaggingDivisor is a straggler, and lags count from their median. So neither load nor
// distance, which delay many validators alike, can widen every stage.
type stragglerMonitor struct {
	// ballotAges counts the blocks since each validator's last ballot.
	ballotAges [validatorset.MaxValidators]uint8
	// These are moving averages, in blocks.
	ballotLags, acknowledgementLags [validatorset.MaxValidators]float32
	stragglers                      validatorset.Set
}

// observeAuthors takes the authors of a proposed block's ballots.
func (m *stragglerMonitor) observeAuthors(authors validatorset.Set, committee *signing.Committee) {
	if authors.Count() < committee.GetQuorumSize() { // The others may have had nothing to state.
		return
	}
	for validator := range committee.GetSize() {
		age := min(m.ballotAges[validator]+1, maxLagBlocks)
		if authors.Contains(validator) {
			age = 0
		}
		m.ballotAges[validator] = age
		m.ballotLags[validator] += lagSampleWeight * (float32(age) - m.ballotLags[validator])
	}
}

// observeAcknowledgers takes ledger.PanelActivity.Acknowledgers, and updates stragglers.
func (m *stragglerMonitor) observeAcknowledgers(acknowledgers validatorset.Set, validatorCount int) {
	if acknowledgers.IsEmpty() {
		return
	}
	var lags [validatorset.MaxValidators]float32
	for validator := range validatorCount {
		var sample float32
		if !acknowledgers.Contains(validator) {
			sample = lateAcknowledgementBlocks
		}
		m.acknowledgementLags[validator] += lagSampleWeight * (sample - m.acknowledgementLags[validator])
		lags[validator] = m.ballotLags[validator] + m.acknowledgementLags[validator]
	}
	sortedCopy := lags
	sorted := sortedCopy[:validatorCount]
	slices.Sort(sorted)
	maxLag := max(sorted[validatorCount/2]+stragglerMarginBlocks, sorted[validatorCount-1-validatorCount/maxLaggingDivisor])
	m.stragglers = validatorset.Set{}
	for validator, lag := range lags[:validatorCount] {
		if lag > maxLag {
			m.stragglers.Add(validator)
		}
	}
}
