package emergency

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// entrySuffix marks a pass that the log has, with the index of its entry, and loggedSuffix a result that it has.
	entrySuffix  = ".entry"
	loggedSuffix = ".logged"

	appendInterval = 500 * time.Millisecond
	// entryTimeout ends an attempt before the client's delays between retries grow, so an entry follows a recovery soon.
	entryTimeout = 3 * time.Second
	// resultTimeout includes the wait for the validators' clocks.
	resultTimeout   = 30 * time.Second
	refreshInterval = 5 * time.Second
)

// Cluster is the part of *client.Client that a Directory uses.
type Cluster interface {
	GetGovernance(ctx context.Context) (governance.State, error)
	GetReportedGovernance(ctx context.Context) (governance.State, error)
	AppendEmergency(ctx context.Context, signed *pb.SignedAction) (*verify.Decision, error)
	RecordEmergencyResult(
		ctx context.Context, action *pb.Action, entryIndex uint64, kind pb.ClaimKind, note string,
	) (*verify.Decision, error)
}

// AppendRecords reports to the log each pass and each result that it lacks, and returns their entries. A record that
// fails keeps no other from being appended. Without such records, it contacts nothing.
func (d *Directory) AppendRecords(ctx context.Context, cluster Cluster) (entries []*verify.Decision, _ error) {
	names, err := d.listFileNames(recordDirectory, "")
	failures := []error{err}
	steps := []struct {
		suffix, doneSuffix string
		appendRecord       func(context.Context, Cluster, string) (*verify.Decision, error)
	}{{passSuffix, entrySuffix, d.appendPass}, {resultSuffix, loggedSuffix, d.appendResult}}
	for _, step := range steps {
		for _, name := range names {
			id, isRecord := strings.CutSuffix(name, step.suffix)
			if _, isDone := slices.BinarySearch(names, id+step.doneSuffix); !isRecord || isDone {
				continue
			}
			entry, err := step.appendRecord(ctx, cluster, id)
			if err != nil {
				failures = append(failures, fmt.Errorf("the log lacks %s: %w", d.getPathByID(id, step.suffix), err))
			}
			if entry != nil {
				entries = append(entries, entry)
			}
		}
	}
	return entries, errors.Join(failures...)
}

func (d *Directory) appendPass(ctx context.Context, cluster Cluster, id string) (*verify.Decision, error) {
	signed, err := d.ReadAuthorization(d.getPathByID(id, passSuffix))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, entryTimeout)
	defer cancel()
	entry, err := cluster.AppendEmergency(ctx, signed)
	if err != nil {
		return nil, err
	}
	index := strconv.AppendUint(nil, entry.Index, 10)
	return entry, ignoreExisting(durable.PublishFile(d.getPathByID(id, entrySuffix), index, 0o600))
}

// appendResult returns no entry and no error if another process, or an operator, has recorded a result first.
func (d *Directory) appendResult(ctx context.Context, cluster Cluster, id string) (*verify.Decision, error) {
	content, err := textfile.ReadFile(d.getPathByID(id, entrySuffix), maxIDFileBytes)
	if errors.Is(err, fs.ErrNotExist) { // appendPass has reported the cause.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	result := &pb.Claim{}
	index, parseErr := strconv.ParseUint(string(content), 10, 64)
	signed, err := d.ReadAuthorization(d.getPathByID(id, passSuffix))
	if err = errors.Join(err, parseErr, textfile.ReadMessage(d.getPathByID(id, resultSuffix), result)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, resultTimeout)
	defer cancel()
	entry, err := cluster.RecordEmergencyResult(ctx, signed.GetAction(), index, result.GetKind(), result.GetNote())
	if errors.Is(err, verify.ErrNotClaimed) {
		entry = nil
	} else if err != nil {
		return nil, err
	}
	return entry, ignoreExisting(durable.PublishFile(d.getPathByID(id, loggedSuffix), nil, 0o600))
}

// Follow appends new records and refreshes the configuration until ctx ends. It passes each entry to handleEntry, and
// the first error of each series to handleError. Both must be safe for concurrent use.
func (d *Directory) Follow(
	ctx context.Context, cluster Cluster, handleEntry func(*verify.Decision), handleError func(error),
) {
	repeatStep := func(interval time.Duration, runStep func() error) {
		for hasFailed, isRunning := false, true; isRunning; isRunning = clock.Sleep(ctx, interval) {
			err := runStep()
			if err != nil && !hasFailed && ctx.Err() == nil {
				handleError(err)
			}
			hasFailed = err != nil
		}
	}
	var group sync.WaitGroup
	group.Go(func() {
		repeatStep(refreshInterval, func() error { return d.RefreshConfiguration(ctx, cluster) })
	})
	repeatStep(appendInterval, func() error {
		entries, err := d.AppendRecords(ctx, cluster)
		for _, entry := range entries {
			handleEntry(entry)
		}
		return err
	})
	group.Wait()
}
