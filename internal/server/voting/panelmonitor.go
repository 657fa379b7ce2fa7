package voting

import (
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// suspectMissCount is the number of misses in a row after which a validator is not counted on.
	// A miss is a widened commit without its endorsement, or a block with a commit from which it dissents.
	suspectMissCount = 3
	// suspicionCommitCount is the number of commits after which a suspect is tried again, since no chosen panel may contain it.
	suspicionCommitCount = 1 << 14
	// A validator's lag score rises by 1, up to maxLagScore, with each block that lacks its acknowledgement of the newest
	// available attempts, and otherwise falls by lagRecovery. From minLagScore on it is lagging.
	minLagScore, maxLagScore, lagRecovery = 3, 8, 2
)

// panelMonitor finds the validators that lag or do not endorse, though they may be responsive. It only saves the delay and
// the judge calls of later stages, so it need not agree between replicas.
type panelMonitor struct {
	missCounts [validatorset.MaxValidators]uint8
	suspects   validatorset.Set
	// suspectedAt holds, by suspect, the commitCount at which it became one.
	suspectedAt [validatorset.MaxValidators]int
	commitCount int

	lagScores [validatorset.MaxValidators]int8
	lagging   validatorset.Set
	// missingAuthors had no ballot in the last block with those of a quorum, and silent had none in the last two.
	missingAuthors, silent validatorset.Set
	// stalling had none in the last three, and stalled in the last four. A slow sync can outlast two short rounds.
	stalling, stalled validatorset.Set
}

// observeActivity clears a validator at its first valid endorsement.
func (m *panelMonitor) observeActivity(activity ledger.PanelActivity) {
	m.commitCount += activity.CommitCount
	for _, missing := range append([]validatorset.Set{activity.Dissenters}, activity.Missing...) {
		for validator := range missing.Subtract(m.suspects).All() {
			if m.missCounts[validator]++; m.missCounts[validator] >= suspectMissCount {
				m.suspects.Add(validator)
				m.suspectedAt[validator] = m.commitCount
			}
		}
	}
	cleared := activity.Endorsers
	for validator := range m.suspects.All() {
		if m.commitCount-m.suspectedAt[validator] >= suspicionCommitCount {
			cleared.Add(validator)
		}
	}
	for validator := range cleared.All() {
		m.missCounts[validator] = 0
	}
	m.suspects = m.suspects.Subtract(cleared)
}

// observeAuthors takes the authors of a proposed block's ballots. It shows a stopped validator before it lags.
func (m *panelMonitor) observeAuthors(authors validatorset.Set, committee *signing.Committee) {
	missing := validatorset.NewRange(committee.GetSize()).Subtract(authors)
	if authors.Count() < committee.GetQuorumSize() { // The others may have had nothing to state.
		m.stalling, m.stalled = m.stalling.Intersect(missing), m.stalled.Intersect(missing)
		m.missingAuthors, m.silent = m.missingAuthors.Intersect(missing), m.silent.Intersect(missing)
		return
	}
	m.stalling, m.stalled = m.silent.Intersect(missing), m.stalling.Intersect(missing)
	m.missingAuthors, m.silent = missing, m.missingAuthors.Intersect(missing)
}

// observeAcknowledgers takes PanelActivity.Acknowledgers. Judges do not delay an acknowledgement, so slow ones make nobody lag.
func (m *panelMonitor) observeAcknowledgers(acknowledgers validatorset.Set, validatorCount int) {
	if acknowledgers.IsEmpty() {
		return
	}
	m.lagging = validatorset.Set{}
	for validator := range validatorCount {
		score := &m.lagScores[validator]
		if acknowledgers.Contains(validator) {
			*score = max(*score-lagRecovery, 0)
		} else {
			*score = min(*score+1, maxLagScore)
		}
		if *score >= minLagScore {
			m.lagging.Add(validator)
		}
	}
}
