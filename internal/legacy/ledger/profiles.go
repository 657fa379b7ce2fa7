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

// hasSoundProfile reports whether the domain, which may be nil, has a profile in force that can commit.
func (l *Ledger) hasSoundProfile(d *domain) bool {
	return l.isCalibrated(d) && d.Rule.GetDefect() == nil
}

// hasLostProfile reports whether the proposal's profile has a defect since the upgrade, or whether the configuration in force,
// unlike the pinned one, has no sound profile for the proposal: its domain has none, or no longer has the change.
func (l *Ledger) hasLostProfile(p *proposal) bool {
	if p.domain.Rule.GetDefect() != nil {
		return true
	}
	if p.configuration == l.current || !l.getRules().RequiresCurrentProfile {
		return false
	}
	change, err := genesis.ValidateProposal(p.signed.GetProposal())
	if err != nil {
		return true
	}
	current := l.current.findDomain(l.log.MatchDomain(change))
	return !l.hasSoundProfile(current) || current.Name != p.domain.Name
}
