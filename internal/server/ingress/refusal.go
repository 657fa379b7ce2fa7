package ingress

// MayBeOrdered reports whether Prepare has neither found the proposal's decision nor refused it.
func (s *Submission) MayBeOrdered() bool { return s.decidedIndex == nil && s.refusal == nil }

// RefuseUnlessDecided keeps a submission from being ordered. It returns nil if the archive may have the decision:
// Submit then answers with that, or with refusal.
func (s *Submission) RefuseUnlessDecided(refusal error) error {
	switch {
	case s.isKeyUnchecked:
		return errRestoringEntries
	case s.isComplete():
		return refusal
	}
	s.refusal, s.encoded = refusal, nil
	return nil
}
