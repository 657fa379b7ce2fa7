package adversary

import (
	"fmt"
	"slices"
)

// Behavior names one way in which a validator is Byzantine. Behaviors can be combined.
type Behavior string

// Behaviors of a leader. They have no effect while the validator does not lead.
const (
	// EquivocatingLeader sends a conflicting block to some validators.
	EquivocatingLeader Behavior = "equivocating-leader"
	// SilentLeader sends no proposal, but keeps its connections.
	SilentLeader Behavior = "silent-leader"
	// SlowLeader delays each proposal to just under the leader timeout.
	SlowLeader Behavior = "slow-leader"
	// CensoringLeader omits the ballots of one lineage.
	CensoringLeader Behavior = "censoring-leader"
	// QuorumOnlyLeader sends blocks only to a bare quorum.
	QuorumOnlyLeader Behavior = "quorum-only-leader"
	// ForgingLeader fills its blocks with ballots that have invalid signatures.
	ForgingLeader Behavior = "forging-leader"
)

// Behaviors of a voter.
const (
	// EndorseAll endorses every change for which the evidence has values to cite, whatever else it says.
	EndorseAll Behavior = "endorse-all"
	// RejectAll rejects every change, with a justification that passes the check.
	RejectAll Behavior = "reject-all"
	// BadJustifications endorses every change on sight, with citations that do not exist.
	BadJustifications Behavior = "bad-justifications"
	// FalseConfirmations acknowledges and checks every attempt on sight, and confirms the citations of BadJustifications.
	FalseConfirmations Behavior = "false-confirmations"
	// BadSignatures answers each proposal first, and signs all votes, complaints, timeouts and ballots wrongly.
	BadSignatures Behavior = "bad-signatures"
)

// Behaviors of an ingress and of a holder of data.
const (
	// WithheldShards acknowledges shards and never serves evidence.
	WithheldShards Behavior = "withheld-shards"
	// InconsistentShards orders its clients' proposals under a shard root that commits to other data.
	InconsistentShards Behavior = "inconsistent-shards"
	// DroppedEvidence orders its clients' proposals and sends nobody their evidence.
	DroppedEvidence Behavior = "dropped-evidence"
	// ForgedAttempts orders altered copies of the proposals that it sees, with their evidence.
	ForgedAttempts Behavior = "forged-attempts"
	// FalseHeights claims a chain that is far ahead.
	FalseHeights Behavior = "false-heights"
	// CorruptTransfer corrupts the blocks, snapshots, entries, shards and bundles that peers request.
	CorruptTransfer Behavior = "corrupt-transfer"
)

// Floods.
const (
	// RequestFlood asks every peer for blocks, snapshots, entries, evidence and certificates.
	RequestFlood Behavior = "request-flood"
	// BallotFlood sends large, correctly signed ballots without meaning to the leader, and reports them as overdue.
	BallotFlood Behavior = "ballot-flood"
	// PushFlood pushes valid shards of attempts that do not exist.
	PushFlood Behavior = "push-flood"
	// ViewFlood sends signed messages for future views, and complains about every leader.
	ViewFlood Behavior = "view-flood"
)

// MutatedMessages sends validly signed mutations of its own and of recorded messages to victims that change.
const MutatedMessages Behavior = "mutated-messages"

// LyingServer answers clients falsely. NewLyingInterceptor implements it; an Adversary ignores it.
const LyingServer Behavior = "lying-server"

// catalog lists the behaviors in the order in which they apply to a message.
var catalog = []struct {
	behavior    Behavior
	newStrategy func(*Adversary) strategy
}{
	{EquivocatingLeader, newEquivocatingLeader},
	{SilentLeader, newSilentLeader},
	{CensoringLeader, newCensoringLeader},
	{QuorumOnlyLeader, newQuorumOnlyLeader},
	{ForgingLeader, newForgingLeader},
	{CensoredRationales, newCensoredRationales},
	{SlowLeader, newSlowLeader},
	{BadJustifications, newBadJustifications},
	{EndorseAll, newEndorseAll},
	{RejectAll, newRejectAll},
	{FalseConfirmations, newFalseConfirmations},
	{FalseAcknowledgements, newFalseAcknowledgements},
	{IgnoredRationales, newIgnoredRationales},
	{MiscodedRationales, newMiscodedRationales},
	{EquivocatedRationales, newEquivocatedRationales},
	{WithheldRationales, newWithheldRationales},
	{BadSignatures, newBadSignatures},
	{WithheldShards, newWithheldShards},
	{ForgedAttempts, newForgedAttempts},
	{InconsistentShards, newInconsistentShards},
	{DroppedEvidence, newDroppedEvidence},
	{FalseHeights, newFalseHeights},
	{CorruptTransfer, newCorruptTransfer},
	{RequestFlood, newRequestFlood},
	{BallotFlood, newBallotFlood},
	{PushFlood, newPushFlood},
	{ViewFlood, newViewFlood},
	{MutatedMessages, newMutatedMessages},
	{JudgeFlood, newJudgeFlood},
	{RateLimitedJudge, newRateLimitedJudge},
	{LyingServer, nil},
}

// ListBehaviors returns all behaviors.
func ListBehaviors() []Behavior {
	behaviors := make([]Behavior, len(catalog))
	for index, entry := range catalog {
		behaviors[index] = entry.behavior
	}
	return behaviors
}

// ParseBehaviors converts names, or returns an error for the first unknown one.
func ParseBehaviors(names []string) ([]Behavior, error) {
	known := ListBehaviors()
	var behaviors []Behavior
	for _, name := range names {
		if !slices.Contains(known, Behavior(name)) {
			return nil, fmt.Errorf("behavior %q is unknown, expected one of %v", name, known)
		}
		behaviors = append(behaviors, Behavior(name))
	}
	return behaviors, nil
}
