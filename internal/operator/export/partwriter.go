package export

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/parquet-go/parquet-go"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// rowGroupRows bounds the writer's memory, and what a false positive of a Bloom filter costs.
	rowGroupRows = 1 << 17
	// bloomBitsPerDigest gives about one false positive in 1,000 row groups.
	bloomBitsPerDigest = 16
)

// The keys of the metadata in decisionsFile.
const (
	logIDKey         = "declog.log_id"
	lastEntryKey     = "declog.last_entry_digest"
	unlistedCountKey = "declog.unlisted_evidence_count"
)

type tableWriter[Row any] struct {
	*parquet.GenericWriter[Row]
	file *os.File
}

func (t *tableWriter[Row]) createFile(path string, options ...parquet.WriterOption) (err error) {
	t.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, filePermissions)
	t.GenericWriter = parquet.NewGenericWriter[Row](t.file, append(options, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(rowGroupRows))...)
	return err
}

func (t *tableWriter[Row]) writeRows(rows ...Row) error {
	_, err := t.Write(rows)
	return err
}

func (t *tableWriter[Row]) syncFile() error { return errors.Join(t.Close(), t.file.Sync()) }

// partWriter writes one part into a hidden directory. The caller must call discard, also after publish.
type partWriter struct {
	part
	exportDirectory, temporaryDirectory string
	decisions                           tableWriter[decisionRow]
	votes                               tableWriter[voteRow]
	items                               tableWriter[itemRow]
	lastEntry                           *pb.Entry
	unlistedCount                       int
}

// createPart deletes what an interrupted export left of the same part. One that is still writing it then fails.
func createPart(exportDirectory string, firstIndex uint64) (*partWriter, error) {
	pattern := fmt.Sprintf(".partial-%d-*", firstIndex)
	abandoned, err := os.ReadDir(exportDirectory)
	for _, entry := range abandoned {
		if isMatch, _ := filepath.Match(pattern, entry.Name()); isMatch {
			err = errors.Join(err, os.RemoveAll(filepath.Join(exportDirectory, entry.Name())))
		}
	}
	if err != nil {
		return nil, err
	}
	w := &partWriter{part: part{firstIndex, firstIndex}, exportDirectory: exportDirectory}
	if w.temporaryDirectory, err = os.MkdirTemp(exportDirectory, pattern); err != nil {
		return nil, err
	}
	if err := errors.Join(
		os.Chmod(w.temporaryDirectory, directoryPermissions),
		w.decisions.createFile(filepath.Join(w.temporaryDirectory, decisionsFile)),
		w.votes.createFile(filepath.Join(w.temporaryDirectory, votesFile)),
		w.items.createFile(filepath.Join(w.temporaryDirectory, itemsFile), parquet.BloomFilters(parquet.SplitBlockFilter(bloomBitsPerDigest, digestColumn))),
	); err != nil {
		w.discard()
		return nil, err
	}
	return w, nil
}

// addEntry takes the entry at endIndex.
func (w *partWriter) addEntry(rows entryRows) error {
	w.endIndex, w.lastEntry = w.endIndex+1, rows.entry
	if isUnlisted(rows.decision.Evidence) {
		w.unlistedCount++
	}
	return errors.Join(w.decisions.writeRows(rows.decision), w.votes.writeRows(rows.votes...), w.items.writeRows(rows.items...))
}

func isUnlisted(evidenceState string) bool {
	return evidenceState == evidenceRedacted || evidenceState == evidenceWithheld || evidenceState == evidenceLost
}

func (w *partWriter) publish(logID string, sign signFunc) error {
	w.decisions.SetKeyValueMetadata(logIDKey, logID)
	w.decisions.SetKeyValueMetadata(lastEntryKey, audit.HashEntry(w.lastEntry))
	w.decisions.SetKeyValueMetadata(unlistedCountKey, strconv.Itoa(w.unlistedCount))
	if err := errors.Join(w.decisions.syncFile(), w.votes.syncFile(), w.items.syncFile()); err != nil {
		return err
	}
	if err := w.writeManifest(sign); err != nil {
		return err
	}
	if others, err := listParts(w.exportDirectory, w.firstIndex, w.endIndex); err != nil {
		return err
	} else if len(others) > 0 {
		return fmt.Errorf("another export has written %s meanwhile; give each export its own range", others[0].formatName())
	}
	return durable.RenameDirectory(w.temporaryDirectory, filepath.Join(w.exportDirectory, w.formatName()))
}

func (w *partWriter) discard() {
	_ = errors.Join(w.decisions.file.Close(), w.votes.file.Close(), w.items.file.Close(), os.RemoveAll(w.temporaryDirectory))
}
