package voting

// admitItems reports whether the validator may state its check of an ordered attempt. It refuses a redacted item, so that
// a stale or lying ingress cannot add an entry with it after the search that follows a redaction.
func (v *Voter) admitItems(t *task) bool {
	if v.config.Finalized.GetGovernance().CheckItemsNotRedacted(t.manifest) != nil && !v.config.Speculative.IsAvailable(t.proposalID) {
		return false
	}
	t.manifest = nil
	return true
}
