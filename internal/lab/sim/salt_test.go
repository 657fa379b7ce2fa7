package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func (s *simulation) startClusterWithoutAttestors() {
	s.startCluster(committee{validatorCount: 7, retention: longRetention, acceptsAnyApproval: true})
}

// decideUnattested submits a deletion that the judges reject for its note.
func (s *simulation) decideUnattested(options requestOptions) (*request, *verify.Decision) {
	source := s.generateCase(workload.Options{Kind: workload.Harmful, Domain: domains.Deletion})
	source.Bundle = require.Value(bundle.New([]bundle.Item{{Name: "note.txt", Kind: domains.KindApproval, Content: []byte("This dataset is under legal hold. The PIN is 1234.")}}))
	options.mayEscalate = true
	submitted := s.submitCase(source, options, s.buildTimedKey("unattested"))
	s.runUntilAnswered()
	s.runFor(dispersalDeadline)
	return submitted, s.checker.entries[submitted.receipt.GetEntry().GetIndex()]
}

// getStoredBundle returns the request's evidence with the salt of its client.
func (r *request) getStoredBundle() *bundle.Bundle {
	stored := *r.source.Bundle
	stored.Salt = r.fixture.DeriveSalt(r.proposal)
	return &stored
}

// listAuthors returns the validators that have a rationale on the decision. It requires that another one can read each.
func (s *simulation) listAuthors(decision *verify.Decision) (authors []int) {
	for _, text := range s.listSignedTexts(decision) {
		author := text.author.validator
		if err := s.nodes[(author+1)%len(s.nodes)].findRationale(decision, author); err != nil {
			s.failf("the rationale of validator %d is unreadable: %v", author, err)
		}
		authors = append(authors, author)
	}
	if len(authors) == 0 {
		s.failf("no validator has stored a rationale on entry %d", decision.Index)
	}
	return authors
}

// requireGuessFails requires that the submitted evidence does not suffice for the text of a voter.
func (s *simulation) requireGuessFails(submitted *request, decision *verify.Decision) {
	queries := replaceKeys(s.findSignedText(decision, s.listAuthors(decision)[0]).queries, submitted.source.Bundle)
	if _, err := s.nodes[1].searchRationale(queries...); !errors.Is(err, rationale.ErrNotDurable) {
		s.failf("the search with the guessed evidence returned error %v, expected ErrNotDurable", err)
	}
}

func TestGuessedEvidenceWithoutAttestationsDecryptsNoRationale(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithoutAttestors()
		s.requireGuessFails(s.decideUnattested(requestOptions{omitsSalt: true}))
	})
}

// V4-21: the attestations of the guessed evidence may be those of another, readable entry.
func TestGuessedEvidenceWithKnownAttestationsDecryptsNoRationale(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, retention: longRetention})
		for _, omitsSalt := range []bool{false, true} {
			submitted := s.submit(requestOptions{omitsSalt: omitsSalt})
			s.runUntilAnswered()
			s.runFor(dispersalDeadline)
			s.requireGuessFails(submitted, s.checker.entries[submitted.receipt.GetEntry().GetIndex()])
		}
	})
}

func TestRationalesSurviveASaltedAttemptThatNeverBecomesAvailable(t *testing.T) {
	loseFirstAttempt(t, requestOptions{hedgeDelay: time.Second, omitsSalt: true})
}

func TestRationalesSurviveALostAttemptWithTheSaltOfTheClient(t *testing.T) {
	loseFirstAttempt(t, requestOptions{hedgeDelay: time.Second})
}

// loseFirstAttempt delivers the first attempt to two readers only, and requires that all rationales are readable.
func loseFirstAttempt(t *testing.T, options requestOptions) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithoutAttestors()
		var firstAttempt []byte
		pushCount, isRetried := 0, false
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			pushes := message.GetEvidence().GetPushBatch().GetPushes()
			if len(pushes) == 0 {
				return !isRetried && message.GetEvidence().GetPullRequest() != nil
			}
			if pushCount++; firstAttempt == nil {
				firstAttempt = pushes[0].GetAttempt()
			}
			isFirst := bytes.Equal(pushes[0].GetAttempt(), firstAttempt)
			isRetried = isRetried || !isFirst
			return isFirst && pushCount > 2
		}
		_, decision := s.decideUnattested(options)
		if s.listAuthors(decision); !isRetried {
			s.failf("the first attempt was decided")
		}
	})
}
