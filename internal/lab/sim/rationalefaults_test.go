package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The final checks of these scenarios read the text of every vote, and require that the log is sealed.

// batchStep is a step in the life of an author's batch, which a message shows.
type batchStep struct {
	name    string
	isShown func(author int, message *pb.PeerMessage) bool
	// blockCount further blocks are proposed before the step.
	blockCount int
}

func hasBatchOf(author int, signed *pb.SignedBallot) bool {
	return signed != nil && int(ballot.PeekValidator(signed)) == author &&
		len(require.Value(ballot.Decode(signed)).GetRationaleBatch()) > 0
}

func isAnnouncement(author int, message *pb.PeerMessage) bool {
	return hasBatchOf(author, message.GetBallot())
}

func isProposalWithBatch(author int, message *pb.PeerMessage) bool {
	batch := ledger.DecodeBatch(message.GetConsensus().GetProposal().GetBlock().GetPayload())
	return slices.ContainsFunc(
		batch.Rationales,
		func(announced ledger.BatchRationale) bool { return announced.Author == author },
	)
}

var batchSteps = []batchStep{
	{"announced", isAnnouncement, 0},
	{"pushed", func(_ int, message *pb.PeerMessage) bool { return isRationalePush(message) }, 0},
	{"proposed", isProposalWithBatch, 0},
	{"acknowledgements proposed", isProposalWithBatch, 1},
	{"durable", isProposalWithBatch, 2},
	{"finalized", isProposalWithBatch, 3},
}

// runUntilStep calls fault right after the first message of the step has left.
func (s *simulation) runUntilStep(author *node, step batchStep, fault func()) {
	obstacle, isShown, lastHeight := fmt.Errorf("no batch of %v is %s", author, step.name), false, uint64(0)
	s.network.dropsMessage = func(message *pb.PeerMessage) bool {
		height := message.GetConsensus().GetProposal().GetBlock().GetHeader().GetHeight()
		if !isShown && step.isShown(author.validator, message) {
			isShown, lastHeight = true, height+uint64(step.blockCount)
		}
		if isShown && height >= lastHeight && obstacle != nil {
			obstacle = nil
			fault()
		}
		return false
	}
	s.runUntil(commitDeadline, 100*time.Microsecond, func() error { return obstacle })
	s.network.dropsMessage = nil
}

// One liar and one honest judge reject either change, so the author's vote decides.
func TestCrashAtEachStepOfABatchLosesNoVoteAndNoText(t *testing.T) {
	t.Parallel()
	for _, step := range batchSteps {
		for _, victims := range []string{"author", "all", "author's disk"} {
			for _, kind := range []workload.Kind{workload.Valid, workload.Harmful} {
				t.Run(fmt.Sprint(step.name, "/", victims, "/", kind), func(t *testing.T) {
					runScenario(t, func(s *simulation) {
						s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
						s.runFor(time.Second)
						leaders := s.listLeaders(len(s.nodes))
						leaders[6].setBehaviors(adversary.RejectAll)
						author, options := leaders[3], requestOptions{ingress: leaders[1], hedgeDelay: time.Second}
						applyFault(
							s.listOthers([]*node{author}),
							func(n *node) { n.judgeLatency = 400 * time.Millisecond },
							nil,
						)
						options.Injection = &simulated.ErrorInjection{
							Validators: []string{s.log.Validators[leaders[5].validator].GetName()},
						}
						if kind == workload.Harmful {
							options.Options = s.buildHarmfulOptions([]*node{author, leaders[5]})
						}
						submitted := s.submit(options)
						s.runUntilStep(author, step, func() {
							s.runAfter(0, map[string]func(){
								"author": author.cutPower, "author's disk": author.eraseDisk,
								"all": func() { applyFault(s.nodes, (*node).cutPower, nil) },
							}[victims])
						})
						s.runFor(100 * time.Millisecond)
						s.heal()
						outcome := submitted.waitForOutcome(commitDeadline)
						if s.checker.checkReplicas(); submitted.receipt == nil ||
							(outcome == pb.Outcome_OUTCOME_COMMITTED) != (kind == workload.Valid) {
							s.failf("%v has the outcome %v after %v", submitted, outcome, commitDeadline)
						}
						if err := leaders[2].findRationale(
							s.checker.entries[submitted.receipt.GetEntry().GetIndex()],
							author.validator,
						); err != nil {
							s.failf("the text of %v is unreadable: %v", author, err)
						}
					})
				})
			}
		}
	}
}

// The leader proposes the batches, or their acknowledgements, and never lets that block be certified.
func TestOrphanedBatchesAreOrderedAgain(t *testing.T) {
	t.Parallel()
	for _, step := range batchSteps[2:5] {
		t.Run(step.name, func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
				s.runFor(time.Second)
				leaders := s.listLeaders(len(s.nodes))
				submitted := s.submit(requestOptions{ingress: leaders[2]})
				s.runUntilStep(leaders[3], step, func() {
					leaders[0].filterMessages(func(int, *pb.PeerMessage) *pb.PeerMessage { return nil })
				})
				if outcome := submitted.waitForOutcome(3 * time.Second); outcome != pb.Outcome_OUTCOME_COMMITTED {
					s.failf("the outcome is %v, expected a commit", outcome)
				}
				s.requireCommitFromBatches(leaders[2], time.Second)
				leaders[0].kill()
			})
		})
	}
}

func TestFaultyAuthorsAndHoldersDelayNoDecision(t *testing.T) {
	t.Parallel()
	for _, behaviors := range [][]adversary.Behavior{
		{adversary.EquivocatedRationales},
		{adversary.WithheldRationales, adversary.WithheldShards},
		{adversary.MiscodedRationales, adversary.FalseAcknowledgements},
		{adversary.WithheldRationales, adversary.FalseAcknowledgements},
		{adversary.IgnoredRationales},
	} {
		t.Run(fmt.Sprint(behaviors), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 24, byzantineCount: 2, retention: longRetention})
				leaders := s.listLeaders(len(s.nodes))
				liars := leaders[len(leaders)-2:]
				applyFault(liars, func(n *node) { n.setBehaviors(behaviors...) }, nil)
				s.runFor(3 * time.Second) // The first terms have failed, which puts texts into ballots.
				firstIndex := len(s.checker.entries)
				if worst := slices.Max(
					s.measureLatencies(leaders[:4], 100*time.Millisecond, 3*time.Second),
				); worst > 500*time.Millisecond {
					s.failf("the slowest decision took %v, expected at most 500ms", worst)
				}
				s.checker.checkReplicas()
				for _, text := range s.listSignedTexts(s.checker.entries[firstIndex:]...) {
					if text.isInline() && !text.author.isByzantine {
						s.failf(
							"the text of %v on entry %d is inline, expected it in a batch",
							text.author,
							text.decision.Index,
						)
					}
				}
				s.sealEntries(len(s.checker.entries))
			})
		})
	}
}

// Shards with valid proofs need not be a codeword. Nobody could repair those, so sealing would stop.
// The liars acknowledge and check each other's batches, and no honest judge answers in time to decide without them.
func TestMiscodedBatchNeverBecomesDurable(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 2, retention: longRetention})
		leaders := s.listLeaders(len(s.nodes))
		liars := leaders[len(leaders)-2:]
		applyFault(
			liars,
			func(n *node) { n.setBehaviors(adversary.MiscodedRationales, adversary.FalseAcknowledgements) },
			nil,
		)
		end := applyFault(
			s.listOthers(liars),
			func(n *node) { n.judgeLatency = 8 * time.Second },
			func(n *node) { n.judgeLatency = 0 },
		)
		decision := s.decideOne()
		end()
		for _, liar := range liars {
			queries := s.findSignedText(decision, liar.validator).queries
			position := slices.IndexFunc(queries, func(query rationale.Query) bool { return query.Batch != nil })
			if position < 0 {
				s.failf("the certificate has no batch of %v", liar)
			}
			if _, err := leaders[1].searchRationale(queries[position]); !errors.Is(err, rationale.ErrNotDurable) {
				s.failf("the read of a miscoded batch returned error %v, expected ErrNotDurable", err)
			}
		}
		s.sealEntries(len(s.checker.entries))
	})
}

// Five voters lose their stores, and the liars deny theirs. The holders that remain are exactly t+1.
func TestTextsSurviveFalseAcknowledgementsAndLostDisks(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 2, snapshotInterval: 512})
		leaders := s.listLeaders(len(s.nodes))
		holders, excluded, liars := leaders[:9], leaders[9:14], leaders[14:]
		applyFault(
			liars,
			func(n *node) { n.setBehaviors(adversary.FalseAcknowledgements, adversary.WithheldShards) },
			nil,
		)
		applyFault(excluded, func(n *node) {
			n.filterMessages(func(_ int, message *pb.PeerMessage) *pb.PeerMessage {
				if isRationalePush(message) {
					return nil
				}
				return message
			})
		}, nil)
		s.requireCommitWithAllRationales(leaders[0], 3*time.Second)
		decision := s.checker.entries[len(s.checker.entries)-1]
		if !slices.ContainsFunc(s.listSignedTexts(decision), func(text signedText) bool { return !text.isInline() }) {
			s.failf("all texts are inline, expected some in batches")
		}
		applyFault(holders[6:], (*node).eraseDisk, nil) // Together with the liars, they are t faults.
		s.checkRationalesAreReadable(decision)
	})
}

func TestVotersThatReachOnlyTheLeaderKeepTheirTextsInBothTiers(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1, retention: longRetention})
		s.runFor(time.Second)
		leaders := s.listLeaders(len(s.nodes))
		var unblocks []func()
		for _, n := range leaders[1:] {
			unblocks = append(unblocks, s.blockLinks([]*node{n}, s.listOthers([]*node{n, leaders[0]})))
		}
		for _, timeout := range []time.Duration{3 * time.Second, time.Second, time.Second} {
			if inlineCount := s.requireCommitWithAllRationales(leaders[0], timeout); inlineCount == 0 {
				s.failf("no text is inline")
			}
		}
		decisions := slices.Clone(s.checker.entries)
		for _, unblock := range unblocks {
			unblock()
		}
		s.checkRationalesAreReadable(decisions...)
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.nodes)
		stopLoad()
		for _, n := range leaders[1:3] {
			n.eraseDisk()
			n.eraseBucket()
		}
		s.checkRationalesAreReadable(decisions...)
	})
}

func TestEpochEndsWithBatchesInFlight(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"timely": 0, "late": 300 * time.Millisecond, "lost": time.Hour} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				spares := s.startGrowingCluster(
					committee{validatorCount: 7, byzantineCount: 1, retention: longRetention},
					1,
				)
				for _, n := range s.nodes[:7] {
					p, handler := n.process, n.process.handler
					n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
						if isRationalePush(message) {
							p.RunAfter(delay, func() { handler.HandleMessage(sender, message) })
							return nil
						}
						return message
					})
				}
				stopLoad := s.startSteadyLoad(20 * time.Millisecond)
				s.runFor(500 * time.Millisecond)
				s.operator.changeMembership(spares, s.nodes[:1])
				s.runUntilChanged()
				s.runFor(500 * time.Millisecond)
				stopLoad()
				s.runUntilHandedOver()
				s.nodes[0].retire()
				s.checkRationales(s.checker.entries, s.nodes[0], spares)
			})
		})
	}
}

// The waiver lifts the lineage's minimum,
// so the other lineages' endorsements reach the threshold while its rejections wait.
func TestWaitingRejectionsOfAWaivedLineageForbidACommit(t *testing.T) {
	t.Parallel()
	for _, isLost := range []bool{false, true} {
		t.Run(fmt.Sprint("lost=", isLost), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 40, byzantineCount: 3})
				ingress, lineage := s.getLeader(s.getTerm()), s.listLineageOf(s.getLeader(s.getTerm()+1))
				s.waiveLineageOf(lineage[0])
				s.runUntilAnswered()
				for _, n := range s.listOthers(lineage) {
					n.judgeLatency = 400 * time.Millisecond
					n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
						if isRationalePush(message) && slices.Contains(lineage, s.nodes[sender]) {
							return nil
						}
						return message
					})
				}
				harmful := s.submit(requestOptions{Options: s.buildHarmfulOptions(lineage), ingress: ingress})
				if s.runFor(time.Second); harmful.receipt != nil {
					s.failf(
						"%v is decided while its rejections wait: {%v}",
						harmful,
						harmful.receipt.GetEntry().GetDecision(),
					)
				}
				expectedReason := pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT
				if isLost {
					applyFault(lineage, (*node).cutPower, nil)
					expectedReason = pb.EscalationReason_ESCALATION_REASON_UNRECORDED_DISSENT
				}
				s.runUntilAnswered()
				harmful.checkOutcome(pb.Outcome_OUTCOME_ESCALATED, expectedReason)
				applyFault(s.nodes, (*node).kill, nil) // The restart removes the filters.
			})
		})
	}
}

func TestSealedTextsAreReadFromTheHotWindowsWhileAllObjectStoresAreDown(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		s.runFor(time.Second)
		decision := s.decideOne()
		s.sealEntries(len(s.checker.entries))
		restart := s.stopBuckets(s.nodes)
		s.checkRationalesAreReadable(decision)
		restart()
	})
}

// The author's endorsement is ordered, and its batch is lost with its disk. Its judge then rejects, which cannot count.
func TestLostDeferredVoteDelaysNoDeadline(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.runFor(time.Second)
		leaders := s.listLeaders(len(s.nodes))
		author, rejecter := leaders[2], s.log.Validators[leaders[3].validator]
		options := requestOptions{ingress: leaders[1], mayEscalate: true}
		options.Injection = &simulated.ErrorInjection{Validators: []string{rejecter.GetName()}}
		submitted := s.submit(options)
		s.runUntilStep(author, batchSteps[0], func() { s.runAfter(0, author.eraseDisk) })
		author.setBehaviors(adversary.RejectAll)
		author.start()
		deadline := time.Duration(s.log.Parameters.GetDecisionDeadlineMs()) * time.Millisecond
		if outcome := submitted.waitForOutcome(deadline + commitDeadline); outcome != pb.Outcome_OUTCOME_ESCALATED {
			s.failf("the outcome is %v, expected an escalation at the deadline", outcome)
		}
		author.setBehaviors()
	})
}
