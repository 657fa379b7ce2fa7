package sim

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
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

func isRationaleMessage(message *pb.PeerMessage) bool { return message.GetRationale() != nil }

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
		key := rationale.DeriveKey(n.requestsByID[decision.ProposalID].source.Bundle)
		n.process.store.QueueRationale(key.EncryptText([]byte(queuedText), decision.Entry.GetHeight()))
	}
}

func (s *simulation) checkQueuedRationales(decisions []*verify.Decision, author, reader *node) {
	for _, decision := range decisions {
		if err := reader.findRationaleText(decision, author.validator, []byte(queuedText)); err != nil {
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
		s.network.dropsMessage = isRationaleMessage
		s.nodes[0].queueRationales(decision)
		for _, expected := range []error{rationale.ErrNotDurable, nil} {
			s.runFor(5 * time.Second)
			isQueued := s.nodes[0].process.store.IsRationaleQueued(sha256.Sum256([]byte(queuedText)))
			if err := s.nodes[1].findRationaleText(decision, 0, []byte(queuedText)); !errors.Is(err, expected) || isQueued != (expected != nil) {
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
		s.network.dropsMessage = isRationaleMessage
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
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			return message.GetRationale().GetOffer().GetShard() != nil || message.GetRationale().GetOffer().GetPacked() != nil
		}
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
	runScenario(t, func(s *simulation) {
		s.startClusterWithFastJudge()
		// The first proposal occupies the disperser, so that the next two share a bundle. That ends before the bundle counts as stalled.
		s.network.dropsMessage = isRationaleMessage
		s.submit(requestOptions{})
		s.runFor(500 * time.Millisecond)
		sparedRequest := s.submit(requestOptions{})
		s.runFor(200 * time.Millisecond) // Votes that are released together would share a digest, which searchSecret does not know.
		s.runAfter(300*time.Millisecond, func() {
			s.network.dropsMessage = func(message *pb.PeerMessage) bool {
				if bytes.Contains(signing.Marshal(message), []byte("validator 0 on ")) {
					s.failf("a peer message has a rationale as plain text")
				}
				return false
			}
		})
		leaked := s.decideLeak()
		spared := s.checker.entries[sparedRequest.receipt.GetEntry().GetIndex()]
		secret := []byte(formatRationale(0, leaked.proposalID))
		s.runFor(5 * time.Second)
		redacted, reader := s.checker.entries[leaked.receipt.GetEntry().GetIndex()], s.nodes[1]
		requireNoError(reader.findRationale(redacted, 0))
		s.nodes[0].eraseDisk()
		s.nodes[0].eraseBucket()
		leaked.redactBundle()
		s.checkRationales([]*verify.Decision{spared, redacted}, s.nodes[0], s.nodes[1:7])

		searchSecret := func(evidence *bundle.Bundle) error {
			searchErr := errors.New("the search has not ended")
			query := rationale.Query{Entry: spared.Entry, Digest: sha256.Sum256(secret), Key: rationale.DeriveKey(evidence)}
			reader.process.replica.FindRationale(query, func(_ rationale.Text, err error) { searchErr = err })
			s.runFor(time.Second)
			return searchErr
		}
		if searchErr := searchSecret(leaked.source.Bundle); searchErr != nil {
			s.failf("the control with the key of the redacted entry returned error %v, expected the text", searchErr)
		}
		if searchErr := searchSecret(sparedRequest.source.Bundle); !errors.Is(searchErr, rationale.ErrNotDurable) {
			s.failf("the search with the key of another entry returned error %v, expected ErrNotDurable", searchErr)
		}
		s.network.dropsMessage = nil
	})
}

// Shards with valid proofs need not be a codeword. Nobody could repair those, so sealing would stop.
func TestBundleWithoutChecksNeverBecomesDurable(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, retention: longRetention})
		encoding, shards := require.Value(erasure.NewCoder(7, 3)).Encode(bytes.Repeat([]byte{0x80}, 300))
		offered, progressSeen := &pb.RationaleBundle{Encoding: encoding}, map[pb.RationaleProgress]bool{}
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			if reply := message.GetRationale().GetReply(); bytes.Equal(reply.GetShardRoot(), encoding.GetShardRoot()) {
				progressSeen[reply.GetProgress()] = true
			}
			return false
		}
		for range 3 {
			for _, n := range s.nodes[1:] {
				n.receiveOffer(0, &pb.RationaleOffer{Bundle: offered, Shard: shards[n.validator]})
			}
			s.runFor(time.Second)
		}
		if s.network.dropsMessage = nil; !progressSeen[pb.RationaleProgress_RATIONALE_PROGRESS_STORED] || progressSeen[pb.RationaleProgress_RATIONALE_PROGRESS_DURABLE] {
			s.failf("the holders of an unchecked bundle replied %v, expected only STORED", progressSeen)
		}
	})
}

func (n *node) receiveOffer(author int, offer *pb.RationaleOffer) {
	n.process.handler.HandleMessage(author, &pb.PeerMessage{Body: &pb.PeerMessage_Rationale{Rationale: &pb.RationaleMessage{Body: &pb.RationaleMessage_Offer{Offer: offer}}}})
}

func TestLiarStoresNoMoreThanItsBudgetOfRationales(t *testing.T) {
	const bundleBytes, burstBytes, offerCount = 1 << 20, 16 << 20, 40
	runScenario(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4})
		for _, n := range s.nodes {
			n.hotBytes, n.editConfig = 1<<30, addRationales
		}
		s.startNodes()
		s.checkCommitResumes()
		coder, holder := require.Value(erasure.NewCoder(4, 2)), s.nodes[1].process.store
		initialBytes := holder.GetStoredBytes()
		for number := range offerCount {
			packed := append([]byte{0x80, byte(number)}, make([]byte, bundleBytes-2)...)
			encoding, _ := coder.Encode(packed)
			for _, n := range s.nodes[1:] {
				n.receiveOffer(0, &pb.RationaleOffer{Bundle: &pb.RationaleBundle{Encoding: encoding}, Packed: packed})
			}
			s.runFor(300 * time.Millisecond)
		}
		if addedBytes := holder.GetStoredBytes() - initialBytes; addedBytes < (burstBytes-bundleBytes)/2 || addedBytes > (burstBytes+2*bundleBytes)/2 {
			s.failf("a holder has stored %d bytes, expected about half of the burst of %d", addedBytes, burstBytes)
		}
		decisions := []*verify.Decision{s.decideOne(), s.decideOne(), s.decideOne()}
		s.runFor(dispersalDeadline)
		s.checkRationales(decisions, s.nodes[1], s.nodes[2:3])
	})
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

func TestRationalesOf64ValidatorsAreDurableWithinTheDeadline(t *testing.T) {
	for _, stoppedCount := range []int{0, 8} {
		t.Run(fmt.Sprint(stoppedCount, " stopped"), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.createCluster(committee{validatorCount: 64, byzantineCount: 5, hasPanels: true})
				var delays []time.Duration
				queuedCount := 0
				for _, n := range s.nodes {
					n.editConfig = func(p *process, config *replica.Config) {
						addRationales(p, config)
						judgeCase := config.Judge
						config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
							judgeCase(judged, func(judgment judge.Judgment, err error) {
								queuedCount++
								text := []byte(judgment.Rationale)
								p.measureDispersal(sha256.Sum256(text), verify.HashRationaleLeaf(judged.ProposalID, text), s.now, &delays)
								done(judgment, err)
							})
						}
					}
				}
				s.startNodes()
				s.runFor(time.Second)
				for index := range stoppedCount {
					s.nodes[9*index].kill()
				}
				s.submitAtRate(20, 4*time.Second, requestOptions{})
				s.runUntilAnswered()
				s.runFor(dispersalDeadline)
				if slices.Sort(delays); queuedCount == 0 || len(delays) < queuedCount || delays[len(delays)-1] > dispersalDeadline {
					s.failf("%d of %d rationales are durable after the delays %v, expected all within %v", len(delays), queuedCount, slices.Compact(delays), dispersalDeadline)
				}
				t.Logf("%d rationales: median %v, maximum %v", len(delays), delays[len(delays)/2], delays[len(delays)-1])
			})
		})
	}
}

// measureDispersal appends to delays the time from judgedAt until the queue lacks the text, in steps that exceed the delay of its release.
func (p *process) measureDispersal(digest, leaf signing.Digest, judgedAt time.Duration, delays *[]time.Duration) {
	p.RunAfter(200*time.Millisecond, func() {
		queue, _ := p.store.PeekRationales(math.MaxInt)
		if slices.ContainsFunc(queue, func(queued storage.QueuedRationale) bool {
			return queued.Digest == digest || bytes.Contains(queued.Ciphertext, leaf[:])
		}) {
			p.measureDispersal(digest, leaf, judgedAt, delays)
		} else {
			*delays = append(*delays, p.now-judgedAt)
		}
	})
}

func TestVotesOmitTheirRationalesWhileTheQueueIsFull(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithFastJudge()
		store := s.nodes[0].process.store
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			return message.GetRationale().GetOffer().GetBundle().GetEncoding().GetPackedSize() >= tinyHotBytes/16
		}
		store.QueueRationale(storage.QueuedRationale{Ciphertext: make([]byte, tinyHotBytes/16)})
		for _, isExpected := range []bool{false, true} {
			decision := s.decideOne()
			if _, err := store.GetRationale(sha256.Sum256([]byte(formatRationale(0, decision.ProposalID)))); (err == nil) != isExpected {
				s.failf("GetRationale returned error %v, expected a stored rationale: %t", err, isExpected)
			}
			s.network.dropsMessage = nil
			s.runFor(5 * time.Second)
		}
	})
}

func TestLyingAndStoppedHoldersNeitherForgeNorBlockRationales(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 7, byzantineCount: 1, retention: longRetention})
		for _, n := range s.nodes {
			n.editConfig = addRationales
		}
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
		s.nodes[0].editConfig = func(_ *process, config *replica.Config) {
			judgeCase := config.Judge
			config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
				judgeCase(judged, func(judgment judge.Judgment, err error) {
					done(judge.Judgment{Vote: judgment.Vote, Rationale: text}, err)
				})
			}
		}
		s.startNodes()
		s.checkCommitResumes()
		spared := s.decideOne()
		s.decideLeak().redactBundle()
		s.runFor(dispersalDeadline)
		s.nodes[0].kill()
		redacted := s.checker.entries[slices.IndexFunc(s.checker.entries, func(decision *verify.Decision) bool { return s.isRedacted(decision.Entry) })]
		for _, decision := range []*verify.Decision{spared, redacted} {
			if err := s.nodes[1].findRationaleText(decision, 0, []byte(text)); (err == nil) != (decision == spared) {
				s.failf("the search on entry %d returned error %v, expected the text only on entry %d", decision.Index, err, spared.Index)
			}
		}
	})
}
