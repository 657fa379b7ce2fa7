package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/notify"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// mockReceiver answers every POST with status, and every other request with 200.
type mockReceiver struct {
	status atomic.Int64
	events chan notify.Event
}

func (c *testCluster) newNotifier(t *testing.T) (*notify.Notifier, *mockReceiver) {
	receiver := &mockReceiver{events: make(chan notify.Event, 100)}
	receiver.status.Store(http.StatusOK)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var event notify.Event
		if json.NewDecoder(request.Body).Decode(&event) == nil {
			receiver.events <- event
			response.Header().Set("Location", "/login")
			response.WriteHeader(int(receiver.status.Load()))
		}
	}))
	t.Cleanup(server.Close)
	webhook := notify.Webhook{URL: server.URL, MaxAttempts: 3, Timeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
	return &notify.Notifier{Cluster: c.client, Webhook: webhook, CursorPath: filepath.Join(t.TempDir(), "cursor"), Timeout: time.Minute}, receiver
}

// receiveEvent runs notifier until the first request, which must announce the entry at expectedIndex.
func (r *mockReceiver) receiveEvent(ctx context.Context, t *testing.T, notifier *notify.Notifier, expectedIndex uint64) (event notify.Event) {
	t.Helper()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- notifier.AnnounceEscalations(ctx) }()
	select {
	case err := <-result:
		t.Fatalf("the notifier ended with %v, expected a request", err)
	case event = <-r.events:
	}
	cancel()
	if err := <-result; err != nil || event.Escalation.Index != expectedIndex {
		t.Fatalf("the request has index %d and the error is %v, expected index %d", event.Escalation.Index, err, expectedIndex)
	}
	return event
}

func TestNotifierKeepsItsCursorAtAnUnacknowledgedEscalation(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	c := startClusterWith(t, newFixture(true, addPayTeam), 4, 0)
	c.escalateResource("payroll/a")
	escalation := c.escalateResource("pay/a")
	notifier, receiver := c.newNotifier(t)
	notifier.Team = "unknown"
	require.ErrorContains(t, notifier.AnnounceEscalations(c.ctx), `team "unknown" is not registered`)
	notifier.Team = "pay"
	for _, status := range []int64{http.StatusInternalServerError, http.StatusFound} {
		receiver.status.Store(status)
		require.ErrorContains(t, notifier.AnnounceEscalations(c.ctx), fmt.Sprint("3 attempts failed, the last with: status is ", status))
		if count := len(receiver.events); count != 3 {
			t.Fatalf("the receiver has %d requests, expected 3", count)
		}
		for range 3 {
			<-receiver.events
		}
	}
	unreachable := *notifier
	unreachable.Webhook.URL, unreachable.Webhook.MaxAttempts = "http://"+reserveAddresses(1)[0]+"/credential", 1
	if err := unreachable.AnnounceEscalations(c.ctx); err == nil || strings.Contains(err.Error(), "credential") {
		t.Errorf("error is %v, expected one without the URL", err)
	}
	receiver.status.Store(http.StatusNoContent)
	if teams := receiver.receiveEvent(c.ctx, t, notifier, escalation.Index).Teams; fmt.Sprint(teams) != "[pay]" {
		t.Errorf("teams is %q, expected pay", teams)
	}

	notifier.FirstIndex = new(uint64(3))
	require.ErrorContains(t, notifier.AnnounceEscalations(c.ctx), "the log has no entry 2")
	notifier.Cluster = require.Value(client.New(newFixture(true).Log, genesistest.ClientName, c.ClientKey, c.endpoints))
	require.ErrorContains(t, notifier.AnnounceEscalations(c.ctx), "belongs to log "+c.Log.ID.String())
	damaged := bytes.Replace(require.Value(os.ReadFile(notifier.CursorPath)), []byte(`"next_index":`), []byte(`"next_index":1`), 1)
	require.NoError(t, os.WriteFile(notifier.CursorPath, damaged, 0o600))
	require.ErrorContains(t, notifier.AnnounceEscalations(c.ctx), "checksum does not match")
}

func TestNotifierRefusesACursorBehindRetention(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	shortenRetention := func(source *pb.Genesis) { source.Configuration.Parameters.Archive.RetentionMs = 10_000 }
	c := startClusterWith(t, newFixture(true, shrinkArchive, shortenRetention), 4, tinyHotBytes)
	notifier, receiver := c.newNotifier(t)
	receiver.receiveEvent(c.ctx, t, notifier, c.escalateResource("announced").Index)
	deleted := c.escalateResource("deleted")
	// Every validator must have deleted the entry, because the notifier reads from any that has it.
	isRetained := func() bool {
		for index := range c.endpoints {
			if require.Value(c.client.GetStatus(c.ctx, index)).GetArchive().GetFirstRetainedIndex() <= deleted.Index {
				return true
			}
		}
		return !errors.Is(getError(c.client.GetByIndex(c.ctx, deleted.Index)), client.ErrNotFound)
	}
	for number := uint64(1); isRetained() && clock.Sleep(c.ctx, 10*time.Millisecond); number++ {
		request := c.newRequest(number, workload.Valid)
		request.IdempotencyKey = client.BuildTimedKey(time.Now(), fmt.Sprint(number))
		require.Value(c.client.Submit(c.ctx, request))
	}
	for range 2 {
		require.ErrorContains(t, notifier.AnnounceEscalations(c.ctx), "whose escalations cannot be announced; pass --from")
	}
	later := c.escalateResource("later")
	notifier.FirstIndex = new(later.Index - 1)
	receiver.receiveEvent(c.ctx, t, notifier, later.Index)
}
