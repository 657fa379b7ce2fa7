package ledger

// findWaivedLineage returns the lineage whose minimum does not apply in the domain, or "".
func (l *Ledger) findWaivedLineage(*domain) string { return "" }

// listAwaitedLineages returns the lineages for whose return the domain waits.
func (l *Ledger) listAwaitedLineages(*domain) []string { return nil }
