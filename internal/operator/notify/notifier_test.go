package notify

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/simnode"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestEscalationThatEntersATeamsScopeIsAnnounced(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	deployment, logger := require.Value(devnet.Create(ctx, devnet.Options{Directory: t.TempDir(), ValidatorCount: 4})), slog.New(slog.DiscardHandler)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	for index := range deployment.Log.Validators {
		config := require.Value(node.ReadConfig(deployment.GetNodeConfigPath(index)))
		running.Go(func() { _ = simnode.Run(ctx, config, vfs.NewMem(), logger) }) // A failure shows in the requests.
	}
	cluster := require.Value(client.Open(require.Value(client.ReadConfig(deployment.GetClientConfigPath()))))
	defer cluster.Close()
	registerTeam := func(resources ...string) {
		team := &pb.ReviewerTeam{Name: "storage", Threshold: 1, Resources: resources, Reviewers: []*pb.Reviewer{{Name: "bob", PublicKey: genesistest.DeriveKey("bob").GetPublicKey()}}}
		state := require.Value(cluster.GetGovernance(ctx))
		signed := require.Value(state.DraftChange("", &pb.Operation{Body: &pb.Operation_RegisterTeam{RegisterTeam: team}}))
		for _, path := range deployment.ListOperatorKeyPaths(state.Log) {
			require.NoError(t, governance.Sign(state.Log, signed, require.Value(signing.ReadKeyFile(path))))
		}
		require.Value(cluster.SubmitAction(ctx, signed))
	}
	submitEscalation := func(resource string) {
		request := require.Value(client.ReadProposalFile(deployment.GetExamplePath("escalate")))
		request.Change.Resource = resource
		require.Value(cluster.Submit(ctx, request))
	}
	announced := make(chan string, 16)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event Event
		_ = json.NewDecoder(request.Body).Decode(&event) // An invalid body gives an unexpected resource.
		announced <- event.Escalation.Change.Resource
	}))
	defer receiver.Close()
	requireAnnouncement := func(expected string) {
		t.Helper()
		select {
		case resource := <-announced:
			if resource != expected {
				t.Fatalf("%q is announced, expected %q", resource, expected)
			}
		case <-ctx.Done():
			t.Fatalf("%q is not announced", expected)
		}
	}

	registerTeam("storage/*")
	submitEscalation("other/a")
	submitEscalation("backup/a")
	submitEscalation("storage/a")
	notifier := &Notifier{
		Cluster: cluster, CursorPath: filepath.Join(t.TempDir(), "cursor.json"), Team: "storage", Timeout: time.Minute,
		Webhook: Webhook{URL: receiver.URL, MaxAttempts: 1, Timeout: time.Minute, Logger: logger},
	}
	running.Go(func() {
		if err := notifier.AnnounceEscalations(ctx); err != nil {
			t.Error(err)
		}
	})
	requireAnnouncement("storage/a")
	registerTeam("backup/*")
	submitEscalation("backup/b")
	requireAnnouncement("backup/a")
	requireAnnouncement("backup/b")
	cancel()
	running.Wait()
}
