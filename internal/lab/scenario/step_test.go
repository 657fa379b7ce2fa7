package scenario

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestBehaviorMixGivesEachTargetASetAndEachSetATarget(t *testing.T) {
	step := Step{Behaviors: []string{"all"}, BehaviorMix: [][]string{{"a"}, {"b", "c"}, {"d"}}}
	for targetCount, expected := range map[int]string{
		1: "[[all a b c d]]",
		2: "[[all a d] [all b c]]",
		4: "[[all a] [all b c] [all d] [all a]]",
	} {
		var assigned [][]string
		for index := range targetCount {
			assigned = append(assigned, step.selectMix(index, targetCount).Behaviors)
		}
		if fmt.Sprint(assigned) != expected {
			t.Errorf("%d targets get %v, expected %s", targetCount, assigned, expected)
		}
	}
}

func TestNextLeadersFollowTheRotation(t *testing.T) {
	log := newTestLog(t)
	log.ByzantineCount = 2
	selected, err := selectValidators([]Selector{selectNextLeaders}, log, 0, validatorset.Set{})
	if expected := validatorset.New(0, 3); err != nil || selected != expected {
		t.Errorf("selected %v with error %v, expected %v", selected, err, expected)
	}
}
