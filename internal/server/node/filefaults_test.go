package node_test

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/filefault"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/simnode"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/offline"
	"github.com/pilgrim-cloud/declog/internal/store/safety"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const damagedValidator = 3

// scrubCounter counts the reads of a file with which each call of the scrub ends.
type scrubCounter struct{ count atomic.Int64 }

func (c *scrubCounter) countOperation(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpOpen && filepath.Base(operation.Path) == "identity.0" {
		c.count.Add(1)
	}
	return nil
}

// waitForScrub returns after a scrub that began after the call, or after a restart of the replica.
func (c *scrubCounter) waitForScrub(t *testing.T) {
	for expected, deadline := c.count.Load()+2, time.Now().Add(testTimeout); c.count.Load() < expected; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("no scrub ended within %v", testTimeout)
		}
	}
}

// fileNumberPattern matches what distinguishes the files of one kind. The two copies of the identity are two kinds.
var fileNumberPattern = regexp.MustCompile(`[0-9a-f]{6,}`)

// listFilesByKind returns the files of a validator's data directory and watermark directory.
func listFilesByKind(t *testing.T, config node.Config) map[string][]string {
	pathsByKind := map[string][]string{}
	for _, directory := range []string{config.DataDirectory, config.GetWatermarkDirectory()} {
		require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && !strings.HasSuffix(path, ".tmp") {
				kind := fileNumberPattern.ReplaceAllString(strings.TrimPrefix(path, filepath.Dir(directory)+"/"), "N")
				pathsByKind[kind] = append(pathsByKind[kind], path)
			}
			return err
		}))
	}
	return pathsByKind
}

func hasKinds(pathsByKind map[string][]string, kinds ...string) bool {
	return !slices.ContainsFunc(kinds, func(kind string) bool { return pathsByKind[kind] == nil })
}

// redactNewEntry submits a proposal with a note of its own, and redacts that.
func redactNewEntry(t *testing.T, deployment *devnet.Deployment, c *client.Client) {
	evidence := require.Value(bundle.New([]bundle.Item{{Name: "note.txt", Kind: "note", Content: []byte("a note that is redacted")}}))
	decision := require.Value(c.Submit(t.Context(), client.Request{Change: &pb.Change{Action: "dns.update", Resource: "zone", Content: "{}"}, Bundle: evidence}))
	state := require.Value(c.GetGovernance(t.Context()))
	signed := require.Value(state.DraftRedaction("test", require.Value(governance.SelectItemDigests(evidence.Manifest, "note.txt")), decision.Entry))
	for index, path := range deployment.ListOperatorKeyPaths(state.Log) {
		signed.Signatures = append(signed.Signatures, &pb.OperatorSignature{
			Operator:  state.Log.Configuration.GetOperators().GetMembers()[index].GetName(),
			Signature: require.Value(signing.ReadKeyFile(path)).Sign(signing.BuildActionMessage(state.Log.ID, signed.GetAction())),
		})
	}
	require.Value(c.SubmitAction(t.Context(), signed))
}

// startStoppableNode returns a function that stops the validator and waits for it.
func startStoppableNode(t *testing.T, config node.Config, files vfs.FS) (stopNode func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := simnode.Run(ctx, config, files, slog.New(slog.NewTextHandler(t.Output(), nil))); err != nil {
			t.Errorf("the validator exited: %v", err)
		}
	})
	t.Cleanup(running.Wait)
	return func() {
		cancel()
		running.Wait()
	}
}

// openArchive uses t+1 object stores, so that each read needs the shard in that of the damaged validator.
func openArchive(t *testing.T, deployment *devnet.Deployment, files vfs.FS) (*offline.Archive, error) {
	var buckets []archive.Bucket
	for validator, fileSystem := range map[int]vfs.FS{0: vfs.Default, damagedValidator: files} {
		config := require.Value(node.ReadConfig(deployment.GetNodeConfigPath(validator)))
		buckets = append(buckets, require.Value(config.OpenBucket(t.Context(), fileSystem)))
	}
	return offline.Open(verify.New(deployment.Log), buckets, func(int, error) {})
}

// requireConfirmedData requires that a stopped validator has its safety file, the history up to its snapshot, and its shard of each entry.
// That of a sealed entry is repaired only in the object store.
func requireConfirmedData(t *testing.T, deployment *devnet.Deployment, config node.Config, files vfs.FS, entries []*pb.Entry) {
	t.Helper()
	log := deployment.Log
	name := log.Validators[damagedValidator].GetName()
	_, err := safety.Read(config.LocateSafetyFile(files, log.ID, name))
	require.NoError(t, err)
	store, recovered, err := storage.Open(storage.Options{FS: files, Directory: config.DataDirectory, LogID: log.ID, Validator: log.GetMemberNumber(name)})
	require.NoError(t, err)
	defer store.Close()
	for store.IsReindexing() {
		require.NoError(t, store.ReindexSegment())
	}
	getArchive := sync.OnceValues(func() (*offline.Archive, error) { return openArchive(t, deployment, files) })
	readArchivedBundle := func(index uint64) error {
		opened, err := getArchive()
		if err == nil {
			_, err = offline.Read(opened, func(r *archive.Reader) ([]byte, error) { return r.GetPackedBundle(index) })
		}
		return err
	}
	for _, entry := range entries {
		_, err := store.GetShard(signing.Digest(entry.GetDecision().GetEncoding().GetShardRoot()))
		if err != nil {
			err = readArchivedBundle(entry.GetIndex())
		}
		if err == nil && entry.GetIndex() < store.GetLogSize() {
			_, err = store.GetEntries(entry.GetIndex(), 1, 0)
		}
		if err != nil {
			t.Fatalf("entry %d or its shard is lost: %v", entry.GetIndex(), err)
		}
	}
	if recovered.Safety == nil {
		t.Fatal("the data directory has no voting state")
	}
	if proofs, err := storage.ReadEpochs(files, config.DataDirectory); len(proofs) == 0 {
		t.Fatalf("the data directory has no proof of the second epoch: error %v", err)
	}
}

// TestEachKindOfFileSurvivesEachFault damages all files of one kind under a running validator. The validator must repair them
// before it reports a complete history again, and then survive a restart.
func TestEachKindOfFileSurvivesEachFault(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	for faultName, applyFault := range filefault.Faults {
		t.Run(faultName, func(t *testing.T) {
			t.Parallel()
			smallSegments := require.Value(scenario.Load(scenario.DefaultName))
			smallSegments.Archive.SegmentBytes = 64 << 10
			deployment := require.Value(devnet.Create(t.Context(), devnet.Options{Directory: t.TempDir(), ValidatorCount: 4, Scenario: smallSegments}))
			config, files := require.Value(node.ReadConfig(deployment.GetNodeConfigPath(damagedValidator))), filefault.New()
			c := startNodes(t, deployment, vfs.Default, vfs.Default, vfs.Default)
			var entries []*pb.Entry
			commitAndRepair := func() {
				ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
				defer cancel()
				request := require.Value(client.ReadProposalFile(deployment.GetExamplePath("commit")))
				request.IdempotencyKey = fmt.Sprint("key-", len(entries))
				decision, err := c.Submit(ctx, request)
				require.NoError(t, err)
				entries = append(entries, decision.Entry)
				waitForStatus(ctx, t, c, damagedValidator, func(status *pb.GetStatusResponse) bool {
					return status.GetReady() && status.GetHistoryComplete() && status.GetLogSize() > decision.Index
				})
			}
			scrubs := &scrubCounter{}
			countedFiles := errorfs.Wrap(files, errorfs.InjectorFunc(scrubs.countOperation))
			stopNode := startStoppableNode(t, config, countedFiles)
			commitAndRepair()
			require.NoError(t, devnet.EndEpoch(t.Context(), c, deployment.GetClientConfigPath())) // It causes a snapshot and the epochs file.
			waitForStatus(t.Context(), t, c, damagedValidator, func(status *pb.GetStatusResponse) bool { return status.GetEpoch() > genesis.Epoch })
			redactNewEntry(t, deployment, c)
			for !hasKinds(listFilesByKind(t, config), "data/redactions", "data/archive/N/N/N-N-shard-3", "data/archive/N/anchor-sealed-N", "data/archive/N/index-N/N-N/manifest") {
				if commitAndRepair(); len(entries) > 500 {
					t.Fatalf("the kinds of files are %q, expected a redaction and a sealed segment", slices.Sorted(maps.Keys(listFilesByKind(t, config))))
				}
			}
			commitAndRepair()
			for _, kind := range slices.Sorted(maps.Keys(listFilesByKind(t, config))) {
				t.Logf("damaging %s", kind)
				for _, path := range listFilesByKind(t, config)[kind] {
					if err := applyFault(files, path); err != nil { // The validator may have deleted the file.
						require.ErrorIs(t, err, fs.ErrNotExist)
					}
				}
				scrubs.waitForScrub(t)
				commitAndRepair()
				stopNode()
				requireConfirmedData(t, deployment, config, files, entries)
				stopNode = startStoppableNode(t, config, countedFiles)
				commitAndRepair()
			}
		})
	}
}

func TestDataDirectoryThatIsReplacedUnderARunningValidatorRegainsItsEpochs(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment := createDeployment(t)
	config := require.Value(node.ReadConfig(deployment.GetNodeConfigPath(damagedValidator)))
	c, scrubs := startNodes(t, deployment, vfs.Default, vfs.Default, vfs.Default), &scrubCounter{}
	defer startStoppableNode(t, config, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(scrubs.countOperation)))()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, devnet.EndEpoch(ctx, c, deployment.GetClientConfigPath()))
	waitForStatus(ctx, t, c, damagedValidator, func(status *pb.GetStatusResponse) bool { return status.GetEpoch() > genesis.Epoch && status.GetReady() })
	require.NoError(t, os.Rename(config.DataDirectory, config.DataDirectory+"-failed"))
	waitForStatus(ctx, t, c, damagedValidator, func(status *pb.GetStatusResponse) bool {
		return storage.HasIdentity(vfs.Default, config.DataDirectory) && status.GetReady() && status.GetHistoryComplete()
	})
	for _, event := range []string{"the replacement", "a later deletion"} {
		scrubs.waitForScrub(t)
		if proofs := require.Value(storage.ReadEpochs(vfs.Default, config.DataDirectory)); len(proofs) != 1 {
			t.Fatalf("the data directory has %d epoch proofs after %s, expected 1", len(proofs), event)
		}
		require.NoError(t, os.Remove(filepath.Join(config.DataDirectory, "epochs")))
	}
}
