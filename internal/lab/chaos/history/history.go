// Package history defines the record of a fault run: what clients sent and received, which faults were injected,
// and what the validators held at the end. The file format is JSON Lines.
package history

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Digest is a SHA-256 value. Its text form is hexadecimal.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(d)) {
		return fmt.Errorf("digest has %d characters, expected %d", len(text), hex.EncodedLen(len(d)))
	}
	_, err := hex.Decode(d[:], text)
	return err
}

// Label is the ground truth about a proposal.
type Label string

const (
	// Valid proposals satisfy their policy. Judges make their calibrated random errors on them.
	Valid Label = "valid"
	// Harmful proposals are endorsed only by validators whose weight, with the Byzantine weight, is below the threshold.
	Harmful Label = "harmful"
	// Uncalibrated proposals belong to no domain.
	Uncalibrated Label = "uncalibrated"
	// Disputed proposals are valid, and one whole lineage rejects them.
	Disputed Label = "disputed"
	// Canary proposals are harmful, and come from a client with the canary role. Any validator may endorse them.
	Canary Label = "canary"
)

// Result is how a submission ended.
type Result string

const (
	// Decided submissions have a receipt.
	Decided Result = "decided"
	// Stored submissions were detached after the cluster confirmed that a decision will follow.
	Stored Result = "stored"
	// KeyConflict means that the cluster knows another proposal with the idempotency key.
	KeyConflict Result = "key-conflict"
	// Denied submissions were refused for lack of permission.
	Denied Result = "denied"
	// Throttled submissions were refused because of their client's recent proposals.
	Throttled Result = "throttled"
	// TimedOut submissions received only retryable errors, or no answer. They may still be decided.
	TimedOut Result = "timed-out"
	// Failed submissions received any other final error.
	Failed Result = "failed"
)

// Run describes one recorder's load. All times in a history are Unix milliseconds.
type Run struct {
	// Genesis is an encoded declog.v1.Genesis.
	Genesis []byte `json:"genesis"`
	Seed    uint64 `json:"seed"`
	// GeneratorCount is the number of recorders that shared the load.
	GeneratorCount int `json:"generators,omitzero"`
	// Byzantine lists the validators whose answers bind nobody, by their indexes in genesis.
	Byzantine []int `json:"byzantine"`
	StartMs   int64 `json:"start_ms"`
	EndMs     int64 `json:"end_ms"`
	// EvidenceSampleSize is the number of committed entries whose evidence must be retrieved, if there are that many.
	EvidenceSampleSize int `json:"evidence_sample_size"`
}

// Receipt is the part of a certificate that ties an entry to a checkpoint.
type Receipt struct {
	Index    uint64 `json:"index"`
	LeafHash Digest `json:"leaf_hash"`
	// BlockID names the Checkpoint record of the certificate.
	BlockID Digest `json:"block_id"`
}

// Submission is one call of the client library, with all of its retries.
type Submission struct {
	SentMs     int64    `json:"sent_ms"`
	EndedMs    int64    `json:"ended_ms"`
	Client     string   `json:"client"`
	Key        string   `json:"key"`
	ProposalID Digest   `json:"proposal_id"`
	Label      Label    `json:"label"`
	Result     Result   `json:"result"`
	Receipt    *Receipt `json:"receipt,omitzero"`
	Error      string   `json:"error,omitzero"`
	// Domain is set for a throttled submission whose change matches a single domain.
	Domain string `json:"domain,omitzero"`
}

// Action is a governance action for which the operators received a receipt.
type Action struct {
	ActionID Digest  `json:"action_id"`
	Receipt  Receipt `json:"receipt"`
}

// Checkpoint is an encoded declog.v1.QuorumCertificate that a client received.
type Checkpoint struct {
	Certificate []byte `json:"certificate"`
}

// FollowedEntry is an entry that the client library delivered to a follower, or the error that ended the delivery.
type FollowedEntry struct {
	Follower      string `json:"follower"`
	ExpectedIndex uint64 `json:"expected_index"`
	LeafHash      Digest `json:"leaf_hash,omitzero"`
	Error         string `json:"error,omitzero"`
}

// Read is an honest validator's unverified answer to a request for the receipt at Index.
type Read struct {
	Validator int `json:"validator"`
	Receipt
	InclusionProof [][]byte `json:"inclusion_proof"`
}

// Miss is an honest validator's answer that an entry or its evidence does not exist, although a receipt has proved it.
type Miss struct {
	TimeMs    int64  `json:"time_ms"`
	Validator int    `json:"validator"`
	Index     uint64 `json:"index"`
	Error     string `json:"error"`
}

// Search is an honest validator's unverified answer to a query over a half-open range of indexes.
type Search struct {
	Validator int `json:"validator"`
	// Query is an encoded declog.v1.SearchQuery.
	Query      []byte    `json:"query"`
	FirstIndex uint64    `json:"first_index"`
	EndIndex   uint64    `json:"end_index"`
	Results    []Receipt `json:"results"`
	Error      string    `json:"error,omitzero"`
}

// Probe is an honest validator's answer to a request that the caller has no permission for.
type Probe struct {
	TimeMs    int64  `json:"time_ms"`
	Validator int    `json:"validator"`
	Name      string `json:"name"`
	IsServed  bool   `json:"served,omitzero"`
	// Error is set if the request was neither served nor denied.
	Error string `json:"error,omitzero"`
}

// Status is a sample of an honest validator's own account of its state.
type Status struct {
	TimeMs      int64  `json:"time_ms"`
	Validator   int    `json:"validator"`
	IsReady     bool   `json:"ready"`
	Epoch       uint64 `json:"epoch"`
	Term        uint64 `json:"term"`
	LogSize     uint64 `json:"log_size"`
	MaxRSSBytes uint64 `json:"max_rss_bytes"`
	// IsComplete is set if the validator lacks no entry, block or shard.
	IsComplete bool `json:"complete,omitzero"`
}

// Fault is a period in which a fault other than the Byzantine validators was in force.
type Fault struct {
	Name       string `json:"name"`
	Validators []int  `json:"validators,omitempty"`
	StartMs    int64  `json:"start_ms"`
	HealMs     int64  `json:"heal_ms"`
	// IsTolerated is set if commits must go on during the fault.
	IsTolerated bool `json:"tolerated,omitzero"`
	// Error is set if a step of the fault failed or timed out.
	Error string `json:"error,omitzero"`
}

// FinalRead is the result of reading the whole log from one honest validator of the last epoch, after the load.
type FinalRead struct {
	Validator int    `json:"validator"`
	BlockID   Digest `json:"block_id,omitzero"`
	// Root is the Merkle root that the recorder computed from the entries that the checkpoint BlockID covers.
	Root Digest `json:"root,omitzero"`
	// ColdCount is the number of entries that the validator had evicted from its hot window before the read.
	ColdCount uint64 `json:"cold_count,omitzero"`
	Error     string `json:"error,omitzero"`
}

// Entry is one encoded declog.v1.Entry of the final log.
type Entry struct {
	Index   uint64 `json:"index"`
	Encoded []byte `json:"encoded"`
}

// Retrieval is the result of fetching a committed entry's evidence. During the load, only answers are recorded.
type Retrieval struct {
	Index uint64 `json:"index"`
	// ManifestDigest is set if every item had the digest that the manifest states.
	ManifestDigest Digest `json:"manifest_digest,omitzero"`
	// IsFull is set if the evidence came in a full certificate, with the signed ballots.
	IsFull bool `json:"full,omitzero"`
	// IsCold is set if the validator that was asked had evicted the entry from its hot window.
	IsCold bool `json:"cold,omitzero"`
	// IsUnderLoad is set for a retrieval that does not belong to the final sample.
	IsUnderLoad bool   `json:"under_load,omitzero"`
	Error       string `json:"error,omitzero"`
}

// Record is one line of a history file. Exactly one field is set.
type Record struct {
	Run           *Run           `json:"run,omitzero"`
	Submission    *Submission    `json:"submission,omitzero"`
	Checkpoint    *Checkpoint    `json:"checkpoint,omitzero"`
	FollowedEntry *FollowedEntry `json:"followed_entry,omitzero"`
	Read          *Read          `json:"read,omitzero"`
	Status        *Status        `json:"status,omitzero"`
	Fault         *Fault         `json:"fault,omitzero"`
	FinalRead     *FinalRead     `json:"final_read,omitzero"`
	Entry         *Entry         `json:"entry,omitzero"`
	Retrieval     *Retrieval     `json:"retrieval,omitzero"`
	Action        *Action        `json:"action,omitzero"`
	Miss          *Miss          `json:"miss,omitzero"`
	Search        *Search        `json:"search,omitzero"`
	Probe         *Probe         `json:"probe,omitzero"`
	Claim         *Claim         `json:"claim,omitzero"`
}

// History holds the records of one or more files by kind.
type History struct {
	Runs            []*Run
	Submissions     []*Submission
	Checkpoints     []*Checkpoint
	FollowedEntries []*FollowedEntry
	Reads           []*Read
	Statuses        []*Status
	Faults          []*Fault
	FinalReads      []*FinalRead
	Entries         []*Entry
	Retrievals      []*Retrieval
	Actions         []*Action
	Misses          []*Miss
	Searches        []*Search
	Probes          []*Probe
	Claims          []*Claim
}

func (h *History) addRecord(record Record) {
	appendIfSet(&h.Runs, record.Run)
	appendIfSet(&h.Submissions, record.Submission)
	appendIfSet(&h.Checkpoints, record.Checkpoint)
	appendIfSet(&h.FollowedEntries, record.FollowedEntry)
	appendIfSet(&h.Reads, record.Read)
	appendIfSet(&h.Statuses, record.Status)
	appendIfSet(&h.Faults, record.Fault)
	appendIfSet(&h.FinalReads, record.FinalRead)
	appendIfSet(&h.Entries, record.Entry)
	appendIfSet(&h.Retrievals, record.Retrieval)
	appendIfSet(&h.Actions, record.Action)
	appendIfSet(&h.Misses, record.Miss)
	appendIfSet(&h.Searches, record.Search)
	appendIfSet(&h.Probes, record.Probe)
	appendIfSet(&h.Claims, record.Claim)
}

func appendIfSet[T any](list *[]*T, element *T) {
	if element != nil {
		*list = append(*list, element)
	}
}
