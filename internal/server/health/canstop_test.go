package health

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

// editedSource has ready validators with complete histories, whose statuses pass through edit. It reports false for an
// unreachable validator.
type editedSource struct {
	mockSource
	edit func(index int, status *pb.GetStatusResponse) bool
}

func (s editedSource) GetStatus(ctx context.Context, index int) (*pb.GetStatusResponse, error) {
	status := require.Value(s.mockSource.GetStatus(ctx, index))
	if status.HistoryComplete = true; !s.edit(index, status) {
		return nil, errors.New("connection refused")
	}
	return status, nil
}

// With 64 validators, the quorum is 43, the threshold 49 and each minimum 3. Any 22 shards restore the history, f is 5,
// and lineage-0 has the multiples of 8.
func TestValidatorCanStopOnlyWhileEverythingContinues(t *testing.T) {
	t.Parallel()
	log := genesistest.New(64, signingtest.Verifier{}).Log
	type edit = func(int, *pb.GetStatusResponse) bool
	stopFirst := func(count int) edit {
		return func(index int, _ *pb.GetStatusResponse) bool { return index == 0 || index > count }
	}
	stopLineage := func(count int) edit {
		return func(index int, _ *pb.GetStatusResponse) bool { return index == 0 || index%8 != 0 || index > 8*count }
	}
	limitComplete := func(count int) edit {
		return func(index int, status *pb.GetStatusResponse) bool {
			status.HistoryComplete = index <= count
			return true
		}
	}
	for name, test := range map[string]struct {
		edit     edit
		obstacle string
	}{
		"healthy":             {stopFirst(0), ""},
		"at the threshold":    {stopFirst(14), ""},
		"below the threshold": {stopFirst(15), "would keep the weight 48, and its threshold is 49"},
		"below the quorum":    {stopFirst(21), "42 ready validators would remain, and ordering needs 43"},
		"at the minimum":      {stopLineage(4), ""},
		"below the minimum":   {stopLineage(5), "would miss the minimum of lineage-0"},
		"enough shards":       {limitComplete(27), ""},
		"too few shards":      {limitComplete(26), "26 validators with a complete history would remain"},
		"not ready": {func(index int, status *pb.GetStatusResponse) bool {
			status.Ready = stopLineage(5)(index, nil)
			return true
		}, "minimum of lineage-0"},
		"failed judge": {func(index int, status *pb.GetStatusResponse) bool {
			if index == 40 {
				status.JudgeFault = "no answer"
			}
			return stopLineage(4)(index, nil)
		}, "minimum of lineage-0"},
		"unresponsive": {func(index int, status *pb.GetStatusResponse) bool {
			status.UnresponsiveValidators = []string{"validator-63"}
			return stopFirst(20)(index, nil)
		}, "ordering needs 43"},
		"epoch ends": {func(_ int, status *pb.GetStatusResponse) bool {
			status.OrderedEpoch = 2
			return true
		}, "epoch 1 is ending"},
		"unreachable": {func(int, *pb.GetStatusResponse) bool { return false }, "all 64 endpoints are unreachable"},
	} {
		cluster := CollectCluster(t.Context(), editedSource{mockSource{log: log}, test.edit}, time.Minute)
		check := require.Value(cluster.CheckStop("validator-0"))
		obstacles := strings.Join(check.Obstacles, "\n")
		if check.CanStop != (test.obstacle == "") || !strings.Contains(obstacles, test.obstacle) {
			t.Errorf("%s: the result is %+v, expected the obstacle %q", name, check, test.obstacle)
		}
		absent := []string{"validator-8", "validator-16", "validator-24", "validator-32"}
		if name == "at the minimum" && !slices.Equal(check.Absent, absent) {
			t.Errorf("%s: the absent validators are %q", name, check.Absent)
		}
		_, err := cluster.CheckStop("validator-64")
		require.ErrorContains(t, err, "is not a validator")
	}
}
