package emergency

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The directory trusts the operators of the highest configuration that more than f validators have reported to it.
// Each configuration is a file named by its sequence, so no concurrent writer can bring back a removed operator.
// The file's modification time is when a quorum last confirmed it.

const (
	// MaxConfigurationAge bounds the time for which an isolated executor can trust a removed operator.
	MaxConfigurationAge = 7 * 24 * time.Hour
	// ContactTimeout bounds each attempt to reach the log that delays an emergency change.
	ContactTimeout = 2 * time.Second
)

// ErrNoConfiguration means that the directory has never reached the log.
var ErrNoConfiguration = errors.New("the emergency directory knows no operators; run 'declog emergency sync' " +
	"while the log is reachable")

// ReadConfiguration returns the highest stored configuration, and the time at which the log last confirmed it.
func (d *Directory) ReadConfiguration() (_ *genesis.Log, confirmedAt time.Time, _ error) {
	names, err := d.listFileNames(configurationDirectory, ".json")
	if err != nil {
		return nil, confirmedAt, err
	} else if len(names) == 0 {
		return nil, confirmedAt, ErrNoConfiguration
	}
	path := filepath.Join(d.path, configurationDirectory, names[len(names)-1]+".json")
	info, statErr := os.Stat(path)
	stored, err := d.readDraft(path)
	if err = errors.Join(statErr, err); err != nil {
		return nil, confirmedAt, err
	}
	log, err := d.root.OpenVersion(stored.GetBase())
	if err != nil {
		return nil, confirmedAt, fmt.Errorf("%s: %w", path, err)
	}
	return log, info.ModTime(), nil
}

// SaveConfiguration takes a configuration that a quorum has just confirmed to be in force.
func (d *Directory) SaveConfiguration(log *genesis.Log) error {
	path, err := d.addConfiguration(log)
	if err != nil {
		return err
	}
	return os.Chtimes(path, time.Time{}, d.getTime())
}

// addConfiguration also deletes the lower configurations but one, which a concurrent reader may have selected.
func (d *Directory) addConfiguration(log *genesis.Log) (path string, err error) {
	path = filepath.Join(d.path, configurationDirectory, fmt.Sprintf("%020d.json", log.Sequence))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return path, err
	}
	if err := ignoreExisting(publishMessage(path, &pb.Draft{LogId: d.root.ID[:], Base: log.Version})); err != nil {
		return path, fmt.Errorf("store configuration %d: %w", log.Sequence, err)
	}
	names, err := d.listFileNames(configurationDirectory, ".json")
	for _, name := range names[:max(len(names)-2, 0)] {
		_ = os.Remove(filepath.Join(d.path, configurationDirectory, name+".json")) // A remaining file is never read.
	}
	return path, err
}

// RefreshConfiguration stores the newest configuration that the validators report. An unreachable log is no error,
// but one that refuses the client or has forked is.
func (d *Directory) RefreshConfiguration(ctx context.Context, cluster Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, ContactTimeout)
	defer cancel()
	state, err := cluster.GetReportedGovernance(ctx) // It needs no quorum.
	if err != nil {
		return selectRefusal(err)
	}
	// A report confirms nothing, so it can only replace an older configuration.
	if stored, _, err := d.ReadConfiguration(); err == nil && stored.Sequence < state.Log.Sequence {
		if _, err := d.addConfiguration(state.Log); err != nil {
			return err
		}
	}
	if state, err = cluster.GetGovernance(ctx); err != nil {
		return selectRefusal(err)
	}
	return d.SaveConfiguration(state.Log)
}

// selectRefusal returns nil for an error that shows only that the log is unavailable.
func selectRefusal(err error) error {
	if errors.Is(err, client.ErrPermission) || errors.Is(err, client.ErrForked) {
		return err
	}
	return nil
}

// readTrustedState fails closed if the stored configuration is too old, or if the clock was set back.
func (d *Directory) readTrustedState(now time.Time) (governance.State, error) {
	log, confirmedAt, err := d.ReadConfiguration()
	switch age := now.Sub(confirmedAt); {
	case err != nil:
	case age > MaxConfigurationAge:
		err = fmt.Errorf("the log last confirmed the operators at %s, more than 7 days ago, so they may be replaced",
			formatTime(confirmedAt))
	case age < -maxClockSkew:
		err = fmt.Errorf("local time %s precedes the last contact with the log at %s; correct the clock",
			formatTime(now), formatTime(confirmedAt))
	}
	return governance.State{Log: log}, err
}

func formatTime(value time.Time) string { return value.UTC().Format(time.RFC3339) }
