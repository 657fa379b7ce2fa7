package governance

import (
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// DescribeAction returns what an action does, one line per element. Names and texts in it are not yet safe for a terminal.
func DescribeAction(action *pb.Action) []string {
	if action.GetAbandonsRationales() {
		return append(describeBody(action), "Accept the loss of rationales from before release 0.4 that are not yet converted.")
	}
	return describeBody(action)
}

func describeBody(action *pb.Action) []string {
	switch body := action.GetBody().(type) {
	case *pb.Action_Suspension:
		return []string{fmt.Sprintf("Suspend domain %q: its pending and future proposals escalate.", body.Suspension.GetDomain())}
	case *pb.Action_Redaction:
		return describeRedaction(body.Redaction)
	case *pb.Action_Outage:
		return []string{fmt.Sprintf("Record the state of lineage %q. Its unusable members: %q.", body.Outage.GetLineage(), body.Outage.GetUnusableValidators())}
	case *pb.Action_Waiver:
		return []string{describeWaiver(body.Waiver)}
	case *pb.Action_Restriction:
		return []string{fmt.Sprintf("Restrict %s: none is committed, approved or claimed until the release. Valid if submitted by %s.",
			verify.DescribeRestriction(body.Restriction), formatTime(body.Restriction.GetSubmitByMs()))}
	case *pb.Action_RestrictionRelease:
		return describeRestrictionRelease(body.RestrictionRelease)
	case *pb.Action_Withdrawal:
		return []string{fmt.Sprintf("Withdraw the authorization of entry %d, with ID %x.", body.Withdrawal.GetEntryIndex(), body.Withdrawal.GetEntryId())}
	case *pb.Action_Emergency:
		return describeEmergency(body.Emergency)
	case *pb.Action_Label:
		return []string{fmt.Sprintf("Label entry %d, with proposal %x, as %s.", body.Label.GetEntryIndex(), body.Label.GetProposalId(), verify.DescribeLabel(body.Label))}
	case *pb.Action_Resolution:
		verb, proposal := "Deny", body.Resolution.GetProposal()
		if body.Resolution.GetApproved() {
			verb = "Approve"
		}
		if team := body.Resolution.GetTeam(); team != "" {
			verb = fmt.Sprintf("As team %q, %s", team, strings.ToLower(verb))
		}
		change := proposal.GetChange()
		return []string{
			fmt.Sprintf("%s escalation %d: %q on %q, proposed by %s.", verb, body.Resolution.GetEscalationIndex(), change.GetAction(), change.GetResource(), describeProposer(proposal)),
			"  content: " + change.GetContent(),
		}
	}
	var lines []string
	for _, operation := range action.GetChange().GetOperations() {
		if source := operation.GetSetPolicy(); source != nil {
			lines = append(lines, describePolicy(source)...)
		} else if profile := operation.GetInstallProfile(); profile != nil {
			lines = append(append(lines, describeOperation(operation)), describeLineageRules(profile)...)
		} else if change := operation.GetSetMembership(); change != nil {
			lines = append(lines, describeMembership(change)...)
		} else if list := operation.GetSetExemptions(); list != nil {
			lines = append(lines, describeExemptions(list)...)
		} else {
			lines = append(lines, describeOperation(operation))
		}
	}
	return lines
}

func describeOperation(operation *pb.Operation) string {
	switch body := operation.GetBody().(type) {
	case *pb.Operation_InstallProfile:
		profile := body.InstallProfile
		return fmt.Sprintf("Install a profile for domain %q: threshold %d, delta %s, epsilon %s, lineage share up to %s, until %s, from %q with votes digest %x.",
			profile.GetDomain(), profile.GetThreshold(), policy.FormatPPB(profile.GetDeltaPpb()), policy.FormatPPB(profile.GetEpsilonPpb()),
			policy.FormatPPB(profile.GetMaxLineageSharePpb()), formatTime(profile.GetExpiresAtMs()), profile.GetProvenance(), profile.GetVotesDigest())
	case *pb.Operation_StartObservation:
		return fmt.Sprintf("Observe domain %q: it loses its profile and commits nothing, and gateways pass its calls whatever the votes.", body.StartObservation)
	case *pb.Operation_EndObservation:
		return fmt.Sprintf("End the observation of domain %q: gateways no longer pass its calls.", body.EndObservation)
	case *pb.Operation_DrawSample:
		return fmt.Sprintf("Draw %d further observations of domain %q at random, all of which need a label.", body.DrawSample.GetSize(), body.DrawSample.GetDomain())
	case *pb.Operation_RegisterClient:
		client := body.RegisterClient
		return fmt.Sprintf("Register client %q with key %s and roles %v, for %s.", client.GetName(), formatKey(client.GetPublicKey()), client.GetRoles(), describeScope(client.GetResources()))
	case *pb.Operation_RevokeClient:
		return fmt.Sprintf("Revoke client %q: it loses access, and its pending proposals escalate.", body.RevokeClient)
	case *pb.Operation_ScopeClient:
		return fmt.Sprintf("Let client %q propose changes to %s.", body.ScopeClient.GetClient(), describeScope(body.ScopeClient.GetResources()))
	case *pb.Operation_RegisterAttestor:
		text := fmt.Sprintf("Register attestor %q with key %s.", body.RegisterAttestor.GetName(), formatKey(body.RegisterAttestor.GetPublicKey()))
		if scope := body.RegisterAttestor.GetRestrictionScope(); len(scope) > 0 {
			text += fmt.Sprintf(" It may restrict %q.", scope)
		}
		return text
	case *pb.Operation_RevokeAttestor:
		return fmt.Sprintf("Revoke attestor %q: its attestations are refused, and pending proposals whose policy accepts them escalate.", body.RevokeAttestor)
	case *pb.Operation_RegisterTeam:
		return "Register team " + DescribeTeam(body.RegisterTeam) + "."
	case *pb.Operation_RevokeTeam:
		return fmt.Sprintf("Revoke team %q: its reviewers lose its scope, and its unclaimed approvals are withdrawn.", body.RevokeTeam)
	case *pb.Operation_SetClientGroup:
		return "Set client group " + DescribeClientGroup(body.SetClientGroup) + "."
	case *pb.Operation_RemoveClientGroup:
		return fmt.Sprintf("Remove client group %q: each of its clients gets weight 1, priority 0 and no rate limit.", body.RemoveClientGroup)
	case *pb.Operation_AddEmergencyAction:
		return fmt.Sprintf("State that the action %q deletes nothing: an emergency authorization can cover it, "+
			"whatever the legal holds.", body.AddEmergencyAction)
	case *pb.Operation_RemoveEmergencyAction:
		return fmt.Sprintf("Remove %q from the emergency actions.", body.RemoveEmergencyAction)
	case *pb.Operation_PlaceHold:
		return fmt.Sprintf("Place legal hold %q: entry %d and all later ones are not deleted.", body.PlaceHold.GetName(), body.PlaceHold.GetFirstIndex())
	case *pb.Operation_ReleaseHold:
		return fmt.Sprintf("Release legal hold %q: entries beyond the retention period are deleted for good.", body.ReleaseHold)
	case *pb.Operation_Quarantine:
		return fmt.Sprintf("Quarantine %q: its votes and confirmations are ignored.", body.Quarantine)
	case *pb.Operation_Release:
		return fmt.Sprintf("Release %q from quarantine: its votes and confirmations count again.", body.Release)
	case *pb.Operation_SetJudgeVersion:
		return fmt.Sprintf("Switch lineage %q to judge version %q.", body.SetJudgeVersion.GetLineage(), body.SetJudgeVersion.GetVersion())
	case *pb.Operation_Resume:
		if body.Resume.GetEntryIndex() == 0 { // The origin is entry 0 or the genesis of a successor.
			return fmt.Sprintf("Resume domain %q, which has been suspended since the start of the log.", body.Resume.GetDomain())
		}
		return fmt.Sprintf("Resume domain %q, which entry %d suspended.", body.Resume.GetDomain(), body.Resume.GetEntryIndex())
	case *pb.Operation_SetOperators:
		var members []string
		for _, member := range body.SetOperators.GetMembers() {
			members = append(members, fmt.Sprintf("%q with key %s", member.GetOperator().GetName(), formatKey(member.GetOperator().GetPublicKey())))
		}
		return fmt.Sprintf("Replace all operators by %s, of whom %d must sign.", strings.Join(members, ", "), body.SetOperators.GetThreshold())
	case *pb.Operation_SetProtocolVersion:
		return fmt.Sprintf("End the epoch, and upgrade to protocol version %d: each profile keeps its threshold and expiry, and gets lineage minimums.", body.SetProtocolVersion)
	case *pb.Operation_FinalizeVersion:
		return describeFinalization(body.FinalizeVersion)
	case *pb.Operation_SetParameters:
		return describeParameters(body.SetParameters)
	default:
		return "Operation of an unknown kind."
	}
}

// describeLineageRules shows what the threshold does not: each lineage's veto, and whether fewer validators can decide.
func describeLineageRules(profile *pb.Profile) (lines []string) {
	for _, lineage := range profile.GetLineages() {
		lines = append(lines, fmt.Sprintf("  lineage %q: minimum %d, rejection budget %d", lineage.GetLineage(), lineage.GetMinimum(), lineage.GetRejectionBudget()))
	}
	for index, stage := range profile.GetZoneStages().GetStages() {
		lines = append(lines, fmt.Sprintf("  zone stage %d: commits without one zone and the further weight %d", index+1, stage.GetSlack()))
	}
	return append(lines, fmt.Sprintf("  panels: %d, each of which commits without the weight %d", len(profile.GetPanels().GetMembers()), profile.GetPanels().GetSlack()))
}

func describePolicy(source *pb.Policy) []string {
	lines := []string{fmt.Sprintf("Set the policy of domain %q to revision %d, for the actions %q: %s", source.GetDomain(), source.GetRevision(), source.GetActions(), source.GetDescription())}
	if source.GetContinueInOutage() {
		lines = append(lines, "  continue_in_outage is set, and has no effect from protocol version 4 on")
	}
	if source.GetMatch() != "" {
		lines = append(lines, "  only where: "+source.GetMatch())
	}
	if source.GetRulesApplyWithoutMatch() {
		lines = append(lines, "  a change that matches no domain and breaks an obligation whatever the evidence: refuse")
	}
	for _, list := range source.GetLists() {
		lines = append(lines, fmt.Sprintf("  lists.%s: %q", list.GetName(), list.GetValues()))
	}
	for _, obligation := range source.GetObligations() {
		requirement := fmt.Sprintf("an item of kind %q", obligation.GetItemKind())
		if len(obligation.GetAttestors()) > 0 {
			requirement += fmt.Sprintf(", attested by one of %q", obligation.GetAttestors())
		}
		if obligation.GetBoundToResource() {
			requirement += ", for the change's resource"
		}
		if obligation.GetMaxAgeMs() > 0 {
			requirement += fmt.Sprintf(", at most %s s old", strconv.FormatFloat(float64(obligation.GetMaxAgeMs())/1000, 'f', -1, 64))
		}
		if len(obligation.GetDependsOn()) > 0 {
			requirement += fmt.Sprintf(", that depends on %q", obligation.GetDependsOn())
		}
		if obligation.GetDescribesResult() {
			requirement += " and describes the result"
		}
		if obligation.GetSingleUse() {
			requirement += ", for a single use"
		}
		if obligation.GetLatestBy() != "" {
			requirement += fmt.Sprintf(", that is the latest by %q", obligation.GetLatestBy())
		}
		if obligation.GetCondition() != "" {
			requirement += ", only if: " + obligation.GetCondition()
		}
		lines = append(lines, fmt.Sprintf("  obligation %q needs %s, where: %s", obligation.GetName(), requirement, obligation.GetPredicate()),
			fmt.Sprintf("    judges read: %q", obligation.GetDescription()))
	}
	return lines
}

// DescribeDomain says whether and at which threshold the domain with the given name can commit at timeMs.
func (s State) DescribeDomain(name string, timeMs int64) string {
	domain := s.Log.FindDomain(name)
	switch suspension := s.FindSuspension(name); {
	case domain == nil:
		return "not defined"
	case suspension != nil:
		return "suspended by " + s.Log.DescribeSuspensionOrigin(suspension)
	case s.Log.NeedsUpgrade():
		return fmt.Sprintf("closed until the upgrade from protocol version %d", s.Log.GetProtocolVersion())
	case domain.IsObserved:
		return "observed: nothing commits, and gateways pass its calls"
	case domain.Rule == nil:
		return "uncalibrated: no profile for its policy and the validators"
	case domain.FindDefect() != nil:
		return "uncalibrated once validators run release 0.6: " + domain.FindDefect().Error()
	case !domain.Rule.IsInForce(timeMs):
		return "uncalibrated: the profile expired at " + formatTime(domain.Rule.Profile.GetExpiresAtMs())
	default:
		return fmt.Sprintf("threshold %d of %d until %s", domain.Rule.Threshold, domain.Rule.TotalWeight, formatTime(domain.Rule.Profile.GetExpiresAtMs()))
	}
}

func describeScope(resources []string) string {
	if len(resources) == 0 {
		return "any resource"
	}
	return fmt.Sprintf("the resources %q only", resources)
}

func formatKey(publicKey []byte) string { return base64.StdEncoding.EncodeToString(publicKey) }

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339) }

func describeProposer(proposal *pb.Proposal) string {
	if proposal.GetCaller() == "" {
		return strconv.Quote(proposal.GetClient())
	}
	return fmt.Sprintf("%q for caller %q", proposal.GetClient(), proposal.GetCaller())
}
