package client

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestClientsShareStubsButNotConnections(t *testing.T) {
	t.Parallel()
	first, _ := startCluster(t, newMockLog(), answerHonestly)
	second := require.Value(New(first.log, first.name, first.key, first.GetEndpoints()))
	defer second.Close()
	firstStub, secondStub := first.pool.listEndpoints()[0].getService().(boundStub), second.pool.listEndpoints()[0].getService().(boundStub)
	if firstStub.shared != secondStub.shared || firstStub.pool.current.Load().transport == secondStub.pool.current.Load().transport {
		t.Error("expected two clients of one endpoint to have the same stub and different transports")
	}
}
