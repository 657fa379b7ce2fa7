package health

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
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

func TestUnreadableSampleIsAProblem(t *testing.T) {
	status := &pb.GetStatusResponse{Ready: true, LogSize: 100, Archive: &pb.ArchiveStatus{FirstRetainedIndex: 10}}
	source, errInvalid := mockSource{genesistest.New(4, signingtest.Verifier{}).Log, status, 4}, errors.New("invalid entry")
	for failingIndex, isProblem := range map[uint64]bool{9: false, 10: true, 99: true, 100: false} {
		cluster := CollectCluster(t.Context(), source, time.Minute)
		cluster.SampleHistory(t.Context(), func(_ context.Context, index uint64) error {
			if index == failingIndex {
				return errInvalid
			}
			return nil
		}, time.Minute)
		checkProblem(t, cluster, errInvalid.Error(), isProblem)
	}
}
