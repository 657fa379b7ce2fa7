package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/internal/server/voting"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// screeningPrefix begins the text of a rejection that a validator gives without its judge.
const screeningPrefix = "The validator itself found obligation"

// formatRationale returns the text of a simulated judge.
func formatRationale(validator int, proposalID signing.Digest) string {
	return fmt.Sprintf("validator %d on %s", validator, proposalID)
}

type judgedCase struct {
	validator  int
	proposalID signing.Digest
}

// recordTexts notes each text of a judge, after all changes by a test.
func (p *process) recordTexts(judgeCase voting.JudgeFunc) voting.JudgeFunc {
	return func(judged *justification.Case, done func(judge.Judgment, error)) {
		key := judgedCase{p.validator, judged.ProposalID}
		judgeCase(judged, func(judgment judge.Judgment, err error) {
			if err == nil {
				p.checker.texts[key] = append(p.checker.texts[key], judgment.Rationale)
			}
			done(judgment, err)
		})
	}
}

// signedText is the rationale of one vote on an entry. It has a query for each ballot with that vote.
type signedText struct {
	decision *verify.Decision
	author   *node
	queries  []rationale.Query
}

func (t signedText) isInline() bool {
	return slices.ContainsFunc(t.queries, func(query rationale.Query) bool { return query.InlineBallot != nil })
}

// listSignedTexts reads the full certificates, as a client does.
// It fails if an honest verdict lacks the text that its judge gave.
func (s *simulation) listSignedTexts(decisions ...*verify.Decision) (texts []signedText) {
	requireNoError(s.checker.visitFullCertificates(decisions, 0, func(certificate *pb.Certificate) {
		decision, queries := s.checker.entries[certificate.GetEntry().GetIndex()], require.Value(
			rationale.ListQueries(certificate),
		)
		for voter, record := range decision.Configuration.Validators {
			text := signedText{decision: decision, author: s.nodes[getMemberNumber(record)]}
			text.queries = slices.DeleteFunc(
				slices.Clone(queries),
				func(query rationale.Query) bool { return query.Voter != voter },
			)
			judged := s.checker.texts[judgedCase{text.author.validator, decision.ProposalID}]
			hasVerdict := decision.Endorsers.Contains(voter) || decision.Rejecters.Contains(voter)
			if len(text.queries) > 0 {
				texts = append(texts, text)
			} else if hasVerdict && !text.author.isByzantine && len(judged) > 0 && !slices.Contains(judged, "") {
				s.failf("the vote of %v on entry %d has no rationale", text.author, decision.Index)
			}
		}
	}))
	return texts
}

// findSignedText returns a value without queries unless the entry has a text of author.
func (s *simulation) findSignedText(decision *verify.Decision, author int) signedText {
	for _, text := range s.listSignedTexts(decision) {
		if text.author.validator == author {
			return text
		}
	}
	return signedText{}
}

// checkContent accepts a truncated text only with allowsTruncatedTexts.
func (t signedText) checkContent(content []byte) {
	s := t.author.simulation
	prefix, isTruncated := strings.CutSuffix(string(content), rationale.TruncationMarker)
	if isTruncated && !s.allowsTruncatedTexts && !t.author.isByzantine {
		s.failf("the rationale of %v on entry %d is truncated to %.100q", t.author, t.decision.Index, content)
	}
	isJudged := slices.ContainsFunc(
		s.checker.texts[judgedCase{t.author.validator, t.decision.ProposalID}],
		func(judged string) bool {
			return judged == prefix || isTruncated && strings.HasPrefix(judged, prefix)
		},
	)
	if !isJudged && !strings.HasPrefix(prefix, screeningPrefix) && !t.author.isByzantine {
		s.failf(
			"the rationale of %v on entry %d is %.100q, which its judge never gave",
			t.author,
			t.decision.Index,
			content,
		)
	}
}

// checkRationalesAreReadable reads the text of every vote on the decisions through a running honest node other than its
// author. A liar's text may be absent, but its vote must not name a durable bundle that cannot be restored.
func (s *simulation) checkRationalesAreReadable(decisions ...*verify.Decision) (contents [][]byte) {
	decisions = slices.DeleteFunc(
		slices.Clone(decisions),
		func(decision *verify.Decision) bool { return s.isRedacted(decision.Entry) },
	)
	textsByAuthor, remainingCount := make([][]signedText, len(s.nodes)), 0
	for _, text := range s.listSignedTexts(decisions...) {
		textsByAuthor[text.author.index], remainingCount = append(
			textsByAuthor[text.author.index],
			text,
		), remainingCount+1
	}
	var readTexts func(reader *node, texts []signedText)
	readTexts = func(reader *node, texts []signedText) {
		if len(texts) == 0 {
			return
		}
		reader.process.replica.FindRationale(texts[0].queries, func(found rationale.Text, err error) {
			switch text := texts[0]; {
			case err == nil:
				text.checkContent(found.Content)
				contents = append(contents, found.Content)
			case errors.Is(err, archive.ErrPruned) && s.isExpired(text.decision.Index):
			case errors.Is(err, rationale.ErrNotDurable) &&
				(text.author.isByzantine || s.isExpired(text.decision.Index)):
			default:
				s.failf(
					"the rationale of %v on entry %d is unreadable at %v: %v",
					text.author,
					text.decision.Index,
					reader,
					err,
				)
			}
			remainingCount--
			s.runAfter(0, func() { readTexts(reader, texts[1:]) })
		})
	}
	for author, texts := range textsByAuthor {
		if len(texts) > 0 {
			readTexts(s.selectReader(author, texts[len(texts)-1].decision), texts)
		}
	}
	for remainingCount > 0 {
		earlierCount := remainingCount
		s.runUntil(repairTimeout, 2*time.Millisecond, func() error {
			if remainingCount == earlierCount {
				return fmt.Errorf("%d reads of rationales have not ended", remainingCount)
			}
			return nil
		})
	}
	return contents
}

// selectReader waits for the first honest node after author that serves the decision.
func (s *simulation) selectReader(author int, decision *verify.Decision) (reader *node) {
	s.runUntil(repairTimeout, 2*time.Millisecond, func() error {
		for offset := 1; offset < len(s.nodes); offset++ {
			reader = s.nodes[(author+offset)%len(s.nodes)]
			if p := reader.process; p != nil && !p.isPaused && !reader.isByzantine && reader.isInLatestCommittee() &&
				p.epoch.GetEpoch() == s.checker.verifier.GetLatestEpoch().
					GetEpoch() &&
				p.replica.GetView().GetLogSize() > decision.Index {
				return nil
			}
		}
		return fmt.Errorf("no honest node other than node %d serves entry %d", author, decision.Index)
	})
	return reader
}

// searchRationale runs queries to their end.
func (n *node) searchRationale(queries ...rationale.Query) (content []byte, result error) {
	obstacle := fmt.Errorf("a search for a rationale at %v has not ended", n)
	n.process.replica.FindRationale(
		queries,
		func(text rationale.Text, err error) { obstacle, content, result = nil, text.Content, err },
	)
	n.runUntil(repairTimeout, 2*time.Millisecond, func() error { return obstacle })
	return content, result
}

// replaceKeys returns copies of queries with the key of evidence.
func replaceKeys(queries []rationale.Query, evidence *bundle.Bundle) []rationale.Query {
	queries = slices.Clone(queries)
	for index := range queries {
		queries[index].Key = rationale.DeriveKey(evidence)
	}
	return queries
}

// findRationale reads the author's text as the API does: with the key of the evidence that the node can retrieve.
func (n *node) findRationale(decision *verify.Decision, author int) error {
	text := n.findSignedText(decision, author)
	if len(text.queries) == 0 {
		return fmt.Errorf("%w: entry %d has no text of validator %d", rationale.ErrNotDurable, decision.Index, author)
	}
	content, err := n.searchRationale(text.queries...)
	if err == nil {
		text.checkContent(content)
	}
	return err
}

// checkRationaleShardsAreDurable applies to a share of the honest ballots of every simulation.
func (c *checker) checkRationaleShardsAreDurable(p *process, signed *pb.SignedBallot) {
	body := require.Value(ballot.Decode(signed))
	if len(body.GetRationaleAcknowledgements()) == 0 || p.disk.hasDamage || !c.drawChance(2*c.durabilityCheckRate) {
		return
	}
	store, _ := c.recoverDurableState(p)
	heights := require.Value(ballot.DecodeRationaleAcknowledgements(nil, body.GetRationaleAcknowledgements()))
	for _, acknowledged := range heights {
		for _, block := range c.blocksByHeight[acknowledged.Height] {
			batch := ledger.DecodeBatch(block.GetPayload())
			if batch.RationalesDigest != acknowledged.ListDigest {
				continue
			}
			for offset, announced := range batch.Rationales[:min(len(batch.Rationales), 8*len(acknowledged.Stored))] {
				if acknowledged.Stored[offset/8]>>(offset%8)&1 != 0 &&
					!p.hasShard(store, p.epoch.GetEpoch(), announced.BuildEncoding()) {
					c.failf(
						"%v acknowledged batch %d of block %d before its shard was durable",
						p,
						offset,
						acknowledged.Height,
					)
				}
			}
		}
	}
}
