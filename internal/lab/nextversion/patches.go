package main

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/signing"
)

// patch replaces the only occurrence of original in a file. In replacement, $0 stands for original.
type patch struct{ path, original, replacement string }

// since is the option of each added field.
var since = fmt.Sprintf(" [(declog.v1.since) = %d];", signing.ProtocolVersion+1)

// The next version makes five changes, which the previous release cannot follow. DECLOG_NEXT_MODES is a comma-separated
// list that turns the executable into a mutant or an adversary:
//
//	ledger, snapshot, ballot, peer, disk  enable that change before the finalization
//	order-later-field                     as the leader, orders ballots with a field of the next version
//	accept-later-field                    reads that field before the finalization
var patches = []patch{
	{"signing/version.go", "\tProtocolVersion = ", "$0 1 + "},

	// ledger: the times of entries are even, and checkpoints have an extension.
	{"internal/protocol/ledger/entry.go", "func (l *Ledger) completeEntry(", "func (l *Ledger) completeEarlierEntry("},
	{
		"internal/protocol/ledger/ledger.go", "func (l *Ledger) updateCheckpoint(",
		"func (l *Ledger) updateEarlierCheckpoint(",
	},

	// snapshot: the state has a further field.
	{generatedDirectory + "/snapshot.proto", "message SnapshotState {", "$0 bool next = 300" + since},
	{"internal/protocol/ledger/snapshot.go", "func (l *Ledger) buildState(", "func (l *Ledger) buildEarlierState("},

	// ballot: so has each ballot. An action can have one.
	{generatedDirectory + "/log.proto", "message Ballot {", "$0 bool next = 300" + since},
	{generatedDirectory + "/log.proto", "message SignedAction {", "$0 bool next = 300" + since},
	{
		"internal/protocol/ballot/decode.go",
		"\tif err := reader.Finish(); err != nil {\n\t\treturn nil, nil, fmt.Errorf(\"decode ballot body",
		"\tballot.Next = reader.ReadBool(300)\n$0",
	},
	{
		"internal/server/mempool/outbox.go", "\tbody.MaxVersion = ",
		"\tbody.Next = ballot.HasNextField(o.config.Log.Committee)\n$0",
	},
	{"internal/protocol/ballot/version.go", "func CheckFields(", "func checkFieldsStrictly("},
	{"internal/protocol/ballot/payload.go", "func EncodePayload(", "func encodeHonestPayload("},

	// peer: a block vote is another kind of message.
	{generatedDirectory + "/consensus.proto", "BlockVote vote = 2;", "$0 BlockVote next_vote = 300" + since},
	{
		"internal/protocol/consensus/core.go", "\tcase *pb.ConsensusMessage_Vote:\n",
		"\tcase *pb.ConsensusMessage_NextVote:\n\t\tc.handleVote(peer, body.NextVote)\n$0",
	},
	{"internal/protocol/consensus/effects.go", "func (c *Core) emitEffect(", "func (c *Core) emitUnconverted("},

	// disk: the records of the write-ahead log have another version.
	{"internal/store/storage/record.go", "= formatVersion, byte(kind)", "= getRecordVersion(), byte(kind)"},
	{"internal/store/storage/record.go", "data[versionOffset] != formatVersion", "!isKnownVersion(data[versionOffset])"},
	{"internal/store/storage/open.go", "func Open(", "func openAnyVersion("},
}

const (
	importPB      = "import pb \"github.com/pilgrim-cloud/declog/proto/declog/v1\"\n"
	importSigning = "import \"github.com/pilgrim-cloud/declog/signing\"\n"
)

var addedFiles = map[string]string{
	"signing/next.go": `package signing
import ("os"; "slices"; "strings")

var modes = strings.Split(os.Getenv("DECLOG_NEXT_MODES"), ",")

func HasMode(name string) bool { return slices.Contains(modes, name) }

func HasChange(name string, version uint32) bool { return version >= ProtocolVersion || HasMode(name) }
`,
	"internal/protocol/ledger/next.go": "package ledger\n" + importPB + importSigning + `
func (l *Ledger) completeEntry(entry *pb.Entry) {
	if l.completeEarlierEntry(entry); signing.HasChange("ledger", l.header.GetVersion()) {
		entry.LedgerTimeMs &^= 1
	}
}

func (l *Ledger) updateCheckpoint(snapshot *Snapshot) {
	if l.updateEarlierCheckpoint(snapshot); signing.HasChange("ledger", l.header.GetVersion()) {
		l.checkpoint.Extension = []byte("next")
	}
}

func (l *Ledger) buildState() *pb.SnapshotState {
	state := l.buildEarlierState()
	state.Next = signing.HasChange("snapshot", l.header.GetVersion())
	return state
}
`,
	"internal/protocol/ballot/next.go": "package ballot\n" + importPB + importSigning + `
import ("fmt"; "os"; "slices"; "sync")

func HasNextField(committee *signing.Committee) bool { return signing.HasChange("ballot", committee.GetVersion()) }

func CheckFields(version uint32, signed *pb.SignedBallot) error {
	if signing.HasMode("accept-later-field") {
		version = signing.ProtocolVersion
	}
	return checkFieldsStrictly(version, signed)
}

var reportLaterField = sync.OnceFunc(func() { fmt.Fprintln(os.Stderr, "ordering a ballot with a later field") })

// A ledger that reads the added ballot gives the block's attempts other positions than one that skips it.
func EncodePayload(ballots []*pb.SignedBallot) []byte {
	if signing.HasMode("order-later-field") {
		for _, signed := range ballots {
			if body, err := Decode(signed); err == nil && len(body.GetAttempts()) > 0 {
				reportLaterField()
				body.Next = true
				added := &pb.SignedBallot{Body: signing.Marshal(body), Signature: signed.GetSignature()}
				return encodeHonestPayload(slices.Concat([]*pb.SignedBallot{added}, ballots))
			}
		}
	}
	return encodeHonestPayload(ballots)
}
`,
	"internal/protocol/consensus/next.go": "package consensus\n" + importPB + importSigning + `
func (c *Core) emitEffect(effect Effect) {
	if send, _ := effect.(Send); send.Message.GetVote() != nil && signing.HasChange("peer", c.committee.GetVersion()) {
		send.Message = &pb.ConsensusMessage{Body: &pb.ConsensusMessage_NextVote{NextVote: send.Message.GetVote()}}
		effect = send
	}
	c.emitUnconverted(effect)
}
`,
	"internal/store/storage/next.go": "package storage\n" + importSigning + `
import "sync/atomic"

var openedVersion atomic.Uint32

func Open(options Options) (*Store, *Recovered, error) {
	openedVersion.Store(options.ProtocolVersion)
	return openAnyVersion(options)
}

func getRecordVersion() byte {
	if signing.HasChange("disk", openedVersion.Load()) {
		return formatVersion + 1
	}
	return formatVersion
}

func isKnownVersion(version byte) bool { return version == formatVersion || version == formatVersion+1 }
`,
}
