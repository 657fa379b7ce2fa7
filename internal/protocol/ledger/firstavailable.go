package ledger

// IsFirstAvailable reports whether no other pending attempt of the proposal became available before this one.
func (a *Attempt) IsFirstAvailable() bool { return a.proposal.available == a }
