package bench

import (
	"fmt"
	"testing"
)

func TestGeneratorsDivideTheReaders(t *testing.T) {
	for expected, load := range map[string]Load{
		"[[0 1 2 3 4]]":            {},
		"[[0 3] [1 4] [2]]":        {GeneratorCount: 3},
		"[[] [0 2 4] [1 3]]":       {GeneratorCount: 3, HasController: true},
		"[[] [] [0 2 4] [1 3]]":    {GeneratorCount: 4, ReadingGeneratorCount: 2},
		"[[0] [1] [2] [3] [4] []]": {GeneratorCount: 6},
	} {
		var shares [][]int
		for load.GeneratorIndex = range max(load.GeneratorCount, 1) {
			shares = append(shares, load.listOwnReaders(5))
		}
		if actual := fmt.Sprint(shares); actual != expected {
			t.Errorf("the generators have the readers %s, expected %s", actual, expected)
		}
	}
}
