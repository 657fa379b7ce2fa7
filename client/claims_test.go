package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestOnlyTheCurrentCommitteeVouchesForAClaimedEntry(t *testing.T) {
	t.Parallel()
	next, _ := getFixture().ReplaceValidator(23, 24, 0)
	certifyInNextEpoch := alterResponse(func(r *pb.GetDecisionResponse) {
		header := r.GetCertificate().GetCheckpoint().GetHeader()
		header.Epoch = 2
		r.Certificate.Checkpoint = next.CertifyHeader(header)
	})
	for name, test := range map[string]struct {
		resource       string
		hasCertificate bool
		expectedErr    error
	}{"forged entry of a page": {"forged", false, verify.ErrRetiredEpoch}, "true entry of a page": {"a", false, nil}, "true receipt": {"a", true, nil}} {
		// The first validator is stale.
		c, _ := startCluster(t, newMockLog("a"), answerHonestly, certifyInNextEpoch)
		require.NoError(t, c.verifier.AddEpochs(next.Log.ListEpochProofs()...))
		decision := require.Value(c.verifyCertificate(newMockLog(test.resource).buildReceipt(0)))
		if !test.hasCertificate {
			decision.Certificate = nil
		}
		err := c.checkDecisions(newContext(t, testTimeout), []*verify.Decision{decision}, func(*verify.Decision) error { return nil })
		if !errors.Is(err, test.expectedErr) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expectedErr)
		}
	}
}

func TestReadLogRefusesAPageOfARetiredCommittee(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	next, _ := getFixture().ReplaceValidator(23, 24, 0)
	c, _ := startCluster(t, newMockLog("forged"), answerHonestly)
	require.NoError(t, c.verifier.AddEpochs(next.Log.ListEpochProofs()...))
	if resources, err := collectResources(c.ReadLog(newContext(t, unansweredTimeout), 0)); resources != "" || err == nil {
		t.Errorf("read %q with error %v, expected only an error", resources, err)
	}
}

func TestLateGrantPassesOnlyIfALaterAnswerConfirmsIt(t *testing.T) {
	options := verify.GateOptions{AllowSimulation: true, ClaimID: "run"}
	for name, claimChange := range map[string]func(*Client, *verify.Decision) error{
		"repeatable": func(c *Client, commit *verify.Decision) error {
			return getError(c.ClaimChanges(context.Background(), options, commit))
		},
		"once": func(c *Client, commit *verify.Decision) error {
			return getError(c.ClaimOnce(context.Background(), options, commit))
		},
		"exclusive without an authorization": func(c *Client, _ *verify.Decision) error {
			return getError(c.ClaimExclusively(context.Background(), options, nil, ExclusiveClaim{}))
		},
		"exemptions": func(c *Client, _ *verify.Decision) error {
			answer, err := c.ClaimExemptions(context.Background(), "run", "exempt resources")
			if err == nil && answer.Entry.GetClaim().GetDenial() != pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED {
				return errors.New("the later answer is a denial")
			}
			return err
		},
		"exclusive": func(c *Client, commit *verify.Decision) error {
			return getError(c.ClaimExclusively(context.Background(), options, commit, ExclusiveClaim{}))
		},
	} {
		for _, test := range []struct {
			delay       time.Duration
			laterDenial pb.ClaimDenial
			passes      bool
		}{
			{19 * time.Second, pb.ClaimDenial_CLAIM_DENIAL_EXPIRED, true},
			{21 * time.Second, pb.ClaimDenial_CLAIM_DENIAL_EXPIRED, false},
			{21 * time.Second, pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED, !strings.HasPrefix(name, "exclusive")},
		} {
			synctest.Test(t, func(t *testing.T) {
				shared, delay := newMockLog("a"), test.delay
				c, _ := newInProcessCluster(shared, alterResponse(func(*pb.SubmitClaimResponse) {
					time.Sleep(delay)
					shared.claimDenial, delay = test.laterDenial, 0
				}))
				commit := &verify.Decision{Outcome: pb.Outcome_OUTCOME_COMMITTED, Configuration: getFixture().Log, Entry: &pb.Entry{LedgerTimeMs: time.Now().UnixMilli()}}
				if err := claimChange(c, commit); (err == nil) != test.passes {
					t.Errorf("%s: the error is %v with %+v", name, err, test)
				}
			})
		}
	}
}

// V5-314. A retired committee has signed the receipt, so its check needs a request.
func TestCheckAfterAClaimSendsRequestsOnlyInALaterEpoch(t *testing.T) {
	t.Parallel()
	next, _ := getFixture().ReplaceValidator(23, 24, 0)
	c, _ := startCluster(t, newMockLog("a"), answerHonestly)
	require.NoError(t, c.verifier.AddEpochs(next.Log.ListEpochProofs()...))
	decision := &verify.Decision{Outcome: pb.Outcome_OUTCOME_COMMITTED, Configuration: getFixture().Log, Entry: &pb.Entry{LedgerTimeMs: time.Now().UnixMilli()}}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	checkAfterClaim := func(checkedEpoch uint64) error {
		return c.checkAfterClaim(canceled, verify.GateOptions{AllowSimulation: true}, []*verify.Decision{decision}, decision, checkedEpoch)
	}
	require.NoError(t, checkAfterClaim(2))
	require.ErrorIs(t, checkAfterClaim(1), context.Canceled)
}

// V5-318. The precondition fails from its second check on.
func TestLateGrantRepeatsItsPrecondition(t *testing.T) {
	for delay, expectedErr := range map[time.Duration]error{19 * time.Second: nil, 21 * time.Second: verify.ErrRestricted} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := newInProcessCluster(newMockLog("a"), alterResponse(func(*pb.SubmitClaimResponse) {
				time.Sleep(delay)
				delay = 0
			}))
			var checkErr error
			precondition := &Precondition{Check: func(context.Context) (err error) {
				err, checkErr = checkErr, verify.ErrRestricted
				return err
			}}
			require.NoError(t, precondition.Confirm(t.Context()))
			commit := &verify.Decision{Outcome: pb.Outcome_OUTCOME_COMMITTED, Configuration: getFixture().Log, Entry: &pb.Entry{LedgerTimeMs: time.Now().UnixMilli()}}
			if _, err := c.ClaimChangesIf(t.Context(), verify.GateOptions{AllowSimulation: true}, precondition, commit); !errors.Is(err, expectedErr) {
				t.Errorf("the error is %v, expected %v", err, expectedErr)
			}
		})
	}
}
