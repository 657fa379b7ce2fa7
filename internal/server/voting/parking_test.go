package voting

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/signing"
)

// V6-210.
func TestRemovedTasksAreFreedBehindAParkedOne(t *testing.T) {
	t.Parallel()
	v := &Voter{tasks: map[signing.Digest]*task{}, judgeQueue: load.NewJudgeQueue(func() int { return 0 })}
	var tasks []weak.Pointer[task]
	for number := range 6 {
		parked := &task{id: signing.Digest{byte(number)}}
		v.tasks[parked.id], tasks = parked, append(tasks, weak.Make(parked))
		v.parked[1].appendTask(parked, time.Duration(1+number)*time.Second)
	}
	removed := []int{1, 2, 5}
	for _, number := range removed {
		v.removeTask(signing.Digest{byte(number)})
	}
	runtime.GC()
	for number, pointer := range tasks {
		if isFreed := pointer.Value() == nil; isFreed != slices.Contains(removed, number) {
			t.Fatalf("task %d is freed: %t, expected that only of the tasks %v", number, isFreed, removed)
		}
	}
	v.activateParked(4 * time.Second)
	if expected := []*task{tasks[0].Value(), tasks[3].Value()}; !slices.Equal(v.orderedTasks, expected) {
		t.Fatalf("%d tasks are active, expected the tasks 0 and 3", len(v.orderedTasks))
	}
	if list := v.parked[1]; list.first != tasks[4].Value() || list.last != list.first {
		t.Fatal("the list does not consist of task 4")
	}
}
