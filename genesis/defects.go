package genesis

import "cmp"

// FindDefect returns why blocks from version 6 on commit nothing in the domain although it may have a profile, or nil.
// Only a policy or a profile that an earlier release could install has a defect.
func (d *Domain) FindDefect() error { return cmp.Or(d.Policy.FindDefect(), d.Rule.GetDefect()) }
