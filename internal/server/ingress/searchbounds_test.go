package ingress

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	checkedAtMs int64 = 1_800_000_000_000
	timeStepMs  int64 = 20_000
)

// newLogWithLifetime returns a log with an idempotency window of one hour.
func newLogWithLifetime(lifetime time.Duration) *genesis.Log {
	return genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		source.Configuration.Parameters.MaxProposalLifetimeMs = lifetime.Milliseconds()
	}).Log
}

// checkAdmissionAfterCorrection returns an error if an attempt passes its checks, and a correction can then have it admitted before the range of a retry's search.
func checkAdmissionAfterCorrection(lifetime time.Duration) error {
	log := newLogWithLifetime(lifetime)
	for expiresAtMs := checkedAtMs - lifetime.Milliseconds(); expiresAtMs <= checkedAtMs+lifetime.Milliseconds(); expiresAtMs += timeStepMs {
		for boundMs := checkedAtMs - log.GetIdempotencyWindowMs(); boundMs <= checkedAtMs+log.GetIdempotencyWindowMs(); boundMs += timeStepMs {
			isAccepted := checkSearchBounds(log, boundMs, 0, expiresAtMs, checkedAtMs) == nil || checkSearchBounds(log, 0, boundMs, expiresAtMs, checkedAtMs) == nil
			admittedAtMs, firstTimeMs := expiresAtMs-lifetime.Milliseconds(), search.BuildRetryQuery(log, signing.Digest{}, boundMs).GetFirstTimeMs()
			if isAccepted && admittedAtMs < firstTimeMs {
				return fmt.Errorf("the ledger admits expires_at_ms %d at time %d, but the search has first_time_ms %d", expiresAtMs, admittedAtMs, firstTimeMs)
			}
		}
	}
	return nil
}

func TestAttemptInTransitAtACorrectionIsAdmittedWithinTheSearchRange(t *testing.T) {
	require.NoError(t, checkAdmissionAfterCorrection(2*time.Minute))
	require.NoError(t, checkAdmissionAfterCorrection(30*time.Minute))
}

func TestAttemptWithALongLifetimeIsAdmittedWithinTheSearchRange(t *testing.T) {
	knownbug.ExpectFailure(t, "HA1", checkAdmissionAfterCorrection(time.Hour))
}

func TestShortExpiryAndSmallClockSkewAreAccepted(t *testing.T) {
	for lifetime, skew := range map[time.Duration]time.Duration{2 * time.Minute: 28 * time.Minute, time.Hour: 10 * time.Second} {
		boundMs := checkedAtMs + skew.Milliseconds()
		require.NoError(t, checkSearchBounds(newLogWithLifetime(lifetime), boundMs, boundMs, checkedAtMs+10_000, checkedAtMs))
	}
}
