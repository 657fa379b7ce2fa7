package main

import (
	"context"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/calibration"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// changeFlags describe the operations of one configuration change.
type changeFlags struct {
	*pflag.FlagSet
	roles              []string
	operatorThreshold  uint32
	allowsUncalibrated bool
	members            memberFlags

	votesPaths, retainedPaths []string
	risks                     riskFlags
	validity                  time.Duration
}

// operationFlag is a repeatable flag of which each value makes one operation.
type operationFlag struct {
	name, usage string
	parse       func(f *changeFlags, state governance.State, value string) (*pb.Operation, error)
}

// operationFlags is in the order in which the operations apply.
var operationFlags = []operationFlag{
	{"revoke-attestor", "revoke the attestor `NAME`", func(_ *changeFlags, _ governance.State, name string) (*pb.Operation, error) {
		return &pb.Operation{Body: &pb.Operation_RevokeAttestor{RevokeAttestor: name}}, nil
	}},
	{"register-attestor", "add an attestor or replace its key: `NAME=KEY`, with the key as keygen prints it", func(_ *changeFlags, _ governance.State, value string) (*pb.Operation, error) {
		name, key, err := parseNamedKey(value)
		return &pb.Operation{Body: &pb.Operation_RegisterAttestor{RegisterAttestor: &pb.Attestor{Name: name, PublicKey: key}}}, err
	}},
	{"revoke-client", "revoke the client `NAME`", func(_ *changeFlags, _ governance.State, name string) (*pb.Operation, error) {
		return &pb.Operation{Body: &pb.Operation_RevokeClient{RevokeClient: name}}, nil
	}},
	{"register-client", "add a client or replace its key: `NAME=KEY`", (*changeFlags).parseClient},
	{"policy", "add or replace a domain's policy, from a `FILE` in JSON or, named *.txtpb, in protobuf text format", func(_ *changeFlags, _ governance.State, path string) (*pb.Operation, error) {
		source := &pb.Policy{}
		return &pb.Operation{Body: &pb.Operation_SetPolicy{SetPolicy: source}}, textfile.ReadMessage(path, source)
	}},
	{"release", "end the quarantine of the validator or lineage `NAME`", func(_ *changeFlags, _ governance.State, name string) (*pb.Operation, error) {
		return &pb.Operation{Body: &pb.Operation_Release{Release: name}}, nil
	}},
	{"quarantine", "ignore the votes of the validator or lineage `NAME`", func(_ *changeFlags, _ governance.State, name string) (*pb.Operation, error) {
		return &pb.Operation{Body: &pb.Operation_Quarantine{Quarantine: name}}, nil
	}},
	{"judge-version", "switch a lineage's judges: `LINEAGE=VERSION`", func(_ *changeFlags, _ governance.State, value string) (*pb.Operation, error) {
		lineage, version, err := splitAssignment(value)
		return &pb.Operation{Body: &pb.Operation_SetJudgeVersion{SetJudgeVersion: &pb.JudgeVersion{Lineage: lineage, Version: version}}}, err
	}},
	{"release-hold", "end the legal hold `NAME`", func(_ *changeFlags, _ governance.State, name string) (*pb.Operation, error) {
		return &pb.Operation{Body: &pb.Operation_ReleaseHold{ReleaseHold: name}}, nil
	}},
	{"place-hold", "keep an entry and all later ones beyond the retention period: `NAME=INDEX`", func(_ *changeFlags, _ governance.State, value string) (*pb.Operation, error) {
		name, digits, _ := strings.Cut(value, "=")
		index, err := strconv.ParseUint(digits, 10, 64)
		if err != nil {
			return nil, newUsageError("--place-hold is %q, expected NAME=INDEX", value)
		}
		return &pb.Operation{Body: &pb.Operation_PlaceHold{PlaceHold: &pb.LegalHold{Name: name, FirstIndex: index}}}, nil
	}},
	{"resume", "end the suspension of `DOMAIN`", func(_ *changeFlags, state governance.State, domain string) (*pb.Operation, error) {
		if record := state.FindSuspension(domain); record != nil {
			return &pb.Operation{Body: &pb.Operation_Resume{Resume: record}}, nil
		}
		return nil, fmt.Errorf("domain %q is not suspended", domain)
	}},
}

// newChangeCommand returns the command "apply" or "draft".
func newChangeCommand(app *application, name string) *cobra.Command {
	var action actionFlags
	var change changeFlags
	command := &cobra.Command{
		Use:   "apply OPERATIONS --config C --key K...",
		Short: "Draft, sign and submit a configuration change in one step",
		Long: `The operation flags can be repeated and combined. They make one entry, and take effect together or not at all.
A new policy, judge version or quarantine needs new profiles in the same change: see --votes and --retained-votes.`,
		Example: "  declog governance " + name + " --config D/client.toml --quarantine lineage-3 --retained-votes D/votes.csv",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return action.runAction(command, app, func(_ context.Context, _ *client.Client, state governance.State) (*governance.Draft, error) {
				return change.buildDraft(app, state, action.reason)
			})
		},
	}
	if name == "draft" {
		command.Use, command.Short = "draft OPERATIONS --config C --output FILE", "Write a configuration change to a file, for the operators to sign"
		command.Example += " --output change.json"
	} else {
		addForceFlag(command, &action.isForced)
		command.Example += " --key D/operators/operator-0.key --key D/operators/operator-1.key"
	}
	action.addFlags(command, name != "draft", name == "draft")
	change.addFlags(command.Flags())
	return command
}

func (f *changeFlags) addFlags(flags *pflag.FlagSet) {
	f.FlagSet = flags
	for _, flag := range operationFlags {
		flags.StringArray(flag.name, nil, flag.usage)
	}
	flags.StringSliceVar(&f.roles, "roles", nil, "`ROLES` of each --register-client, from proposer, reader, operator and canary (default: as before, else proposer)")
	flags.StringArray("scope", nil, "replace a client's resources: `CLIENT=PATTERN`, a name or a prefix followed by *; repeat it for several patterns")
	flags.StringArray("operator", nil, "replace all operators; give `NAME=KEY` for each")
	flags.Uint32Var(&f.operatorThreshold, "operator-threshold", 0, "number `m` of operators that must sign from then on")
	flags.StringArrayVar(&f.votesPaths, "votes", nil, "install or renew the profile of each domain in this votes `FILE`")
	flags.StringArrayVar(&f.retainedPaths, "retained-votes", nil, "derive the profiles again, for the new quarantine, from the votes `FILE` behind them")
	flags.DurationVar(&f.validity, "valid-for", defaultProfileValidity, "time until the profiles of --votes expire")
	flags.BoolVar(&f.allowsUncalibrated, "allow-uncalibrated", false, "proceed although a domain is left without a profile, and escalates every proposal")
	f.risks.addFlags(flags)
	f.members.addFlags(flags)
}

func (f *changeFlags) listValues(name string) []string {
	return f.Lookup(name).Value.(pflag.SliceValue).GetSlice()
}

func (f *changeFlags) buildDraft(app *application, state governance.State, reason string) (*governance.Draft, error) {
	operations, err := f.listOperations(state)
	if err != nil {
		return nil, err
	}
	if len(operations)+len(f.votesPaths)+len(f.retainedPaths) == 0 {
		return nil, newUsageError("no operation is given")
	}
	next := state
	if len(operations) > 0 {
		if next, err = state.ApplyOperations(operations...); err != nil {
			return nil, err
		}
	}
	results, err := f.calibrateFiles(state.Log, next.Log)
	if err != nil {
		return nil, err
	}
	for _, result := range results {
		switch {
		case result.Profile != nil:
			operations = append(operations, &pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: result.Profile}})
		case next.Log.FindDomain(result.Domain).Rule != nil:
			return nil, fmt.Errorf("by these votes, domain %q is %s; its profile stays in force unless you suspend the domain", result.Domain, result.Report.Summarize())
		case !f.allowsUncalibrated:
			return nil, fmt.Errorf("by these votes, domain %q is %s; see --outage-reserve, --delta, --epsilon and --allow-uncalibrated", result.Domain, result.Report.Summarize())
		default:
			fmt.Fprintf(app.stderr, "Domain %q is %s\n", result.Domain, result.Report.Summarize())
		}
	}
	draft, err := wrapDraft(state)(state.DraftChange(reason, operations...))
	if err == nil && !f.allowsUncalibrated && len(draft.ListUncalibrated()) > 0 {
		return nil, fmt.Errorf("the change leaves the domains %q uncalibrated; add --votes, --retained-votes or --allow-uncalibrated", draft.ListUncalibrated())
	}
	return draft, err
}

// listOperations returns every operation except those that install profiles.
func (f *changeFlags) listOperations(state governance.State) ([]*pb.Operation, error) {
	if f.Changed("roles") && !f.Changed("register-client") {
		return nil, newUsageError("--roles requires --register-client")
	}
	operations, err := f.members.listOperations(f.FlagSet, state.Log)
	if err != nil {
		return nil, err
	}
	for _, flag := range operationFlags {
		for _, value := range f.listValues(flag.name) {
			operation, err := flag.parse(f, state, value)
			if err != nil {
				return nil, fmt.Errorf("--%s: %w", flag.name, err)
			}
			operations = append(operations, operation)
		}
	}
	scopes := map[string]*pb.ClientScope{}
	for _, value := range f.listValues("scope") {
		name, pattern, err := splitAssignment(value)
		if err != nil {
			return nil, err
		}
		if scopes[name] == nil {
			scopes[name] = &pb.ClientScope{Client: name}
			operations = append(operations, &pb.Operation{Body: &pb.Operation_ScopeClient{ScopeClient: scopes[name]}})
		}
		scopes[name].Resources = append(scopes[name].Resources, pattern)
	}
	if !f.Changed("operator") && !f.Changed("operator-threshold") {
		return operations, nil
	}
	operators, err := f.buildOperatorSet(state.Log.Configuration.GetOperators())
	return append(operations, &pb.Operation{Body: &pb.Operation_SetOperators{SetOperators: operators}}), err
}

// buildOperatorSet keeps the current members or threshold unless a flag replaces them.
func (f *changeFlags) buildOperatorSet(current *pb.OperatorSet) (*pb.OperatorSet, error) {
	operators := &pb.OperatorSet{Threshold: current.GetThreshold()}
	if f.Changed("operator-threshold") {
		operators.Threshold = f.operatorThreshold
	}
	for _, value := range f.listValues("operator") {
		name, key, err := parseNamedKey(value)
		if err != nil {
			return nil, err
		}
		operators.Members = append(operators.Members, &pb.Operator{Name: name, PublicKey: key})
	}
	if operators.Members == nil {
		operators.Members = current.GetMembers()
	}
	return operators, nil
}

// parseClient keeps the scope of an existing client, so that a key rotation widens nothing.
func (f *changeFlags) parseClient(state governance.State, value string) (*pb.Operation, error) {
	name, key, err := parseNamedKey(value)
	if err != nil {
		return nil, err
	}
	registered := &pb.Client{Name: name, PublicKey: key, Roles: []pb.Role{pb.Role_ROLE_PROPOSER}}
	if existing := state.Log.FindClient(name); existing != nil {
		registered.Roles, registered.Resources = existing.Roles, existing.Resources
	}
	if f.Changed("roles") {
		registered.Roles = nil
	}
	for _, role := range f.roles {
		number := pb.Role_value["ROLE_"+strings.ToUpper(role)]
		if number == 0 {
			return nil, newUsageError("--roles has %q, expected proposer, reader, operator or canary", role)
		}
		registered.Roles = append(registered.Roles, pb.Role(number))
	}
	return &pb.Operation{Body: &pb.Operation_RegisterClient{RegisterClient: registered}}, nil
}

func splitAssignment(text string) (name, value string, err error) {
	if name, value, _ = strings.Cut(text, "="); name == "" || value == "" {
		return "", "", newUsageError("%q is not of the form NAME=VALUE", text)
	}
	return name, value, nil
}

func parseNamedKey(text string) (string, []byte, error) {
	name, value, err := splitAssignment(text)
	if err != nil {
		return "", nil, err
	}
	key, err := base64.StdEncoding.DecodeString(value)
	if err != nil {
		return "", nil, newUsageError("the key of %q is not a public key in base64, as 'declog keygen' prints it", name)
	}
	return name, key, nil
}

// calibrateFiles returns the result for each domain of --retained-votes and --votes.
func (f *changeFlags) calibrateFiles(before, after *genesis.Log) ([]calibration.Recalibrated, error) {
	if f.validity <= 0 {
		return nil, newUsageError("--valid-for is %s, expected a positive duration", f.validity)
	}
	recalibration, err := f.risks.buildRecalibration(f.FlagSet, before, after)
	if err != nil {
		return nil, err
	}
	var all []calibration.Recalibrated
	for index, path := range slices.Concat(f.retainedPaths, f.votesPaths) {
		var results []calibration.Recalibrated
		votes, err := readVotesFile(path, after.Validators, f.members.departing...)
		if err != nil {
			return nil, err
		}
		if index < len(f.retainedPaths) {
			results, err = recalibration.RederiveProfiles(votes)
		} else {
			results, err = recalibration.MeasureProfiles(votes, filepath.Base(path), time.Now().Add(f.validity).UnixMilli())
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, results...)
	}
	return all, nil
}

func readVotesFile(path string, committee []*pb.Validator, ignored ...string) (*calibration.Votes, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	votes, err := calibration.ReadVotes(file, committee, ignored...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return votes, nil
}

// riskFlags override the choices that a new profile otherwise takes from the one that it replaces.
type riskFlags struct {
	delta, epsilon, maxShare float64
	outageReserve            uint64
	hasNoPanels              bool
}

func (r *riskFlags) addFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&r.delta, "delta", 0, "`risk` of the new profiles, as for calibrate (default: as before)")
	flags.Float64Var(&r.epsilon, "epsilon", 0, "`risk` of the new profiles, as for calibrate (default: as before)")
	flags.Float64Var(&r.maxShare, "max-lineage-share", 0, "`share` budget of the new profiles, as for calibrate (default: as before)")
	flags.Uint64Var(&r.outageReserve, "outage-reserve", 0, "floor of u in effective `weight` (default: measured for --votes, as before for --retained-votes)")
	flags.BoolVar(&r.hasNoPanels, "no-panels", false, noPanelsUsage)
}

func (r *riskFlags) buildRecalibration(flags *pflag.FlagSet, before, after *genesis.Log) (calibration.Recalibration, error) {
	recalibration := calibration.Recalibration{Before: before, After: after, HasNoPanels: r.hasNoPanels}
	for _, fraction := range []struct {
		name            string
		value, maxValue float64
		targetPPB       *uint64
	}{
		{"delta", r.delta, maxRisk, &recalibration.Options.DeltaPPB},
		{"epsilon", r.epsilon, maxRisk, &recalibration.Options.EpsilonPPB},
		{"max-lineage-share", r.maxShare, 1, &recalibration.MaxSharePPB},
	} {
		if flags.Changed(fraction.name) && !isFraction(fraction.value, fraction.maxValue) {
			return recalibration, newUsageError("--%s is %g, expected %g to %g", fraction.name, fraction.value, minFraction, fraction.maxValue)
		}
		*fraction.targetPPB = calibration.ConvertToPPB(fraction.value)
	}
	if flags.Changed("outage-reserve") {
		recalibration.Options.OutageReserve = &r.outageReserve
	}
	return recalibration, nil
}
