package health

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

// V6-2.
func TestSharedObjectStoreIsAWarningAndAProblemOnceItStopsEviction(t *testing.T) {
	log := genesistest.New(16, signingtest.Verifier{}).Log
	for _, sharingCount := range []int{1, 2, 10, 11, 16} {
		cluster := &Cluster{Log: log}
		for index, validator := range log.Validators {
			archive := &pb.ArchiveStatus{ObjectStoreId: fmt.Sprint(max(index, sharingCount-1))}
			status := &pb.GetStatusResponse{Validator: validator.GetName(), Archive: archive}
			cluster.Endpoints = append(cluster.Endpoints, Endpoint{Status: status})
		}
		warnings, problems := strings.Join(cluster.ListWarnings(), "\n"), strings.Join(cluster.ListProblems(), "\n")
		if strings.Contains(
			warnings,
			fmt.Sprintf("%d validators share one object store", sharingCount),
		) != (sharingCount > 1) {
			t.Errorf(
				"%d validators in one store give the warnings %q, expected one only for several",
				sharingCount,
				warnings,
			)
		}
		if strings.Contains(problems, "share object stores") != (sharingCount > 10) {
			t.Errorf(
				"%d validators in one store give the problems %q, expected one only above 10",
				sharingCount,
				problems,
			)
		}
	}
}
