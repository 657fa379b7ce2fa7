package storage

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	manifestPrefix = "manifest-"
	partPrefix     = "part-"
)

// manifest is the state of the store at a ledger snapshot. The zero value describes genesis.
type manifest struct {
	Generation uint64   `json:"generation"`
	Height     uint64   `json:"height"`
	LogSize    uint64   `json:"log_size"`
	Frontier   [][]byte `json:"frontier"`
	PartNames  []string `json:"part_names"`
	// ScanStart precedes every block above Height, every queued rationale and every record that the index lacks.
	ScanStart address `json:"scan_start"`
	// StoredBytes and Safety account for the records before LogEnd.
	LogEnd      address `json:"log_end"`
	StoredBytes uint64  `json:"stored_bytes"`
	Safety      []byte  `json:"safety"`
	EntryGaps   gapSet  `json:"entry_gaps"`
	BlockGaps   gapSet  `json:"block_gaps"`
	// IndexIncarnation changes when the index is lost, so that no older manifest trusts the new one.
	IndexIncarnation  uint64 `json:"index_incarnation"`
	UnindexedSegments uint32 `json:"unindexed_segments"`
	Window            window `json:"window"`
	// Dissents holds the encoded pb.Dissent records before LogEnd that are still needed.
	Dissents [][]byte `json:"dissents,omitempty"`
	// SegmentTails lists the log segments of Window up to LogEnd. Releases before protocol version 5 omitted it.
	SegmentTails segmentTails `json:"segment_tails,omitempty"`
}

func (m *manifest) encode() []byte {
	encoded, _ := json.Marshal(m) // It cannot fail on integers, strings and slices.
	return encoded
}

func (m *manifest) getEnd() Position { return Position{m.LogSize, m.Height + 1} }

func (m *manifest) computeCheckpoint() (*pb.Checkpoint, error) {
	root, err := computeRoot(m.LogSize, m.Frontier)
	if err != nil {
		return nil, fmt.Errorf("frontier of manifest %d: %w", m.Generation, err)
	}
	return &pb.Checkpoint{Height: m.Height, LogSize: m.LogSize, LogRoot: root}, nil
}

func formatManifestName(generation uint64) string {
	return manifestPrefix + formatFileNumber(generation)
}

func formatPartName(part []byte) string {
	return partPrefix + signing.Digest(sha256.Sum256(part)).String()
}

// partID identifies an immutable part by its memory, which spares hashing it for each snapshot.
type partID struct {
	firstByte *byte
	length    int
}

func makePartID(part []byte) partID {
	if len(part) == 0 {
		return partID{}
	}
	return partID{&part[0], len(part)}
}

// snapshotDirectory keeps the two latest manifests and their content-addressed parts.
type snapshotDirectory struct {
	directory      directory
	current        *manifest
	currentParts   [][]byte
	partNames      map[partID]string // the parts of current
	currentFiles   []startupFile     // the manifest and the parts of current
	nextGeneration uint64
}

// loadSnapshot selects the newest manifest whose parts are intact, and returns those parts. If there
// is none, current describes genesis, with the log position of the newest readable manifest. checkpoint is Recovered.Checkpoint.
func (d *snapshotDirectory) loadSnapshot(logger *slog.Logger) (parts [][]byte, checkpoint *pb.Checkpoint, err error) {
	generations, err := d.listGenerations()
	if err != nil {
		return nil, nil, err
	}
	d.current, d.nextGeneration = &manifest{}, 1
	for _, generation := range slices.Backward(generations) {
		d.nextGeneration = max(d.nextGeneration, generation+1)
		candidate, err := d.readManifest(generation)
		if err == nil && checkpoint == nil {
			checkpoint, err = candidate.computeCheckpoint()
		}
		if err == nil {
			parts, err = d.readParts(candidate.PartNames)
		}
		if err == nil {
			d.setCurrent(candidate, parts)
			return parts, checkpoint, nil
		}
		if !isDataLoss(err) {
			return nil, nil, err
		}
		logger.Error("skipping a damaged snapshot", "generation", generation, "error", err)
		if candidate != nil && d.current.Generation == 0 {
			candidate.Height, candidate.LogSize, candidate.Frontier = 0, 0, nil
			candidate.PartNames, candidate.EntryGaps, candidate.BlockGaps = nil, nil, nil
			d.current = candidate
		}
	}
	return nil, checkpoint, nil
}

func (d *snapshotDirectory) listGenerations() ([]uint64, error) {
	names, err := d.directory.fs.List(d.directory.path)
	var generations []uint64
	for _, name := range names {
		digits, isManifest := strings.CutPrefix(name, manifestPrefix)
		if generation, err := strconv.ParseUint(digits, 10, 64); isManifest && err == nil {
			generations = append(generations, generation)
		}
	}
	slices.Sort(generations)
	return generations, err
}

func (d *snapshotDirectory) readManifest(generation uint64) (*manifest, error) {
	encoded, err := d.directory.readChecksummed(formatManifestName(generation))
	if err != nil {
		return nil, err
	}
	decoded := &manifest{}
	if err := json.Unmarshal(encoded, decoded); err != nil {
		return nil, fmt.Errorf("%w: manifest %d: %w", ErrCorrupt, generation, err)
	}
	return decoded, nil
}

func (d *snapshotDirectory) readParts(names []string) ([][]byte, error) {
	parts := make([][]byte, len(names))
	for i, name := range names {
		var err error
		if parts[i], err = d.directory.readChecksummed(name); err != nil {
			return nil, err
		}
		if formatPartName(parts[i]) != name {
			return nil, fmt.Errorf("%w: digest mismatch in %s", ErrCorrupt, name)
		}
	}
	return parts, nil
}

func (d *snapshotDirectory) setCurrent(current *manifest, parts [][]byte) {
	d.current, d.currentParts, d.partNames = current, parts, make(map[partID]string, len(parts))
	d.currentFiles = []startupFile{
		{directory: d.directory, name: formatManifestName(current.Generation), payload: current.encode()},
	}
	for i, part := range parts {
		d.partNames[makePartID(part)] = current.PartNames[i]
		d.currentFiles = append(d.currentFiles, startupFile{directory: d.directory, name: current.PartNames[i], payload: part})
	}
}

// writeSnapshot writes the parts that current lacks, then next, and deletes what neither uses.
func (d *snapshotDirectory) writeSnapshot(next *manifest, parts [][]byte) error {
	isUsed := map[string]bool{formatManifestName(d.current.Generation): true, formatManifestName(next.Generation): true}
	for _, name := range d.current.PartNames {
		isUsed[name] = true
	}
	for _, part := range parts {
		name, isHashed := d.partNames[makePartID(part)]
		if !isHashed {
			name = formatPartName(part)
		}
		if !isUsed[name] {
			if err := d.directory.releaseName(name); err != nil {
				return err
			}
			if err := d.directory.writeChecksummed(name, part); err != nil {
				return err
			}
		}
		isUsed[name], next.PartNames = true, append(next.PartNames, name)
	}
	if err := d.directory.sync(); err != nil {
		return err
	}
	if err := d.writeManifest(next); err != nil {
		return err
	}
	d.setCurrent(next, parts)
	d.nextGeneration++
	return d.removeUnused(isUsed)
}

func (d *snapshotDirectory) writeManifest(next *manifest) error {
	if err := d.directory.writeChecksummed(formatManifestName(next.Generation), next.encode()); err != nil {
		return err
	}
	return d.directory.sync()
}

func (d *snapshotDirectory) removeUnused(isUsed map[string]bool) error {
	names, err := d.directory.fs.List(d.directory.path)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if !isUsed[name] {
			if err := d.directory.removeFile(name); err != nil {
				return err
			}
		}
	}
	return nil
}
