package escalations

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/search"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// fileKey names an encoded pb.EscalationIndex, behind the result of hashContent.
const fileKey = "escalations/index"

// Config says where an Index is saved.
type Config struct {
	LogID      signing.Digest
	Directory  *storage.ObjectDirectory
	IsReadOnly bool
	Logger     *slog.Logger
}

// Open loads the saved index. If that is missing or damaged, as in a data directory of format version 1, Run rebuilds it.
func Open(config Config) *Index {
	x := &Index{config: config, scanRequests: make(chan struct{}, 1), resolutionTimesMs: map[uint64]int64{}}
	if err := x.loadFile(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("rebuilding the escalation index from the log", "error", err)
	}
	return x
}

func (x *Index) hashContent(encoded []byte) signing.Digest {
	return signing.Hash("escalation-index", x.config.LogID[:], encoded)
}

func (x *Index) loadFile() error {
	content, err := x.config.Directory.Get(fileKey)
	if err != nil {
		return err
	}
	encoded, saved := content[min(len(content), len(signing.Digest{})):], &pb.EscalationIndex{}
	if digest := x.hashContent(encoded); !bytes.HasPrefix(content, digest[:]) {
		return errors.New("the checksum of the file does not match its content")
	} else if err := signing.Unmarshal(encoded, saved); err != nil {
		return err
	}
	for _, escalation := range search.UngroupEscalations(saved.GetGroups()) {
		x.open = append(x.open, openEscalation{escalation, saved.GetResources()[escalation.Index]})
	}
	x.endIndex, x.ledgerTimeMs = saved.GetEndIndex(), saved.GetLedgerTimeMs()
	maps.Copy(x.resolutionTimesMs, saved.GetResolutionTimesMs())
	for _, gap := range saved.GetGaps() {
		x.gaps = append(x.gaps, indexRange{gap.GetFirstIndex(), gap.GetEndIndex()})
	}
	return nil
}

// copyState leaves the grouping to the caller, because the replica's loop also takes the mutex.
func (x *Index) copyState() (*pb.EscalationIndex, []openEscalation) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	state := &pb.EscalationIndex{ResolutionTimesMs: maps.Clone(x.resolutionTimesMs), EndIndex: x.endIndex, LedgerTimeMs: x.ledgerTimeMs}
	for _, gap := range x.gaps {
		state.Gaps = append(state.Gaps, &pb.UnindexedRange{FirstIndex: gap.first, EndIndex: gap.end})
	}
	return state, slices.Clone(x.open)
}

// saveFile only logs a failure, which costs a longer scan after the next start.
func (x *Index) saveFile() {
	state, open := x.copyState()
	if x.config.IsReadOnly || state.GetEndIndex() == 0 {
		return
	}
	state.Groups, state.Resources = search.GroupEscalations(omitResources(open)), map[uint64]string{}
	for _, escalation := range open {
		state.Resources[escalation.Index] = escalation.resource
	}
	encoded := signing.Marshal(state)
	digest := x.hashContent(encoded)
	if err := x.config.Directory.Put(fileKey, append(digest[:], encoded...)); err != nil {
		x.config.Logger.Warn("saving the escalation index failed", "error", err)
	}
}
