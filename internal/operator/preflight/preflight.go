// Package preflight checks a host before its validator starts. docs/operations/deployment.md lists the checks.
package preflight

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/operator/conformance"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/judge/remote"
)

// Statuses of a Result.
const (
	StatusPass    = conformance.StatusPass
	StatusWarning = conformance.StatusWarning
	StatusFail    = conformance.StatusFail
)

// Result is the result of one check.
type Result struct {
	Name   string `json:"name"`
	Status string `json:"status"`
	Detail string `json:"detail"`
}

func newResult(name, status, format string, arguments ...any) Result {
	return Result{Name: name, Status: status, Detail: fmt.Sprintf(format, arguments...)}
}

// RunChecks returns the result of each check. For up to peerTimeout, it answers the checks of other hosts and repeats
// its own, so that hosts can test their network before any validator runs. With 0, it asks each peer once.
// judgeVersion is the version in force, or empty for that with which the epoch began. A validator's key cannot read later changes.
func RunChecks(
	ctx context.Context, config node.Config, peerTimeout time.Duration, judgeVersion string, cases conformance.Cases,
) []Result {
	identity, err := node.Inspect(ctx, config)
	if err != nil {
		return []Result{newResult("configuration", StatusFail, "%v", err)}
	}
	local := slices.Concat(
		[]Result{describeIdentity(identity), checkKeyFile(config.KeyFile)},
		checkDisk(config, identity),
		checkBucket(ctx, config.Archive.S3),
		checkJudge(ctx, config, identity, judgeVersion, cases),
	)
	// The ports open only now, because a peer stops listening soon after all hosts have answered it.
	ports, closePorts := openPorts(config, identity)
	defer closePorts()
	if identity.Self >= 0 && identity.Self < len(identity.Log.Validators) && !slices.ContainsFunc(ports, func(port Result) bool { return port.Status == StatusFail }) {
		ports = append(ports, checkOwnAddresses(ctx, identity))
	}
	return slices.Concat(local, ports, checkPeers(ctx, identity, peerTimeout))
}

func describeIdentity(identity *node.Identity) Result {
	const name = "configuration"
	log := identity.Log
	if names := identity.UncheckedPeerNames; len(names) > 0 {
		return newResult(name, StatusWarning, "the key is not yet in the committee, and peers lists %q, which epoch %d lacks; check the spelling, because the node exits after it has joined unless each is a validator by then", names, log.GetEpoch())
	}
	if identity.Self < 0 || identity.Peers[identity.Self].HasDeparted {
		return newResult(name, StatusWarning, "the key is not in the committee of epoch %d of log %s", log.GetEpoch(), log.ID)
	}
	return newResult(name, StatusPass, "the key is that of %s in epoch %d of log %s", identity.Peers[identity.Self].Name, log.GetEpoch(), log.ID)
}

func checkKeyFile(path string) Result {
	const name = "key file"
	info, err := os.Stat(path)
	if err != nil {
		return newResult(name, StatusFail, "%v", err)
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 {
		return newResult(name, StatusFail, "%s has mode %04o, which gives all users access; expected 0600", path, mode)
	}
	return newResult(name, StatusPass, "%s has mode %04o", path, info.Mode().Perm())
}

func checkJudge(
	ctx context.Context, config node.Config, identity *node.Identity, judgeVersion string, cases conformance.Cases,
) []Result {
	const name = "judge"
	if len(config.Agents) == 0 {
		return []Result{newResult(name, StatusWarning, "the judge is simulated")}
	}
	var results []Result
	timeout := time.Duration(identity.Log.Parameters.GetJudgeTimeoutMs()) * time.Millisecond
	for _, agent := range config.Agents {
		startedAt := time.Now()
		client, err := remote.NewClient(agent.Address, agent.PublicKey, identity.Key)
		if err == nil {
			err = conformance.CheckValidChange(ctx, client, agent.JudgeVersion, timeout, cases)
			client.Close()
		}
		if err != nil {
			results = append(results, newResult(name, StatusFail, "agent %s: %v", agent.Address, err))
			continue
		}
		results = append(results, newResult(name, StatusPass, "agent %s judged a case as %q in %s",
			agent.Address, agent.JudgeVersion, time.Since(startedAt).Round(time.Millisecond)))
	}
	if identity.Self >= 0 {
		version := cmp.Or(judgeVersion, identity.Log.ListPeers()[identity.Self].GetJudgeVersion())
		if !slices.ContainsFunc(config.Agents, func(agent remote.Config) bool { return agent.JudgeVersion == version }) {
			results = append(results, newResult(name, StatusFail, "no agent has judge_version %q; if governance has switched the lineage since the epoch began, name the version in force with --judge-version", version))
		}
	}
	return results
}
