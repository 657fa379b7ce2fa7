package client

import "slices"

// GetFirstRetainedIndex returns the highest index below which more than f validators report that retention has deleted all entries.
func (s Survey) GetFirstRetainedIndex() uint64 {
	var claims []uint64
	for _, status := range s.ListHistoryStatuses() {
		claims = append(claims, status.GetArchive().GetFirstRetainedIndex())
	}
	slices.Sort(claims)
	return claims[len(claims)-1-s.Epoch.ByzantineCount]
}
