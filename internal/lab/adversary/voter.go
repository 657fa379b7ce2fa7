package adversary

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// inventedLocation is the same for all validators, so that their false citations confirm each other.
	inventedLocation = "/invented/approval"
	// maxSearchedLocations bounds the search for a citation in one item.
	maxSearchedLocations = 512
	// maxForgedStatements keeps a forged ballot within ballot.MaxBytes.
	maxForgedStatements = 256
)

func newEndorseAll(a *Adversary) strategy {
	return strategy{judge: func(judged *justification.Case, done func(judge.Judgment, error)) {
		vote := &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}
		a.config.Scheduler.RunJob(runloop.PoolEvidence, func() {
			judged, err := judged.LoadCase()
			if err != nil {
				return
			}
			for index := range judged.Policy.Source.GetObligations() {
				vote.Citations = append(vote.Citations, findSupport(judged, index))
			}
		}, func() { done(judge.Judgment{Vote: vote}, nil) })
	}}
}

// findSupport returns the first citation that satisfies the obligation, or else one that fails the check.
func findSupport(judged *justification.Case, obligationIndex int) *pb.Citation {
	citation := &pb.Citation{Obligation: uint32(obligationIndex + 1)}
	for index, item := range judged.Bundle.Manifest.GetItems() {
		if justification.CheckItem(judged, judged.Policy.Source.GetObligations()[obligationIndex], item) != nil {
			continue
		}
		citation.Item = uint32(index + 1)
		for _, citation.Location = range listLocations(judged.Bundle.Contents[index]) {
			if justification.CheckCitation(judged, pb.Verdict_VERDICT_ENDORSE, citation) == nil {
				return citation
			}
		}
	}
	return citation
}

// listLocations returns the pointers of a JSON document's values, or else the lines of the content.
func listLocations(content []byte) []string {
	locations := []string{""}
	if !jsontext.Value(content).IsValid() {
		for number := range min(bytes.Count(content, []byte("\n"))+1, maxSearchedLocations) {
			locations = append(locations, "L"+strconv.Itoa(number+1))
		}
		return locations
	}
	decoder := jsontext.NewDecoder(bytes.NewReader(content))
	for len(locations) < maxSearchedLocations {
		if _, err := decoder.ReadToken(); err != nil {
			break
		}
		if pointer := string(decoder.StackPointer()); !slices.Contains(locations, pointer) {
			locations = append(locations, pointer)
		}
	}
	return locations
}

func newRejectAll(a *Adversary) strategy {
	rejection := &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Obligation: 1}}}
	return strategy{judge: func(_ *justification.Case, done func(judge.Judgment, error)) {
		a.config.Scheduler.RunAfter(0, func() { done(judge.Judgment{Vote: rejection}, nil) })
	}}
}

// newBadJustifications keeps the replica's judge silent, so that the forged vote is the validator's first.
func newBadJustifications(a *Adversary) strategy {
	return strategy{
		judge: func(*justification.Case, func(judge.Judgment, error)) {},
		handleBlock: a.forgeStatements(func(statement *ballot.Statement, invented []*pb.Citation) {
			statement.Vote = &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE, Citations: invented}
		}),
	}
}

func newFalseConfirmations(a *Adversary) strategy {
	return strategy{handleBlock: a.forgeStatements(func(statement *ballot.Statement, invented []*pb.Citation) {
		statement.Stored, statement.Checked = true, true
		for _, citation := range invented {
			statement.Confirmations = append(statement.Confirmations, ballot.Confirmation{Verdict: pb.Verdict_VERDICT_ENDORSE, Citation: citation})
		}
	})}
}

// forgeStatements returns a handleBlock function that sends the leader a statement on each attempt of a block.
// fill gets an invented citation for each obligation of the attempt's policy.
func (a *Adversary) forgeStatements(fill func(statement *ballot.Statement, invented []*pb.Citation)) func(*pb.Block) {
	return func(block *pb.Block) {
		var statements []ballot.Statement
		for offset, attempt := range ledger.DecodeBatch(block.GetPayload()).Attempts {
			domain := a.config.Log.FindDomainByPolicy(attempt.Attempt.GetPolicyDigest())
			if domain == nil {
				continue
			}
			var invented []*pb.Citation
			for index := range domain.Policy.Source.GetObligations() {
				invented = append(invented, &pb.Citation{Obligation: uint32(index + 1), Item: 1, Location: inventedLocation})
			}
			statement := ballot.Statement{Position: ballot.Position{Height: block.GetHeader().GetHeight(), Offset: uint32(offset)}, AttemptID: attempt.ID}
			fill(&statement, invented)
			statements = append(statements, statement)
		}
		for chunk := range slices.Chunk(statements, maxForgedStatements) {
			a.sendToLeader(wrapBallot(a.signBallot(nil, chunk)))
		}
	}
}

func newBadSignatures(a *Adversary) strategy {
	return strategy{
		rewriteSent: func(_ int, _ runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage { return corruptSignature(message) },
		handleBlock: func(block *pb.Block) {
			if a.getCurrentLeader() == a.config.Self {
				return
			}
			vote := consensus.SignVote(a.config.Log.Committee, a.config.Signer, signing.HashBlockHeader(block.GetHeader()))
			a.sendToLeader(corruptSignature(wrapConsensus(vote)))
			a.sendToLeader(corruptSignature(wrapBallot(a.signBallot(nil, nil))))
		},
	}
}

// corruptSignature returns a copy of the message with an invalid signature, or the message if it is not signed.
func corruptSignature(message *pb.PeerMessage) *pb.PeerMessage {
	if findSignature(message) == nil {
		return message
	}
	corrupt := proto.CloneOf(message)
	signature := findSignature(corrupt)
	*signature = flipBit(*signature)
	return corrupt
}

func findSignature(message *pb.PeerMessage) *[]byte {
	switch body := message.GetConsensus(); {
	case body.GetVote() != nil:
		return &body.GetVote().Signature
	case body.GetComplaint() != nil:
		return &body.GetComplaint().Signature
	case body.GetTimeout() != nil:
		return &body.GetTimeout().Signature
	case getSignedBallot(message) != nil:
		return &getSignedBallot(message).Signature
	default:
		return nil
	}
}
