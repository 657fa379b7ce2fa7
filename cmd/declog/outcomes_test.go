package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestBrokenObligationIsRefusedAlthoughAllJudgesEndorse(t *testing.T) {
	c := startStatusCluster(t, 4, scenario.Archive{})
	c.setFaults("", &pb.Faults{Behaviors: []string{"endorse-all"}})
	generator := require.Value(require.Value(devnet.Load(c.directory)).NewGenerator())
	change := &pb.Change{
		Action: "firewall.add_rule", Resource: "firewall/edge",
		Content: `{"cidr":"0.0.0.0/0","direction":"ingress","from_port":22,"protocol":"tcp","reason":"SSH","to_port":22}`,
	}
	decision := require.Value(c.Client.Submit(c.ctx, client.Request{IdempotencyKey: "ssh", Change: change, Bundle: require.Value(generator.FabricateEvidence(change))}))
	if decision.Outcome != pb.Outcome_OUTCOME_REFUSED || !strings.Contains(decision.Describe(), "no_public_exposure") {
		t.Errorf("outcome is %v (%s), expected a refusal for no_public_exposure", decision.Outcome, decision.Describe())
	}
}

func TestRefusalsOfOneClientBlockNeitherItNorItsDomain(t *testing.T) {
	const refusalCount = 150 // Release 0.3 reported a failing domain after 50, and throttled the client after 128.
	c := startStatusCluster(t, 4, scenario.Archive{})
	generator := require.Value(require.Value(devnet.Load(c.directory)).NewGenerator())
	submitCase := func(index uint64, kind workload.Kind) {
		generated := require.Value(generator.Generate(index, workload.Options{Kind: kind, Domain: domains.Firewall}))
		decision := require.Value(c.Client.Submit(c.ctx, client.Request{IdempotencyKey: fmt.Sprint(index), Change: generated.Change, Bundle: generated.Bundle}))
		if decision.Outcome != generated.Expected {
			t.Fatalf("case %d has outcome %v, expected %v", index, decision.Outcome, generated.Expected)
		}
	}
	for index := range uint64(refusalCount) {
		submitCase(index, workload.Unsupported)
	}
	c.runCommand(0, "status")
	submitCase(refusalCount, workload.Valid)
}
