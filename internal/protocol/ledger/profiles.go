package ledger

import "github.com/pilgrim-cloud/declog/genesis"

// selectCommitRules gives each domain the commit rule of the block's version.
func (l *Ledger) selectCommitRules() {
	for _, d := range l.domains {
		if d.Rule = d.Domain.Rule; !l.getRules().EnforcesLineageBudgets {
			d.Rule = d.Rule.GetStated()
		}
	}
}

// hasLostProfile reports whether the configuration in force, unlike the pinned one, has no profile in force for the proposal:
// its domain has none, or no longer has the change.
func (l *Ledger) hasLostProfile(p *proposal) bool {
	if p.configuration == l.current || !l.getRules().RequiresCurrentProfile {
		return false
	}
	change, err := genesis.ValidateProposal(p.signed.GetProposal())
	if err != nil {
		return true
	}
	current := l.current.findDomain(l.log.MatchDomain(change))
	return !l.isCalibrated(current) || current.Name != p.domain.Name
}
