package load

import (
	"errors"
	"testing"
	"time"
)

func TestEndOfAConcealedCallStartsNoOtherCall(t *testing.T) {
	for _, callErr := range []error{nil, errors.New("the agent has failed on the case")} {
		queue, concealed, startedCount := NewJudgeQueue(func() int { return 2 }), &Call{IsConcealed: true, Start: func() {}}, 0
		if queue.AddCall(concealed, 0); queue.CanConcealCall(0) {
			t.Fatal("concealed calls may take both slots, expected one")
		}
		for range 2 {
			queue.AddCall(&Call{Deadline: time.Hour, Start: func() { startedCount++ }}, 0)
		}
		queue.FinishCall(concealed, callErr, time.Second)
		if queue.Tick(2 * time.Second); startedCount != 1 {
			t.Fatalf("%d calls have started before RevealCall, expected 1", startedCount)
		}
		if queue.RevealCall(concealed, 3*time.Second); startedCount != 2 || queue.concealedCount != 0 {
			t.Fatalf("after RevealCall, %d calls have started and %d are concealed, expected 2 and 0", startedCount, queue.concealedCount)
		}
	}
}
