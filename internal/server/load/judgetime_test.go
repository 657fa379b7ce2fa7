package load

import (
	"testing"
	"time"
)

func TestJudgeTimeShowsASlowJudgeBeforeItsFirstAnswer(t *testing.T) {
	t.Parallel()
	queue := NewJudgeQueue(func() int { return 0 })
	first, second := &Call{Start: func() {}}, &Call{Start: func() {}}
	queue.AddCall(first, time.Second)
	queue.AddCall(second, 3*time.Second)
	if judgeTime := queue.GetJudgeTime(5 * time.Second); judgeTime != 3*time.Second {
		t.Errorf("GetJudgeTime() = %v beside calls of 4s and 2s, expected 3s", judgeTime)
	}
	queue.FinishCall(first, nil, 5*time.Second)
	queue.FinishCall(second, nil, 7*time.Second)
	if judgeTime := queue.GetJudgeTime(time.Hour); judgeTime != 4*time.Second {
		t.Errorf("GetJudgeTime() = %v after two calls of 4s, expected 4s", judgeTime)
	}
}
