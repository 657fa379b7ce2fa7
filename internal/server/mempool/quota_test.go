package mempool

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

const (
	author = 1
	// pipelineDepth is the number of blocks that a leader has proposed and not executed.
	pipelineDepth = 3
)

// quotaChain executes the blocks of one leader.
type quotaChain struct {
	*genesistest.Fixture
	quotas
	state *execution.SpeculativeLedger
}

func (c *quotaChain) signBallot(sequence uint64, sizeBytes int) *pb.SignedBallot {
	body := signing.Marshal(&pb.Ballot{Version: signing.FormatVersion, Validator: author, Sequence: sequence, Statements: make([]byte, sizeBytes)})
	return &pb.SignedBallot{Body: body, Signature: c.Validators[author].Sign(ballot.BuildMessage(c.Log.Committee.Scope, body))}
}

func (c *quotaChain) executeBlock(payload []byte) (isLeaderFaulty bool) {
	header := &pb.BlockHeader{Height: c.height + 1, Checkpoint: &pb.Checkpoint{Height: max(c.height+1, pipelineDepth) - pipelineDepth}}
	batch := ledger.DecodeBatch(payload)
	c.prepareBlock(c.state, header)
	return c.chargeBlock(c.state, &pb.Block{Header: header, Payload: payload}, batch, c.state.Execute(header, batch))
}

func newQuotaChain() *quotaChain {
	fixture := genesistest.New(4, signingtest.Verifier{})
	return &quotaChain{Fixture: fixture, quotas: quotas{accounts: make([]account, 4)}, state: &execution.SpeculativeLedger{Ledger: ledger.New(fixture.Log)}}
}

func TestOnlyALeaderThatIgnoresAQuotaIsReported(t *testing.T) {
	require.SkipIfShort(t)
	for name, buildBallot := range map[string]func(*quotaChain) *pb.SignedBallot{
		"large ballots": func(c *quotaChain) *pb.SignedBallot { return c.signBallot(c.height+1, 100<<10) },
		"replays":       func(c *quotaChain) *pb.SignedBallot { return c.signBallot(1, 100<<10) },
		"invalid signatures": func(c *quotaChain) *pb.SignedBallot {
			return &pb.SignedBallot{Body: c.signBallot(c.height+1, 0).GetBody(), Signature: make([]byte, signing.SignatureSize)}
		},
	} {
		for _, ignoresQuota := range []bool{false, true} {
			c, isViolation, orderedCount := newQuotaChain(), false, 0
			// permissions holds what the leader knew when it proposed each block that is not yet executed.
			permissions := make([]bool, pipelineDepth)
			for range 300 {
				var ballots []*pb.SignedBallot
				if permissions[0] || ignoresQuota {
					ballots, orderedCount = append(ballots, buildBallot(c)), orderedCount+1
				}
				isViolation = c.executeBlock(ballot.EncodePayload(ballots)) || isViolation
				permissions = append(permissions[1:], c.allowsUnverified(author))
			}
			if isViolation != ignoresQuota || (!ignoresQuota && orderedCount > 60) {
				t.Errorf("%s: a leader with ignoresQuota = %t orders %d ballots, and isViolation = %t", name, ignoresQuota, orderedCount, isViolation)
			}
		}
	}
}

func TestPayloadThatIsNotBallotsIsReportedAtOnce(t *testing.T) {
	if !newQuotaChain().executeBlock(make([]byte, 1024)) {
		t.Error("the leader is not reported for 1024 bytes that hold no ballot")
	}
}

func TestSmallBallotsInEveryBlockStayWithinTheQuota(t *testing.T) {
	c := newQuotaChain()
	for range 5000 {
		isViolation := c.executeBlock(ballot.EncodePayload([]*pb.SignedBallot{c.signBallot(c.height+1, 1024)}))
		if isViolation || !c.allowsUnverified(author) || !c.allowsAttempts(author) {
			t.Fatalf("at height %d, isViolation = %t and the account is %+v", c.height, isViolation, c.accounts[author])
		}
	}
}

func TestInvalidSignaturesOfMoreThanTAuthorsAreAttributedToTheLeader(t *testing.T) {
	c := newQuotaChain()
	for validator, isViolationExpected := range []bool{false, true} {
		body := signing.Marshal(&pb.Ballot{Version: signing.FormatVersion, Validator: uint32(validator), Sequence: 1})
		payload := ballot.EncodePayload([]*pb.SignedBallot{{Body: body, Signature: make([]byte, signing.SignatureSize)}})
		if isViolation := c.executeBlock(payload); isViolation != isViolationExpected {
			t.Errorf("after invalid signatures of %d of 4 validators, isViolation = %t, expected %t", validator+1, isViolation, isViolationExpected)
		}
	}
}
