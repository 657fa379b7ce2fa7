package drift

import (
	"maps"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Scores holds one cumulative sum (CUSUM) per lineage. It omits the lineages whose score is 0.
type Scores map[string]int

// AddPoints changes a lineage's score, and keeps it between 0 and maxScore.
func (s Scores) AddPoints(lineage string, points, maxScore int) {
	if score := min(s[lineage]+points, maxScore); score > 0 {
		s[lineage] = score
	} else {
		delete(s, lineage)
	}
}

// ListAtLeast returns, in ascending order, the lineages whose score is at least minScore.
func (s Scores) ListAtLeast(minScore int) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(lineage string) bool { return s[lineage] < minScore })
}

// BuildState returns the input of RestoreScores.
func (s Scores) BuildState() (state []*pb.LineageScore) {
	for _, lineage := range s.ListAtLeast(1) {
		state = append(state, &pb.LineageScore{Lineage: lineage, Score: uint32(s[lineage])})
	}
	return state
}

// RestoreScores is the inverse of BuildState.
func RestoreScores(state []*pb.LineageScore) Scores {
	scores := Scores{}
	for _, score := range state {
		scores[score.GetLineage()] = int(score.GetScore())
	}
	return scores
}
