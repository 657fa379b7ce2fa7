package devnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MembershipEdit describes a membership change. On separate machines it has only Members and Removed.
type MembershipEdit struct {
	// AddedCount validators join. They take the lineages and sources of the removed ones, then those of the first ones.
	AddedCount int
	Removed    []string
	// Rotated validators get a new key.
	Rotated []string
	// Members are added or updated validators whose nodes the caller runs.
	Members []*pb.Member
}

// PrepareMembershipChange returns the operations of the change, with new profiles if the judges change. It writes the
// next keys of the rotated validators and, once check has accepted the next committee, the directories of the added ones.
func (d *Deployment) PrepareMembershipChange(ctx context.Context, current *genesis.Log, edit MembershipEdit, check func(next *genesis.Log) error) ([]*pb.Operation, error) {
	if d.ClientDirectory != d.Directory && edit.AddedCount+len(edit.Rotated) > 0 {
		return nil, fmt.Errorf("the validators of %s run on separate machines; create their keys there and pass member files", d.Directory)
	}
	var named []*pb.Validator
	for _, name := range slices.Concat(edit.Removed, edit.Rotated) {
		index, isFound := current.FindValidatorByName(name)
		if !isFound {
			return nil, fmt.Errorf("%q is not a validator of epoch %d", name, current.GetEpoch())
		}
		named = append(named, current.Validators[index])
	}
	members, keys, err := d.generateMembers(current, edit.AddedCount, slices.Concat(named[:len(edit.Removed)], current.Validators))
	if err != nil {
		return nil, err
	}
	for _, validator := range named[len(edit.Removed):] {
		member, err := d.createNextKey(validator)
		if err != nil {
			return nil, err
		}
		members = append(members, member)
	}
	change, err := governance.EditMembership(current, slices.Concat(members, edit.Members), edit.Removed)
	if err != nil {
		return nil, err
	}
	operations := []*pb.Operation{{Body: &pb.Operation_SetMembership{SetMembership: change}}}
	next, err := governance.State{Log: current}.ApplyOperations(operations...)
	if err == nil {
		err = check(next.Log)
	}
	if err != nil || policy.HashCommittee(next.Log.Validators) == policy.HashCommittee(current.Validators) {
		return operations, err
	}
	installations, err := d.recalibrate(ctx, next.Log, next.Log.Configuration.GetPolicies(), policy.GetDefaultMaxSharePPB(next.Log.Validators))
	if err != nil {
		return nil, err
	}
	return append(operations, installations...), d.writeJoiningNodes(current, members[:len(keys)], keys)
}

// recalibrate returns the operations that install a profile of the simulated judges of next for each of the policies,
// and stores their votes.
func (d *Deployment) recalibrate(ctx context.Context, next *genesis.Log, policies []*pb.Policy, maxSharePPB uint64) (operations []*pb.Operation, err error) {
	config, err := d.readAnyNodeConfig()
	if err != nil {
		return nil, err
	}
	source := &pb.Genesis{CreatedAtMs: time.Now().UnixMilli(), Configuration: proto.CloneOf(next.Configuration)}
	source.Configuration.Policies = policies
	profiles, cases, err := measureProfiles(ctx, source, config.SimulatedJudge, maxSharePPB, policy.HasPanels(d.Log.Configuration.GetProfiles()), calibration.PanelOptions{})
	for _, profile := range profiles {
		operations = append(operations, &pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: profile}})
	}
	if err == nil && len(cases) > 0 {
		err = d.replaceVotes(next, cases)
	}
	return operations, err
}

// listNodeNames returns the nodes that have a complete directory: those of genesis in order, then the later ones.
func (d *Deployment) listNodeNames() ([]string, error) {
	directory := filepath.Join(d.Directory, nodesDirectory)
	if _, err := os.ReadDir(directory); err != nil && !errors.Is(err, fs.ErrNotExist) { // Glob ignores errors, such as a lack of file descriptors.
		return nil, err
	}
	paths, err := fs.Glob(os.DirFS(directory), "*/"+nodeConfigFile)
	if err != nil || len(paths) == 0 {
		return nil, errors.Join(err, fmt.Errorf("%s has no node", d.Directory))
	}
	var names []string
	for _, path := range paths {
		names = append(names, filepath.Dir(path))
	}
	slices.SortStableFunc(names, func(a, b string) int { return d.Log.GetMemberNumber(a) - d.Log.GetMemberNumber(b) })
	return names, nil
}

func (d *Deployment) getNodePath(name, file string) string {
	return filepath.Join(d.Directory, nodesDirectory, name, file)
}

// readAnyNodeConfig returns a node.toml with its relative paths.
func (d *Deployment) readAnyNodeConfig() (config node.Config, err error) {
	names, err := d.listNodeNames()
	if err == nil {
		err = tomlfile.Read(d.getNodePath(names[0], nodeConfigFile), &config)
	}
	return config, err
}

// generateMembers returns validators like the templates, with new keys, unused names and free ports.
func (d *Deployment) generateMembers(current *genesis.Log, count int, templates []*pb.Validator) (members []*pb.Member, keys []signing.PrivateKey, err error) {
	if count == 0 {
		return nil, nil, nil
	}
	addresses, err := assignAddresses(Options{ValidatorCount: count})
	if err != nil {
		return nil, nil, err
	}
	memberCount := current.GetMemberNumber("")
	for number := memberCount; len(members) < count; number++ {
		name := scenario.FormatValidatorName(number)
		if _, err := os.Stat(d.getNodePath(name, "")); err == nil || current.GetMemberNumber(name) < memberCount {
			continue
		}
		index, key := len(members), signing.GenerateKey()
		validator := proto.CloneOf(templates[index%len(templates)])
		validator.Name, validator.PublicKey = name, key.GetPublicKey()
		validator.PeerAddress, validator.ApiAddress = addresses[index].peer, addresses[index].api
		members, keys = append(members, genesis.ProveKey(current.ID, validator, key)), append(keys, key)
	}
	return members, keys, nil
}

func (d *Deployment) writeJoiningNodes(current *genesis.Log, members []*pb.Member, keys []signing.PrivateKey) error {
	config, err := d.readAnyNodeConfig()
	if err != nil {
		return err
	}
	config.Seeds = nil
	for _, seed := range current.Validators {
		config.Seeds = append(config.Seeds, seed.GetApiAddress())
	}
	for index, member := range members {
		validator := member.GetValidator()
		config.PeerListen, config.APIListen = validator.GetPeerAddress(), validator.GetApiAddress()
		if err := d.writeNodeDirectory(validator.GetName(), keys[index], config); err != nil {
			return err
		}
	}
	return nil
}

// createNextKey first makes the key in force, if it is still the next key, the node's key.
func (d *Deployment) createNextKey(current *pb.Validator) (*pb.Member, error) {
	keyPath, nextPath := d.getNodePath(current.GetName(), nodeKeyFile), d.getNodePath(current.GetName(), nodeNextKeyFile)
	key, err := signing.ReadKeyFile(nextPath)
	if err == nil && slices.Equal(key.GetPublicKey(), current.GetPublicKey()) {
		if err = os.Rename(nextPath, keyPath); err == nil {
			err = fs.ErrNotExist
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		key = signing.GenerateKey()
		err = signing.WriteKeyFile(nextPath, key)
	}
	if err != nil {
		return nil, err
	}
	validator := proto.CloneOf(current)
	validator.PublicKey = key.GetPublicKey()
	return genesis.ProveKey(d.Log.ID, validator, key), nil
}

// ListOperatorKeyPaths returns the key files of the operators of log that the deployment has.
func (d *Deployment) ListOperatorKeyPaths(log *genesis.Log) (paths []string) {
	for _, operator := range log.Configuration.GetOperators().GetMembers() {
		path := getKeyPath(d.ClientDirectory, operatorsDirectory, operator.GetName())
		if key, err := signing.ReadKeyFile(path); err == nil && slices.Equal(key.GetPublicKey(), operator.GetPublicKey()) {
			paths = append(paths, path)
		}
	}
	return paths
}

// WriteEndpoints puts the addresses of the validators of log into client.toml and canary.toml.
func (d *Deployment) WriteEndpoints(log *genesis.Log) error {
	config := client.Config{Genesis: genesisFile, Client: AdminName, KeyFile: getKeyPath("", clientsDirectory, AdminName)}
	for _, validator := range log.Validators {
		config.Endpoints = append(config.Endpoints, validator.GetApiAddress())
	}
	canary := config
	canary.Client, canary.KeyFile = CanaryName, getKeyPath("", clientsDirectory, CanaryName)
	if existing, err := client.ReadConfig(d.GetClientConfigPath()); err == nil {
		config.Attestors = existing.Attestors
	}
	return errors.Join(client.WriteConfig(d.GetClientConfigPath(), config), client.WriteConfig(d.GetCanaryConfigPath(), canary))
}
