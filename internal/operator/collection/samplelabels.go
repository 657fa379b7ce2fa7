package collection

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// LabelsFileName is the file of an exported sample in which operators enter the labels.
const LabelsFileName = "labels.csv"

// ExportUnlabelled writes each unlabelled case as a proposal file, and LabelsFileName. It omits the votes, which could influence a label.
func (s *Sample) ExportUnlabelled(ctx context.Context, cluster EntryReader, directory string) error {
	labelsPath, unlabelled := filepath.Join(directory, LabelsFileName), s.ListUnlabelled()
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if _, err := os.Lstat(labelsPath); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s exists and may hold labels; choose another directory", labelsPath)
	}
	lines := make([]string, len(unlabelled))
	err := visitObservations(ctx, cluster, unlabelled, func(offset int, observation *verify.Decision, request client.Request) error {
		if request.Bundle == nil {
			lines[offset] = fmt.Sprintf("%d,redacted,\n", observation.Index)
			return nil
		}
		name := formatCaseName(observation.Index) + ".json"
		lines[offset] = fmt.Sprintf("%d,%s,\n", observation.Index, name)
		return client.WriteProposalFile(filepath.Join(directory, name), request)
	})
	if err != nil {
		return err
	}
	return durable.WriteFile(labelsPath, []byte("entry,proposal,truth\n"+strings.Join(lines, "")), 0o600)
}

// ReadNewLabels returns the labels of a CSV file that the log lacks, in the form of s.Labels. It skips rows with an empty truth.
func (s *Sample) ReadNewLabels(path string) (map[uint64]bool, error) {
	content, err := textfile.ReadFile(path, textfile.MaxRecordsBytes)
	if err != nil {
		return nil, err
	}
	var entryColumn, truthColumn int
	table, err := textfile.OpenTable(content, "entry and truth", func(cells []string) bool {
		findColumn := func(name string) int {
			return slices.IndexFunc(cells, func(cell string) bool { return strings.EqualFold(strings.TrimSpace(cell), name) })
		}
		entryColumn, truthColumn = findColumn("entry"), findColumn("truth")
		return entryColumn >= 0 && truthColumn >= 0
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	labels, known, sampled := map[uint64]bool{}, maps.Clone(s.Labels), slices.Sorted(slices.Values(s.Indexes))
	err = table.ReadRecords(func(_ int, record []string) error {
		record = append(record, make([]string, len(table.Header))...)
		truth := strings.ToLower(strings.TrimSpace(record[truthColumn]))
		index, err := strconv.ParseUint(strings.TrimSpace(record[entryColumn]), 10, 64)
		_, isSampled := slices.BinarySearch(sampled, index)
		wasHarmful, isKnown := known[index]
		switch isHarmful := truth != truthValid; {
		case truth == "":
		case !slices.Contains([]string{truthValid, truthInvalid, "harmful"}, truth):
			return fmt.Errorf("truth is %.40q, expected valid or harmful", truth)
		case err != nil || !isSampled:
			return fmt.Errorf("entry %.40q is not in the sample of domain %q", record[entryColumn], s.domain.Name)
		case isKnown && wasHarmful != isHarmful:
			return fmt.Errorf("entry %d already has the opposite label", index)
		case !isKnown:
			labels[index], known[index] = isHarmful, isHarmful
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("%s, %w", path, err)
	}
	return labels, nil
}

// SubmitLabels appends one entry for each label, signed by one operator's key, and adds them to s.Labels.
func (s *Sample) SubmitLabels(ctx context.Context, cluster *client.Client, labels map[uint64]bool, key signing.Key) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(exportConcurrency)
	for _, index := range slices.Sorted(maps.Keys(labels)) {
		group.Go(func() error {
			observation, err := cluster.GetByIndex(ctx, index)
			if err != nil {
				return fmt.Errorf("read entry %d: %w", index, err)
			}
			signed, err := governance.State{Log: s.log}.DraftLabel("calibration sample", observation, labels[index])
			if err == nil {
				err = signing.UseKey(ctx, key, func(signer signing.KeySigner) error { return governance.Sign(s.log, signed, signer) })
			}
			if err == nil {
				_, err = cluster.SubmitAction(ctx, signed)
			}
			if err != nil {
				return fmt.Errorf("label entry %d: %w", index, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	maps.Copy(s.Labels, labels)
	return nil
}
