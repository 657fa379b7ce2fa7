package chaos

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// callbackHandler passes the message of each log record to onMessage.
type callbackHandler struct {
	slog.Handler
	onMessage func(message string)
}

func (callbackHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h callbackHandler) Handle(_ context.Context, record slog.Record) error {
	h.onMessage(record.Message)
	return nil
}

func TestFinalLogIncludesAnEntryThatIsDecidedDuringTheAudit(t *testing.T) {
	require.SkipIfShort(t)
	executable := filepath.Join(t.TempDir(), "declog")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", executable, "../../../cmd/declog").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	deployment := require.Value(devnet.Create(t.Context(), devnet.Options{Directory: t.TempDir(), ValidatorCount: 4, LoadClientCount: 1}))
	cluster := require.Value(devnet.Start(t.Context(), deployment, executable))
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()

	r := require.Value(newRecorder(Options{ConfigPath: deployment.GetClientConfigPath()}))
	defer r.client.Close()
	historyPath := filepath.Join(t.TempDir(), "history")
	r.writer = require.Value(history.Create(historyPath))
	submitChange := func(resource string) {
		decision := require.Value(r.client.Submit(ctx, client.Request{
			Change: &pb.Change{Action: "dns.update", Resource: resource, Content: `{}`},
			Bundle: require.Value(bundle.New([]bundle.Item{{Name: "note.txt", Kind: "note", Content: []byte(resource)}})),
		}))
		r.recordCertificate(decision.Certificate, decision.Index)
	}
	submitChange("zone/early")
	earlySize := r.findMaxCheckpointSize()
	r.Logger = slog.New(callbackHandler{slog.DiscardHandler, func(message string) {
		if message == "searching" { // The audit has read the log by then.
			submitChange("zone/late")
		}
	}})
	require.NoError(t, r.auditCluster(ctx))
	require.NoError(t, r.writer.Close())

	recorded := require.Value(history.ReadFiles(os.Open, historyPath))
	if checkpointSize := r.findMaxCheckpointSize(); checkpointSize <= earlySize || uint64(len(recorded.Entries)) != checkpointSize {
		t.Errorf("a checkpoint covers %d entries, and the final log has %d; expected equal sizes above %d", checkpointSize, len(recorded.Entries), earlySize)
	}
}
