package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/server/shadow"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// shadowMemoryDivisor gives the evidence of a shadow judge's calls its share of the memory budget.
const shadowMemoryDivisor = 32

func (c *Config) listCandidateAgents() []remote.Config {
	return slices.DeleteFunc(slices.Clone(c.Agents), func(agent remote.Config) bool { return agent.JudgeVersion != c.Shadow.JudgeVersion })
}

func (c *Config) validateShadow() error {
	if c.Shadow == nil {
		return nil
	}
	if err := c.Shadow.Validate(); err != nil {
		return err
	}
	if len(c.listCandidateAgents()) == 0 {
		return fmt.Errorf("shadow.judge_version is %q, but agents lists no endpoint with that judge_version", c.Shadow.JudgeVersion)
	}
	return nil
}

// connectShadowJudge sets n.shadow and n.candidateAgents if the configuration has a candidate.
func (n *node) connectShadowJudge() (err error) {
	if n.config.Shadow == nil || n.config.IsReadOnly {
		return nil
	}
	if n.candidateAgents, err = n.newRouter(n.config.listCandidateAgents(), nil); err != nil {
		return err
	}
	n.shadow = shadow.NewRunner(shadow.Options{
		Config: *n.config.Shadow, Candidate: n.candidateAgents, Logger: n.logger,
		MaxEvidenceBytes: cmp.Or(n.memoryBudgetBytes, minMemoryBudgetBytes) / shadowMemoryDivisor,
		Directory:        storage.NewObjectDirectory(n.fileSystem, n.config.DataDirectory),
		ReadCase: func(ctx context.Context, index uint64, judgeVersion string) (*justification.Case, error) {
			return n.server.ReadShadowCase(ctx, index, judgeVersion)
		},
		CheckRedactions: func(ctx context.Context, index uint64, manifest *pb.Manifest) error {
			return n.server.CheckShadowRedactions(ctx, index, manifest)
		},
	})
	return nil
}

func (n *node) runShadowJudge(ctx context.Context) error {
	if n.shadow != nil {
		defer n.candidateAgents.Close()
		n.shadow.Run(ctx)
	}
	return nil
}
