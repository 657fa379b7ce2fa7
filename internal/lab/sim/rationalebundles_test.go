package sim

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// dispersalDeadline is the promised time from a vote to the durability of its rationale.
const dispersalDeadline = 2 * time.Second

func isRationalePush(message *pb.PeerMessage) bool { return message.GetRationale().GetPush() != nil }

// decideOne returns the decision of a new proposal as soon as its client has it.
func (s *simulation) decideOne() *verify.Decision {
	submitted := s.submit(requestOptions{})
	s.runUntilAnswered()
	return s.checker.entries[submitted.receipt.GetEntry().GetIndex()]
}

// queuedText stands for a text that release 0.4 has signed before its dispersal, or that the conversion has queued.
const queuedText = "a text that awaits its dispersal"

// queueRationales gives the node queuedText on each decision.
func (n *node) queueRationales(decisions ...*verify.Decision) {
	for _, decision := range decisions {
		key := rationale.DeriveKey(n.requestsByID[decision.ProposalID].getStoredBundle())
		n.getRunning().store.QueueRationale(key.EncryptText([]byte(queuedText), decision.Entry.GetHeight()))
	}
}

// findQueuedRationale searches as for a vote of an earlier release, whose ballot names no bundle.
func (n *node) findQueuedRationale(decision *verify.Decision, author int) error {
	content, err := n.searchRationale(rationale.Query{Entry: decision.Entry, Voter: author, Digest: sha256.Sum256([]byte(queuedText))})
	if err == nil && string(content) != queuedText {
		n.failf("%v returned the rationale %q, expected %q", n, content, queuedText)
	}
	return err
}

func (s *simulation) checkQueuedRationales(decisions []*verify.Decision, author, reader *node) {
	for _, decision := range decisions {
		if err := reader.findQueuedRationale(decision, author.validator); err != nil {
			s.failf("the queued rationale of %v on entry %d is unreadable: %v", author, decision.Index, err)
		}
	}
}

func TestUnsealedRationaleSurvivesTheLossOfItsAuthor(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithFastJudge()
		decisions := []*verify.Decision{s.decideOne(), s.decideOne(), s.decideOne()}
		s.runFor(dispersalDeadline)
		if sealedSize := s.nodes[2].getArchiveStatus().GetSealedLogSize(); sealedSize > decisions[2].Index {
			s.failf("entry %d is sealed", decisions[2].Index)
		}
		for _, n := range s.nodes[:2] {
			n.eraseDisk()
			n.eraseBucket()
		}
		s.checkRationales(decisions, s.nodes[0], s.nodes[2:3])
	})
}

func TestReaderIsToldThatARationaleIsNotYetDurable(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithFastJudge()
		decision := s.decideOne()
		s.network.dropsMessage = isRationalePush
		s.nodes[0].queueRationales(decision)
		for _, expected := range []error{rationale.ErrNotDurable, nil} {
			s.runFor(5 * time.Second)
			isQueued := s.nodes[0].process.store.IsRationaleQueued(sha256.Sum256([]byte(queuedText)))
			if err := s.nodes[1].findQueuedRationale(decision, 0); !errors.Is(err, expected) || isQueued != (expected != nil) {
				s.failf("the search returned error %v and IsRationaleQueued %t, expected error %v", err, isQueued, expected)
			}
			s.network.dropsMessage = nil
		}
	})
}

func TestQueuedRationalesSurviveEvictionAndAPowerLoss(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		decisions := []*verify.Decision{s.decideOne(), s.decideOne(), s.decideOne()}
		s.network.dropsMessage = isRationalePush
		s.nodes[0].queueRationales(decisions...)
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.nodes)
		stopLoad()
		s.nodes[0].cutPower()
		s.nodes[0].start()
		s.network.dropsMessage = nil
		s.runFor(5 * time.Second)
		s.checkQueuedRationales(decisions, s.nodes[0], s.nodes[1])
	})
}

func TestRationalesThatAreQueuedAtTheEndOfAnEpochAreDispersedBeforeTheHandoverEnds(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.createGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 2)
		s.startNodes()
		decisions := []*verify.Decision{s.decideOne(), s.decideOne(), s.decideOne()}
		s.network.dropsMessage = isRationalePush
		s.nodes[0].queueRationales(decisions...)
		s.nodes[1].queueRationales(decisions...)
		s.operator.changeMembership(spares, s.nodes[:1])
		s.runUntilChanged()
		if s.runFor(30 * time.Second); spares[0].findStatusError() == nil {
			s.failf("the handover has ended while the departed validator offers rationales")
		}
		s.network.dropsMessage = nil
		s.runUntil(repairTimeout, time.Millisecond, spares[0].findStatusError)
		s.nodes[0].retire()
		s.checkQueuedRationales(decisions, s.nodes[0], spares[1])
		s.runFor(2 * dispersalDeadline)
		s.checkQueuedRationales(decisions, s.nodes[1], spares[1])
	})
}

func TestRedactionAfterTheLossOfTheAuthorSparesTheOtherTextsOfItsBundle(t *testing.T) {
	t.Parallel()
	for _, isInline := range []bool{false, true} {
		t.Run(fmt.Sprint("inline=", isInline), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startClusterWithFastJudge()
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					if bytes.Contains(signing.Marshal(message), []byte("validator 0 on ")) {
						s.failf("a peer message has a rationale as plain text")
					}
					return isInline && isRationalePush(message)
				}
				var answerAt time.Duration // Both calls end then, so that one ballot has both votes.
				s.nodes[0].restartWithConfig(func(p *process, config *replica.Config) {
					judgeCase := config.Judge
					config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
						judgeCase(judged, func(judgment judge.Judgment, err error) {
							p.RunAfter(max(answerAt-s.now, 0), func() { done(judgment, err) })
						})
					}
				})
				s.runFor(time.Second)
				s.decideOne() // Lost batches make the later texts inline.
				answerAt = s.now + 300*time.Millisecond
				applyFault(s.nodes[1:], func(n *node) { n.judgeLatency += time.Second }, nil)
				sparedRequest := s.submit(requestOptions{ingress: s.nodes[1]})
				leaked := s.decideLeak()
				s.runFor(5 * time.Second)
				spared := s.checker.entries[sparedRequest.receipt.GetEntry().GetIndex()]
				redacted, reader := s.checker.entries[leaked.receipt.GetEntry().GetIndex()], s.nodes[1]
				secret, neighbor := s.findSignedText(redacted, 0), s.findSignedText(spared, 0)
				if secret.isInline() != isInline || secret.queries[0].VotedAtMs != neighbor.queries[0].VotedAtMs {
					s.failf("the votes are in different ballots, or isInline is not %t", isInline)
				}
				requireNoError(reader.findRationale(redacted, 0))
				s.nodes[0].eraseDisk()
				s.nodes[0].eraseBucket()
				leaked.redactBundle()
				s.checkRationales([]*verify.Decision{spared, redacted}, s.nodes[0], s.nodes[1:7])

				if _, err := reader.searchRationale(replaceKeys(secret.queries, sparedRequest.getStoredBundle())...); !errors.Is(err, rationale.ErrNotDurable) {
					s.failf("the search with the key of another entry returned error %v, expected ErrNotDurable", err)
				}
				if _, err := reader.searchRationale(replaceKeys(secret.queries, leaked.source.Bundle)...); err == nil {
					s.failf("the redacted evidence without its salt decrypts the text")
				}
				if _, err := reader.searchRationale(replaceKeys(secret.queries, leaked.getStoredBundle())...); err != nil {
					s.failf("the control with the key of the redacted entry returned error %v, expected the text", err)
				}
				s.network.dropsMessage = nil
			})
		})
	}
}

// The holders' quota bounds the pushes that no ballot announces, and the ledger's budget the others.
func TestLiarStoresNoMoreThanItsBudgetOfRationales(t *testing.T) {
	t.Parallel()
	const bundleBytes, pushCount, quotaBytes, burstBytes = 1 << 20, 40, 8 << 20, 16 << 20
	for isAnnounced, expectedBytes := range map[bool]uint64{false: quotaBytes, true: quotaBytes + burstBytes} {
		t.Run(fmt.Sprint("announced=", isAnnounced), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.createCluster(committee{validatorCount: 4, byzantineCount: 1})
				applyFault(s.nodes, func(n *node) { n.hotBytes = 1 << 30 }, nil)
				s.startNodes()
				s.checkCommitResumes()
				leaders := s.listLeaders(len(s.nodes))
				leader, liar, holder := leaders[0].process, leaders[3], leaders[1].process.store
				liar.isByzantine, liar.staysDown = true, true
				signer, coder, initialBytes := liar.process, require.Value(erasure.NewCoder(4, 2)), holder.GetStoredBytes()
				liar.kill()
				for number := range pushCount {
					push := &pb.RationalePush{Packed: append([]byte{0x80, byte(number)}, make([]byte, bundleBytes-2)...)}
					push.Encoding, _ = coder.Encode(push.Packed)
					for _, n := range leaders[:3] {
						message := &pb.RationaleMessage{Body: &pb.RationaleMessage_Push{Push: push}}
						n.process.handler.HandleMessage(liar.validator, &pb.PeerMessage{Body: &pb.PeerMessage_Rationale{Rationale: message}})
					}
					if isAnnounced {
						signed := ballot.Sign(s.log.Committee.Scope, signer, &pb.Ballot{
							Validator: uint32(liar.validator), Sequence: 1<<62 + uint64(number), TimestampMs: signer.GetWallClockMs(),
							RationaleBatch: ballot.NewRationaleBatch(push.Encoding, nil).Encode(),
						}, nil)
						leader.handler.HandleMessage(liar.validator, &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: signed}})
					}
					s.runFor(300 * time.Millisecond)
				}
				addedBytes := holder.GetStoredBytes() - initialBytes
				if addedBytes < (expectedBytes-bundleBytes)/2 || addedBytes > (expectedBytes+2*bundleBytes)/2 {
					s.failf("a holder has stored %d bytes, expected about half of the burst of %d", addedBytes, expectedBytes)
				}
				s.requireCommitWithAllRationales(leaders[0], time.Second)
			})
		})
	}
}

// In the end, each text needs a shard that its holder has rebuilt, in either tier.
func TestRationalesSurviveTheLossOfEachValidatorInTurn(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithRationales(4, 0)
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.nodes)
		stopLoad()
		s.runUntilAnswered()
		s.runFor(dispersalDeadline)
		decisions := s.checker.entries
		for _, n := range s.nodes {
			n.eraseDisk()
			n.eraseBucket()
			n.start()
			n.runUntilRepaired()
		}
		for index, author := range s.nodes {
			s.checkRationales(decisions, author, []*node{s.nodes[(index+1)%len(s.nodes)]})
		}
	})
}

func TestRationalesAreRebuiltFromTheHotWindowsAfterTheLossOfAllObjectStores(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithRationales(4, 0)
		s.sealEntries(10)
		decisions := s.checker.entries
		s.runFor(dispersalDeadline)
		s.sealEntries(10)
		for _, n := range s.nodes {
			n.eraseBucket()
		}
		s.runFor(time.Minute)
		for _, n := range s.nodes {
			n.eraseDisk()
			n.start()
			n.runUntilRepaired()
		}
		s.checkRationales(decisions, s.nodes[0], s.nodes[1:2])
	})
}

// An entry follows the durability of its texts.
func TestRationalesOf64ValidatorsAreDurableWithinTheDeadline(t *testing.T) {
	t.Parallel()
	for _, stoppedCount := range []int{0, 8} {
		t.Run(fmt.Sprint(stoppedCount, " stopped"), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.createCluster(committee{validatorCount: 64, byzantineCount: 5, hasPanels: true})
				firstJudgedAt := map[signing.Digest]time.Duration{}
				applyFault(s.nodes, func(n *node) {
					n.editConfig = replaceRationales(func(proposalID signing.Digest) string {
						firstJudgedAt[proposalID] = cmp.Or(firstJudgedAt[proposalID], s.now)
						return formatRationale(n.validator, proposalID)
					})
				}, nil)
				s.startNodes()
				s.checkCommitResumes()
				s.runFor(time.Second)
				for index := range stoppedCount {
					s.nodes[9*index].kill()
				}
				s.submitAtRate(20, 4*time.Second, requestOptions{})
				s.runUntilAnswered()
				for _, r := range s.requests {
					if delay := r.decidedAt - firstJudgedAt[r.proposalID]; delay > dispersalDeadline {
						s.failf("%v was decided %v after its first verdict, expected at most %v", r, delay, dispersalDeadline)
					}
				}
				if stoppedCount == 0 && slices.ContainsFunc(s.listSignedTexts(s.checker.entries[1:]...), signedText.isInline) {
					s.failf("a text is inline, expected all in batches")
				}
				s.checkRationalesAreReadable(s.checker.entries...)
			})
		})
	}
}

func TestVotesKeepTheirRationalesWhileTheQueueIsFull(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithFastJudge()
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			return message.GetRationale().GetPush().GetEncoding().GetPackedSize() >= tinyHotBytes/16
		}
		s.nodes[0].process.store.QueueRationale(storage.QueuedRationale{Ciphertext: make([]byte, tinyHotBytes/16)})
		for range 2 {
			s.checkRationales([]*verify.Decision{s.decideOne()}, s.nodes[0], s.nodes[1:2])
			s.network.dropsMessage = nil
			s.runFor(5 * time.Second)
		}
	})
}

func TestLyingAndStoppedHoldersNeitherForgeNorBlockRationales(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 7, byzantineCount: 1, retention: longRetention})
		s.nodes[2].setBehaviors(adversary.CorruptTransfer)
		s.startNodes()
		s.checkCommitResumes()
		for range 10 {
			s.decideOne()
		}
		s.runFor(dispersalDeadline)
		s.nodes[0].kill()
		s.checkRationales(s.checker.entries, s.nodes[0], s.nodes[1:2])
	})
}

func TestRedactionSparesAnEqualTextOnAnotherEntry(t *testing.T) {
	const text = "the backup is current"
	runScenario(t, func(s *simulation) {
		s.createGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 0)
		for _, n := range s.nodes[1:] {
			n.judgeLatency += 200 * time.Millisecond // Each entry has the vote of validator 0.
		}
		s.nodes[0].editConfig = replaceRationales(func(signing.Digest) string { return text })
		s.startNodes()
		s.checkCommitResumes()
		spared := s.decideOne()
		s.decideLeak().redactBundle()
		s.runFor(dispersalDeadline)
		s.nodes[0].kill()
		redacted := s.checker.entries[slices.IndexFunc(s.checker.entries, func(decision *verify.Decision) bool { return s.isRedacted(decision.Entry) })]
		for _, decision := range []*verify.Decision{spared, redacted} {
			if err := s.nodes[1].findRationale(decision, 0); (err == nil) != (decision == spared) {
				s.failf("the search on entry %d returned error %v, expected the text only on entry %d", decision.Index, err, spared.Index)
			}
		}
	})
}
