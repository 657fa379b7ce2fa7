package genesis

import "cmp"

// FindDefect returns why blocks from version 6 on commit nothing in the domain although it may have a profile, or nil.
// No new policy or profile may have a defect, but stored ones must stay valid for their blocks and certificates.
func (d *Domain) FindDefect() error {
	return cmp.Or(d.Policy.FindDefect(), d.Rule.GetDefect(), d.derivationDefect)
}
