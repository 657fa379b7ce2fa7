package pipeline

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/terraform"
)

// collectedSuffix ends the names of the evidence files that CollectEvidence owns.
const collectedSuffix = ".collected.json"

var unsafeNameCharacter = regexp.MustCompile(`[^A-Za-z0-9-]`)

// CollectEvidence stores the attestors' items for each change in its evidence directory. It first removes those of an earlier run, whose facts may no longer hold.
func CollectEvidence(ctx context.Context, cluster *client.Client, workspace *terraform.Workspace) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelReads)
	for _, change := range workspace.Changes {
		group.Go(func() error {
			if err := collectForChange(ctx, cluster, workspace, change); err != nil {
				return fmt.Errorf("resource %s: %w", formatAddress(change.Address), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func collectForChange(ctx context.Context, cluster *client.Client, workspace *terraform.Workspace, change terraform.Change) error {
	directory := workspace.GetEvidenceDirectory(change)
	if err := removeCollectedFiles(directory); err != nil {
		return err
	}
	stored, err := client.ReadEvidenceDirectories(cluster.GetLatestEpoch().Parameters.GetMaxBundleBytes(), directory, workspace.GetSharedEvidenceDirectory())
	if err != nil {
		return err
	}
	if err := WaitForConfiguration(ctx, cluster); err != nil {
		return err
	}
	evidence, err := cluster.CollectEvidence(ctx, change.Change, "", stored.ListItems()...)
	if err != nil {
		return err
	}
	items := evidence.ListItems()[:len(evidence.Contents)-len(stored.Contents)]
	for index := range items {
		items[index].Name = fmt.Sprintf("%d-%s%s", index+1, unsafeNameCharacter.ReplaceAllString(items[index].Kind, "-"), collectedSuffix)
	}
	collected, err := bundle.New(items)
	if err == nil {
		_, err = client.WriteEvidenceFiles(directory, collected)
	}
	return err
}

func removeCollectedFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if strings.HasSuffix(strings.TrimSuffix(entry.Name(), client.AttestationSuffix), collectedSuffix) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}
