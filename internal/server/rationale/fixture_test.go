package rationale

import (
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

const testSelf = 3

// getTestLog has 64 validators, f = 5 and a batch interval of two blocks.
var getTestLog = sync.OnceValue(func() *genesis.Log { return genesistest.New(64, signingtest.Verifier{}).Log })

// scriptedReplica implements the dependencies of an Author and a Holder. A test sets the state of the ledger.
type scriptedReplica struct {
	runloop.Scheduler
	runloop.Network
	t      testing.TB
	files  *vfs.MemFS
	store  *storage.Store
	author *Author
	holder *Holder

	now       time.Duration
	callbacks []func()
	pushes    map[int]*pb.RationalePush

	height    uint64
	pending   []*ledger.PendingRationales
	allowance ledger.RationaleAllowance
	answered  map[signing.Digest]bool

	syncCount, sequence, settledSequence uint64
	quotaBytes, voteCount                int
}

func newScriptedReplica(t testing.TB) *scriptedReplica {
	r := &scriptedReplica{
		t:        t,
		files:    vfs.NewCrashableMem(),
		pushes:   map[int]*pb.RationalePush{},
		answered: map[signing.Digest]bool{},
		allowance: ledger.RationaleAllowance{
			BatchCount: ledger.MaxPendingRationaleBatches,
			Bytes:      16 << 20,
		},
		height: 10,
	}
	r.startProcess()
	return r
}

func (r *scriptedReplica) startProcess() {
	store, _, err := storage.Open(
		storage.Options{FS: r.files, Directory: "/data", HotBytes: 1 << 30, OpenIndex: storage.OpenMemoryIndex},
	)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _ = store.Close() })
	config := Config{
		Environment: &environment.Environment{
			Log:       getTestLog(),
			Self:      testSelf,
			Store:     store,
			Scheduler: r,
			Network:   r,
			Logger:    slog.New(slog.DiscardHandler),
		},
		Ledger: r, Syncer: r, Outbox: r, HasUnfinalizedContent: func() bool { return true },
	}
	r.store, r.holder = store, NewHolder(config)
	r.author = NewAuthor(config, r.holder)
	r.author.EnterTerm()
}

func (r *scriptedReplica) restartAfterPowerLoss() {
	r.files = r.files.CrashClone(vfs.CrashCloneCfg{})
	r.startProcess()
}

func (r *scriptedReplica) GetElapsed() time.Duration { return r.now }

func (r *scriptedReplica) RunAfter(_ time.Duration, callback func()) {
	r.callbacks = append(r.callbacks, callback)
}

func (r *scriptedReplica) RunJob(_ runloop.Pool, work, done func()) {
	r.callbacks = append(r.callbacks, work, done)
}

func (r *scriptedReplica) runCallbacks() {
	for ; len(r.callbacks) > 0; r.callbacks = r.callbacks[1:] {
		r.callbacks[0]()
	}
}

func (r *scriptedReplica) Send(peer int, _ runloop.Lane, message *pb.PeerMessage) {
	r.pushes[peer] = message.GetRationale().GetPush()
}

func (r *scriptedReplica) GetNextSyncNumber() uint64       { return r.syncCount + 1 }
func (r *scriptedReplica) IsSynced(syncNumber uint64) bool { return syncNumber <= r.syncCount }
func (r *scriptedReplica) RequestBallot()                  {}
func (r *scriptedReplica) IsSettled(sequence uint64) bool  { return sequence <= r.settledSequence }
func (r *scriptedReplica) GetAttemptQuota() (int, int)     { return r.quotaBytes, 0 }
func (r *scriptedReplica) GetCheckpoint() *pb.Checkpoint   { return &pb.Checkpoint{Height: r.height} }

func (r *scriptedReplica) GetRationaleAllowance(int) ledger.RationaleAllowance { return r.allowance }

func (r *scriptedReplica) LacksAnswerOf(proposalID, _ signing.Digest, _ int) bool {
	return !r.answered[proposalID]
}

func (r *scriptedReplica) ListPendingRationales() iter.Seq[*ledger.PendingRationales] {
	return slices.Values(r.pending)
}

func (r *scriptedReplica) FindPendingRationales(position ballot.Position) *ledger.PendingRationales {
	for _, pending := range r.pending {
		if pending.Position == position {
			return pending
		}
	}
	return nil
}

func (r *scriptedReplica) syncStore() {
	require.NoError(r.t, r.store.Sync())
	r.syncCount++
}

// finalizeBlock applies activity to the pending batches, and settles all ballots.
func (r *scriptedReplica) finalizeBlock(activity ledger.RationaleActivity) {
	r.height, r.settledSequence = r.height+1, r.sequence
	for _, admitted := range activity.Admitted {
		r.pending = append(r.pending, &ledger.PendingRationales{OrderedRationales: admitted})
	}
	r.pending = slices.DeleteFunc(r.pending, func(pending *ledger.PendingRationales) bool {
		return slices.Contains(activity.Durable, pending.OrderedRationales)
	})
	result := &ledger.Result{Checkpoint: r.GetCheckpoint(), Rationales: activity}
	r.author.HandleFinalized(result)
	r.holder.HandleFinalized(result)
}

// admitBatch finalizes a block with the batch of this validator's ballot.
func (r *scriptedReplica) admitBatch(body *pb.Ballot) []ledger.OrderedRationales {
	admitted := []ledger.OrderedRationales{{
		RationaleBatch: require.Value(ballot.DecodeRationaleBatch(body.GetRationaleBatch())),
		Author:         testSelf, Position: ballot.Position{Height: r.height + 1},
	}}
	r.finalizeBlock(ledger.RationaleActivity{Admitted: admitted})
	return admitted
}

func makeProposalID(number int) signing.Digest {
	return signing.Hash("proposal", fmt.Append(nil, number))
}

// addVote returns the section and the stored text of an endorsement on a new proposal.
func (r *scriptedReplica) addVote(text string) (*Section, string) {
	r.voteCount++
	proposalID, vote := makeProposalID(r.voteCount), &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}
	return r.author.AddText(
		Encrypt(Key{}, proposalID, vote.GetVerdict(), text),
		vote,
		signing.Digest{},
		signing.Digest{},
	)
}

// addSection returns the section of one further vote.
func (r *scriptedReplica) addSection() *Section {
	section, _ := r.addVote(fmt.Sprint("text ", r.voteCount))
	r.author.writer.flushGroup()
	return section
}

// buildBallot offers sections to the next ballot, and sends its pushes.
func (r *scriptedReplica) buildBallot(isUrgent bool, sections ...*Section) *pb.Ballot {
	body, selection := &pb.Ballot{}, r.author.StartSelection(isUrgent)
	for _, section := range sections {
		selection.AddSection(section, ballot.MaxBytes)
	}
	r.sequence++
	clear(r.pushes)
	selection.FinishBallot(body, r.sequence)
	r.runCallbacks()
	return body
}

// requireCarrier takes "batch", "inline" or "nothing".
func (r *scriptedReplica) requireCarrier(body *pb.Ballot, expected string) {
	r.t.Helper()
	names := map[[2]bool]string{{true, false}: "batch", {false, true}: "inline", {}: "nothing", {true, true}: "both"}
	actual := names[[2]bool{len(body.GetRationaleBatch()) > 0, len(body.GetRationaleCiphertexts()) > 0}]
	if hasPushes := len(r.pushes) > 0; actual != expected || hasPushes != (expected == "batch") {
		r.t.Fatalf("the ballot carries %s with %d pushes, expected %s", actual, len(r.pushes), expected)
	}
}
