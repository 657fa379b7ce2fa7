package health

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/verify"
)

func checkProblem(t *testing.T, cluster *Cluster, text string, isExpected bool) {
	t.Helper()
	if problems := cluster.ListProblems(); strings.Contains(strings.Join(problems, "\n"), text) != isExpected || !isExpected && len(problems) > 0 {
		t.Errorf("problems are %q, expected %q: %t", problems, text, isExpected)
	}
}

func TestArchiveErrorsAreProblemsBeyondWhatLiarsCanReport(t *testing.T) {
	log := genesistest.New(16, signingtest.Verifier{}).Log
	for status, toleratedCount := range map[*pb.ArchiveStatus]int{{ReadError: "segment 7"}: log.ByzantineCount, {BuildError: "segment 7"}: log.Committee.GetFaultTolerance()} {
		for _, count := range []int{toleratedCount, toleratedCount + 1} {
			source := mockSource{log, &pb.GetStatusResponse{Ready: true, Archive: status}, count}
			checkProblem(t, CollectCluster(t.Context(), source, time.Minute), "segment 7", count > toleratedCount)
		}
	}
}

func TestValidatorsOfAnEarlierEpochAreNotReady(t *testing.T) {
	later, _ := genesistest.New(16, signingtest.Verifier{}).ReplaceValidator(15, 16, 0)
	for count, isQuorum := range map[int]bool{2: false, 11: true} {
		cluster := CollectCluster(t.Context(), mockSource{later.Log, &pb.GetStatusResponse{Ready: true, Epoch: 1}, count}, time.Minute)
		if checkProblem(t, cluster, "second history", isQuorum); cluster.ReadyCount != 16-count {
			t.Errorf("ReadyCount is %d, expected %d", cluster.ReadyCount, 16-count)
		}
	}
}

func TestValidatorWithSeveralEndpointsCountsOnce(t *testing.T) {
	log := genesistest.New(4, signingtest.Verifier{}).Log
	source := mockSource{log, &pb.GetStatusResponse{Ready: true, Validator: log.Validators[0].GetName()}, 3}
	checkProblem(t, CollectCluster(t.Context(), source, time.Minute), "2 validators are reachable", true)
}

func TestDomainIsBlockedWithoutAnAttestorOfAnObligation(t *testing.T) {
	log := *genesistest.New(4, signingtest.Verifier{}).Log
	log.Configuration = proto.CloneOf(log.Configuration)
	log.Configuration.Attestors = slices.DeleteFunc(log.Configuration.GetAttestors(), func(attestor *pb.Attestor) bool { return attestor.GetName() == "approval-service" })
	checkProblem(t, CollectCluster(t.Context(), mockSource{log: &log}, time.Minute), "no attestor", true)
}

// mockReader returns err for one index.
type mockReader struct {
	failingIndex uint64
	err          error
}

func (m mockReader) ReadLog(_ context.Context, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return func(yield func(*verify.Decision, error) bool) {
		if firstIndex == m.failingIndex {
			yield(nil, m.err)
		} else {
			yield(&verify.Decision{}, nil)
		}
	}
}

func TestUnreadableSampleIsAProblem(t *testing.T) {
	status := &pb.GetStatusResponse{Ready: true, LogSize: 100, Archive: &pb.ArchiveStatus{FirstRetainedIndex: 10}}
	source, errInvalid := mockSource{genesistest.New(4, signingtest.Verifier{}).Log, status, 4}, errors.New("invalid entry")
	for reader, isProblem := range map[mockReader]bool{
		{10, errInvalid}: true, {99, errInvalid}: true, {0, errInvalid}: false, {10, client.ErrNotFound}: false, {99, client.ErrPermission}: false,
	} {
		cluster := CollectCluster(t.Context(), source, time.Minute)
		cluster.SampleHistory(t.Context(), reader, time.Minute)
		checkProblem(t, cluster, errInvalid.Error(), isProblem)
	}
}
