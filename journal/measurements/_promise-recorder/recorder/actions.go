package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func (l *load) fetchGovernance() (state governance.State, err error) {
	s := l.sessions["admin"]
	fields := s.newRecord()
	err = recordCall("get_governance", callTimeout, fields, func(ctx context.Context) (err error) {
		if state, err = s.GetGovernance(ctx); err == nil {
			fields["sequence"] = state.Log.Sequence
		}
		return err
	})
	return state, err
}

func (l *load) createReason() string { return fmt.Sprint("reason ", l.counter.Add(1)) }

func (l *load) submitRandomAction(random *rand.Rand) {
	weights := map[string]int{"suspend": 1, "revoke": 1, "scope": 1, "label": 4, "resolve": 16, "redact": 4, "epoch": 1, "hold": 1, "repeat": 14, "restrict": 4, "release": 10, "withdraw": 6, "observe": 5, "revoke-team": 1}
	var names []string
	for _, name := range strings.Split(*actionNames, ",") {
		for range weights[name] {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return
	}
	l.submitNamedAction(random, pickElement(random, names))
}

func (l *load) submitNamedAction(random *rand.Rand, name string) {
	reason := l.createReason()
	if isOldRelease.Load() && (name == "restrict" || name == "withdraw" || name == "observe" || name == "revoke-team") {
		return
	} else if name == "repeat" {
		if signed := l.actions.pickSkewed(random); signed != nil {
			l.submitAction(random, signed)
		}
		return
	}
	state, err := l.fetchGovernance()
	decision, escalation := l.decisions.pickSkewed(random), l.escalations.pickSkewed(random)
	if err != nil || decision == nil || escalation == nil {
		return
	}
	var signed *pb.SignedAction
	switch name {
	case "suspend":
		signed, err = state.DraftSuspension(reason, pickElement(random, []string{"firewall", "deletion"}))
	case "observe":
		domain := pickElement(random, []string{"tool-call", "tool-call", "firewall"})
		signed, err = l.toggleObservation(state, reason, domain)
	case "revoke-team":
		signed, err = state.DraftChange(reason, &pb.Operation{Body: &pb.Operation_RevokeTeam{RevokeTeam: pickElement(random, l.listTeams()).Name}})
	case "revoke":
		signed, err = state.DraftChange(reason, &pb.Operation{Body: &pb.Operation_RevokeClient{RevokeClient: "load-0005"}})
	case "scope":
		signed, err = state.DraftChange(reason, &pb.Operation{Body: &pb.Operation_ScopeClient{ScopeClient: &pb.ClientScope{Client: "load-0004", Resources: []string{"bucket/*"}}}})
	case "epoch":
		signed, err = state.DraftChange(reason, &pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: &pb.Parameters{MaxPendingPerIngress: 4097 + random.Uint32N(1000)}}})
	case "hold":
		signed, err = state.DraftChange(reason, &pb.Operation{Body: &pb.Operation_PlaceHold{PlaceHold: &pb.LegalHold{Name: "hold", FirstIndex: decision.Index}}})
	case "restrict":
		pattern := pickElement(random, []string{pickBucket(random), pickBucket(random), "bucket/shared-1*", pickGatewayResource(random), pickGatewayResource(random), decision.GetProposal().GetChange().GetResource()})
		signed, err = state.DraftRestriction(reason, "", pattern, pickElement(random, [][]string{nil, nil, {"data.delete"}, {"access.grant"}}), time.Now())
	case "release":
		restriction := l.restrictions.pickRecent(random, pickElement(random, []int{3, 10, 100}))
		if restriction == nil {
			return
		}
		signed, err = state.DraftRestrictionRelease(reason, "", restriction.Index)
	case "withdraw":
		authorization := l.authorizations.pickRecent(random, 20)
		if attempt := l.claims.pickRecent(random, 10); attempt != nil && random.IntN(2) == 0 {
			authorization = attempt.decisions[0]
		}
		if authorization == nil {
			return
		}
		signed, err = state.DraftWithdrawal(reason, authorization)
	case "label":
		if random.IntN(3) == 0 {
			decision = escalation
		}
		signed, err = state.DraftLabel(reason, decision, random.IntN(2) == 0)
	case "resolve":
		signed, err = state.DraftResolution(reason, escalation, random.IntN(4) > 0)
	case "redact":
		if other := l.decisionsWithRationales.pickSkewed(random); other != nil && random.IntN(2) == 0 {
			decision = other
		}
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		var manifest *pb.Manifest
		if manifest, err = l.sessions["admin"].GetManifest(ctx, decision); err == nil {
			l.redactedDecisions.appendElement(decision)
			signed, err = state.DraftRedaction(reason, requireValue(governance.SelectItemDigests(manifest, pickElement(random, []string{"output.bin", "shared.txt"}))), decision.Entry)
		}
	}
	if err == nil {
		l.signAndSubmitAction(random, state, signed)
	}
}

// restoreConfiguration resumes all domains and restores the clients of genesis.
func (l *load) restoreConfiguration(random *rand.Rand) {
	state, err := l.fetchGovernance()
	if err != nil {
		return
	}
	operations := l.listMissingOperations(state)
	for _, suspension := range state.Suspensions {
		operations = append(operations, &pb.Operation{Body: &pb.Operation_Resume{Resume: suspension}})
	}
	current := map[string]*pb.Client{}
	for _, registered := range state.Log.Configuration.GetClients() {
		current[registered.GetName()] = registered
	}
	for _, original := range l.cluster.admin.GetLog().Configuration.GetClients() {
		if original.GetName() == gatewayClientName && !isOldRelease.Load() {
			original = proto.CloneOf(original)
			original.Roles = append(original.Roles, pb.Role_ROLE_GATEWAY)
		}
		if !proto.Equal(current[original.GetName()], original) {
			operations = append(operations, &pb.Operation{Body: &pb.Operation_RegisterClient{RegisterClient: original}})
		}
	}
	if signed, err := state.DraftChange(fmt.Sprint("reason ", l.counter.Add(1)), operations...); len(operations) > 0 && err == nil {
		l.signAndSubmitAction(random, state, signed)
	}
}

func (l *load) signAction(random *rand.Rand, state governance.State, signed *pb.SignedAction) {
	for _, number := range random.Perm(3)[:2] {
		requireSuccess(governance.Sign(state.Log, signed, requireValue(signing.ReadKeyFile(fmt.Sprintf("%s/operators/operator-%d.key", l.cluster.clientDirectory, number)))))
	}
	writeRecord(record{"op": "draft", "id": signing.HashAction(signed.GetAction()).String(), "action": encodeMessage(signed.GetAction()), "start": getTimeMs(), "end": getTimeMs()})
}

func (l *load) signAndSubmitAction(random *rand.Rand, state governance.State, signed *pb.SignedAction) {
	l.signAction(random, state, signed)
	l.actions.appendElement(signed)
	l.submitAction(random, signed)
}

func (l *load) submitAction(random *rand.Rand, signed *pb.SignedAction) {
	s, closeSession := l.openSession(random, "admin")
	defer closeSession()
	fields := s.newRecord()
	fields["id"] = signing.HashAction(signed.GetAction()).String()
	recordCall("action", pickTimeout(random), fields, func(ctx context.Context) error {
		if random.Float64() < *rawActionShare {
			response, err := l.pickService(random, s, fields).SubmitAction(ctx, &pb.SubmitActionRequest{SignedAction: governance.OmitEpochs(signed)})
			fields["entry"] = describeCertificate(response.GetCertificate())
			return l.verifyReceipt(fields, response.GetCertificate(), err)
		}
		decision, err := s.SubmitAction(ctx, signed)
		fields["entry"] = describeDecision(decision)
		l.rememberDecision(decision)
		return err
	})
}

// restrictAndRelease places a restriction, and at once sends its release to one validator, which may lack that entry.
func (l *load) restrictAndRelease(random *rand.Rand) {
	state, err := l.fetchGovernance()
	if err != nil || isOldRelease.Load() {
		return
	}
	signed := requireValue(state.DraftRestriction(l.createReason(), "", pickBucket(random), nil, time.Now()))
	l.signAction(random, state, signed)
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	restriction, err := l.cluster.admin.SubmitAction(ctx, signed)
	if l.rememberDecision(restriction); err != nil {
		return
	} else if state, err = l.fetchGovernance(); err != nil {
		return
	} else if signed, err = state.DraftRestrictionRelease(l.createReason(), "", restriction.Index); err != nil {
		return
	}
	l.signAction(random, state, signed)
	s := l.sessions["admin"]
	fields := s.newRecord()
	fields["id"] = signing.HashAction(signed.GetAction()).String()
	if recordCall("action", callTimeout, fields, func(ctx context.Context) error {
		response, err := l.pickService(random, s, fields).SubmitAction(ctx, &pb.SubmitActionRequest{SignedAction: signed})
		fields["entry"] = describeCertificate(response.GetCertificate())
		return err
	}) != nil {
		l.submitAction(random, signed)
	}
}
