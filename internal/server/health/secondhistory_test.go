package health

import (
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestSecondHistoryIsAProblemOnceMoreThanFValidatorsReportIt(t *testing.T) {
	log, status := genesistest.New(16, signing.Ed25519Verifier{}).Log, &pb.GetStatusResponse{Ready: true, SecondHistory: "two roots"}
	for _, reportCount := range []int{0, log.ByzantineCount, log.ByzantineCount + 1} {
		cluster := CollectCluster(t.Context(), mockSource{log, status, reportCount}, time.Minute)
		hasProblem := strings.Contains(strings.Join(cluster.ListProblems(), "\n"), "two roots")
		hasWarning := strings.Contains(strings.Join(cluster.ListWarnings(), "\n"), "two roots")
		if hasProblem != (reportCount > log.ByzantineCount) || hasWarning != (reportCount > 0 && !hasProblem) {
			t.Errorf("%d reports with f = %d give problems %q and warnings %q", reportCount, log.ByzantineCount, cluster.ListProblems(), cluster.ListWarnings())
		}
	}
}
