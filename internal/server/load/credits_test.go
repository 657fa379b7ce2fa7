package load

import (
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestOldCreditShowsNeitherAnOverloadNorAnActiveIngress(t *testing.T) {
	t.Parallel()
	for age, expected := range map[time.Duration]int{activityLifetime: 1, activityLifetime + 1: 0} {
		credits := NewCredits(0, 4)
		credits.RecordBallot(1, 1, &pb.Credit{Overloaded: true, StorageDelayMs: 100}, 0)
		credits.UpdateOwn(&pb.Credit{}, 0, age)
		overloadedCount, activeCount := credits.CountOverloaded(), len(credits.ListStorageDelays())
		if overloadedCount != expected || activeCount != expected {
			t.Errorf("at age %v, %d validators are overloaded and %d active, expected %d",
				age, overloadedCount, activeCount, expected)
		}
	}
}
