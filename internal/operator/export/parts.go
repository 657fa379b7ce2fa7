package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
)

const (
	partNameFormat       = "entries-%013d-%013d"
	directoryPermissions = 0o750
	filePermissions      = 0o640
	readBatchRows        = 4096
)

// part is a range of entries. endIndex is exclusive; the name has the last index.
type part struct{ firstIndex, endIndex uint64 }

func (p part) formatName() string { return fmt.Sprintf(partNameFormat, p.firstIndex, p.endIndex-1) }

func (p part) overlapsRange(firstIndex, endIndex uint64) bool {
	return p.firstIndex < endIndex && firstIndex < p.endIndex
}

// listParts returns, in order, the parts that have an entry from firstIndex to below endIndex.
func listParts(directory string, firstIndex, endIndex uint64) (parts []part, err error) {
	entries, err := os.ReadDir(directory)
	var previous part
	for _, entry := range entries {
		var p part
		_, scanErr := fmt.Sscanf(entry.Name(), partNameFormat, &p.firstIndex, &p.endIndex)
		if p.endIndex++; scanErr != nil || entry.Name() != p.formatName() {
			continue
		}
		if p.firstIndex < previous.endIndex {
			return nil, fmt.Errorf("parts %s and %s in %s overlap; delete one, and export again", previous.formatName(), p.formatName(), directory)
		}
		if previous = p; p.overlapsRange(firstIndex, endIndex) {
			parts = append(parts, p)
		}
	}
	return parts, err
}

// openTable calls useFile with one table of a part, after it has compared the file with manifest.
func (p part) openTable(directory, table string, manifest *partManifest, useFile func(*parquet.File) error) error {
	file, err := os.Open(filepath.Join(directory, p.formatName(), table))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var opened *parquet.File
	if err = manifest.checkFile(file); err == nil {
		opened, err = parquet.OpenFile(file, info.Size(), parquet.SkipPageIndex(true))
	}
	if err == nil {
		err = useFile(opened)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	return nil
}

// openDecisions calls useFile with the decisionsFile of this part of the log.
func (p part) openDecisions(directory, logID string, manifest *partManifest, useFile func(*parquet.File) error) error {
	return p.openTable(directory, decisionsFile, manifest, func(file *parquet.File) error {
		if err := p.checkDecisions(file, logID); err != nil {
			return err
		} else if manifest != nil && manifest.Part != p.formatName() {
			return fmt.Errorf("it was exported as %q", manifest.Part)
		}
		return useFile(file)
	})
}

// scanRows reads the columns of Row. handleRow must not keep its argument.
func scanRows[Row any](group parquet.RowGroup, handleRow func(*Row) error) error {
	reader := parquet.NewGenericRowGroupReader[Row](group)
	defer reader.Close()
	for rows := make([]Row, readBatchRows); ; {
		rowCount, err := reader.Read(rows)
		for index := range rowCount {
			if err := handleRow(&rows[index]); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// checkDecisions returns an error unless file is the whole decisionsFile of this part of the log.
func (p part) checkDecisions(file *parquet.File, logID string) error {
	if exportedID, _ := file.Lookup(logIDKey); exportedID != logID {
		return fmt.Errorf("it is an export of log %q, expected %s", exportedID, logID)
	} else if uint64(file.NumRows()) != p.endIndex-p.firstIndex {
		return fmt.Errorf("it has %d entries, expected %d", file.NumRows(), p.endIndex-p.firstIndex)
	}
	return nil
}

// checkTables returns an error if a table of the part is absent, damaged or of another part. Without a manifest, it reads only their footers.
func (p part) checkTables(directory, logID string) error {
	acceptFile := func(*parquet.File) error { return nil }
	manifest, err := p.readManifest(directory)
	if err == nil {
		err = cmp.Or(
			p.openDecisions(directory, logID, manifest, acceptFile),
			p.openTable(directory, votesFile, manifest, acceptFile),
			p.openTable(directory, itemsFile, manifest, acceptFile),
		)
	}
	if err != nil {
		return fmt.Errorf("%w; delete its directory, and export again", err)
	}
	return nil
}

// checkHistory returns an error unless the log has the last entry of the part.
func (p part) checkHistory(ctx context.Context, cluster *client.Client, directory string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	manifest, err := p.readManifest(directory)
	if err != nil {
		return err
	}
	return p.openTable(directory, decisionsFile, manifest, func(file *parquet.File) error {
		if err := p.checkDecisions(file, cluster.GetLog().ID.String()); err != nil {
			return err
		}
		last, err := cluster.GetByIndex(ctx, p.endIndex-1)
		if err != nil && p.endIndex <= cluster.SurveyValidators(ctx).GetFirstRetainedIndex() {
			return nil
		}
		if digest, _ := file.Lookup(lastEntryKey); err == nil && digest != audit.HashEntry(last.Entry) {
			err = errors.New("it has another entry there")
			if manifest == nil {
				err = fmt.Errorf("%w, or release 0.4 exported %s from upgraded validators; if 'declog audit --receipt' passes, delete that part and export again", err, p.formatName())
			}
		}
		if err != nil {
			return fmt.Errorf("the log is not shown to have the exported entry %d: %w", p.endIndex-1, err)
		}
		return nil
	})
}
