package storage

import "slices"

// HistoryRange is the history that End contains and Start does not.
type HistoryRange struct{ Start, End Position }

// MarkSkipped precedes SkipTo, and takes the end of the history that is sealed in the peer's snapshot.
// The store has missed the history from its own end to sealedEnd, so no EvictionCandidate includes that.
func (s *Store) MarkSkipped(sealedEnd Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if start := (Position{s.tree.End(), s.height + 1}); sealedEnd.contains(start) {
		s.window.Skipped = append(slices.Clip(s.window.Skipped), HistoryRange{start, sealedEnd})
	}
}

// excludeSkipped returns the parts of history around each skipped range that lies within it.
func (w *window) excludeSkipped(history HistoryRange) (parts []HistoryRange) {
	for _, skipped := range w.Skipped {
		if skipped.Start.contains(history.Start) && history.End.contains(skipped.End) {
			parts, history.Start = append(parts, HistoryRange{history.Start, skipped.Start}), skipped.End
		}
	}
	return append(parts, history)
}

// filterSkipped returns a copy of the skipped ranges for whose End isKept holds.
func (w *window) filterSkipped(isKept func(end Position) bool) []HistoryRange {
	return slices.DeleteFunc(slices.Clone(w.Skipped), func(skipped HistoryRange) bool { return !isKept(skipped.End) })
}
