//go:build integration

package ledger

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// printAnyOutcomeScript reads a genesis and then one receipt per line.
const printAnyOutcomeScript = `
	import {text} from 'node:stream/consumers';
	import {verifyGateReceipt, verifyReceipt} from '../../../verifier-js/receipt.js';
	const [genesis, ...receipts] = (await text(process.stdin)).trim().split('\n').map((line) => JSON.parse(line));
	for (const receipt of receipts) {
		try {
			console.log('OUTCOME_' + (receipt.entry.decision || receipt.entry.governance?.action.resolution ? verifyReceipt : verifyGateReceipt)(genesis, receipt).outcome.toUpperCase());
		} catch {
			console.log('invalid');
		}
	}`

// forgeReceipt returns the receipt that a lying quorum would sign for an altered entry.
func (h *harness) forgeReceipt(index uint64, alter func(*pb.Certificate)) *pb.Certificate {
	receipt, tree := proto.CloneOf(h.buildReceipt(index)), testonly.New(rfc6962.DefaultHasher)
	alter(receipt)
	for _, earlier := range h.entries[:index] {
		tree.AppendData(earlier.Encoded)
	}
	tree.AppendData(signing.Marshal(receipt.GetEntry()))
	header := receipt.GetCheckpoint().GetHeader()
	header.Checkpoint.LogSize, header.Checkpoint.LogRoot = tree.Size(), tree.Hash()
	receipt.InclusionProof, receipt.Checkpoint = require.Value(tree.InclusionProof(index, tree.Size())), h.CertifyHeader(header)
	return receipt
}

func TestJavaScriptAndGoVerifyRestrictionsWithdrawalsAndClaims(t *testing.T) {
	const placement, escalation, registration, attestorPlacement, attestorRelease, release, commit, withdrawal = 0, 1, 2, 3, 4, 5, 6, 7
	h := newClaimHarness(t)
	h.placeRestriction("held")
	h.decideWithEvidence(escalated, newEndorsement(""), "held")
	h.registerAttestor("legal", "bucket/*")
	h.applyAction(h.signAsAttestor(h.buildRestriction("legal", "bucket/a"), "legal"))
	foreignRelease := proto.CloneOf(h.buildRelease("legal", attestorPlacement))
	foreignRelease.GetRestrictionRelease().GetRestrictions()[0].Restriction.Attestor = ""
	h.applyAction(h.signAsAttestor(h.buildRelease("legal", attestorPlacement), "legal"))
	h.applyAction(h.draftRelease(placement))
	h.applyAction(h.draftWithdrawal(h.commitDependent("other")))
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_WITHDRAWN, proposerName, commit)
	primary, replica := h.commitDependent("primary", "replica"), h.commitDependent("replica")
	h.applyChanges(replica)
	h.requireBlocked(conflict, replica, primary)

	var valid []*pb.Certificate
	for index := range uint64(len(h.entries)) {
		if index != registration {
			valid = append(valid, h.forgeReceipt(index, func(*pb.Certificate) {}))
		}
	}
	replaceAction := func(signed *pb.SignedAction) func(*pb.Certificate) {
		return func(c *pb.Certificate) {
			c.Entry.Governance = &pb.Governance{Action: signed.GetAction(), Signatures: signed.GetSignatures()}
		}
	}
	exceedScope := replaceAction(h.signAsAttestor(h.buildRestriction("legal", "*"), "legal"))
	invalid := []*pb.Certificate{
		h.forgeReceipt(placement, func(c *pb.Certificate) { c.Entry.Governance.Action.GetRestriction().Resource = "*" }),
		h.forgeReceipt(escalation, func(c *pb.Certificate) { c.Entry.Decision.RestrictionIndex = nil }),
		h.forgeReceipt(commit, func(c *pb.Certificate) { c.Entry.Decision.RestrictionIndex = new(uint64(0)) }),
		h.forgeReceipt(attestorPlacement, exceedScope),
		h.forgeReceipt(attestorPlacement, func(c *pb.Certificate) {
			exceedScope(c)
			c.Configuration.Attestors[len(c.Configuration.Attestors)-1].RestrictionScope = []string{"*"}
		}),
		h.forgeReceipt(attestorRelease, replaceAction(h.signAsAttestor(foreignRelease, "legal"))),
		h.forgeReceipt(release, func(c *pb.Certificate) { c.Entry.Governance.Signatures = c.Entry.Governance.Signatures[:1] }),
		h.forgeReceipt(withdrawal, func(c *pb.Certificate) { c.Entry.Governance.Signatures = nil }),
		h.forgeReceipt(withdrawal, replaceAction(h.draftWithdrawal(primary))),
	}
	h.checkBothVerifiers(valid, invalid)
}

func (h *harness) checkBothVerifiers(valid, invalid []*pb.Certificate) {
	t := h.t
	t.Helper()
	lines := [][]byte{require.Value(protojson.Marshal(h.Log.Genesis))}
	var expected strings.Builder
	for number, receipt := range slices.Concat(valid, invalid) {
		lines = append(lines, require.Value(protojson.Marshal(receipt)))
		switch decision, err := verify.New(h.Log).VerifyCertificate(receipt); {
		case (err == nil) != (number < len(valid)):
			t.Fatalf("receipt %d has the error %v in Go, and the first %d are valid", number, err, len(valid))
		case err == nil:
			fmt.Fprintln(&expected, decision.Outcome)
		default:
			fmt.Fprintln(&expected, "invalid")
		}
	}
	command := exec.Command("node", "--input-type=module", "--eval", printAnyOutcomeScript)
	command.Stdin = bytes.NewReader(bytes.Join(lines, []byte("\n")))
	if output, err := command.CombinedOutput(); err != nil || string(output) != expected.String() {
		t.Errorf("error is %v and output is\n%s\nexpected\n%s", err, output, expected.String())
	}
}

func TestJavaScriptAndGoVerifyExecutionIDs(t *testing.T) {
	h := newExecutionHarness(t)
	first, second := h.commitExecution("call"), h.commitExecution("call")
	h.applyAction(h.draftResolution(h.escalateChange("zone", setCallID), false))
	h.requireClaim(executionIDOverruled, "executor", first)
	h.requireExclusive(accepted, acquireKind, nil, first)
	h.requireClaim(executionIDUsed, "executor", second)
	var valid []*pb.Certificate
	for index := range uint64(len(h.entries)) {
		valid = append(valid, h.forgeReceipt(index, func(*pb.Certificate) {}))
	}
	replaceProposal := func(isSigned bool, edit func(*pb.Proposal)) *pb.Certificate {
		return h.forgeReceipt(first, func(c *pb.Certificate) {
			signed := c.GetEntry().GetDecision().GetSignedProposal()
			if edit(signed.GetProposal()); isSigned {
				id := signing.HashProposal(signed.GetProposal())
				message := signing.BuildProposalMessage(h.Log.ID, id, signed.GetExpiresAtMs())
				signed.Signature = genesistest.DeriveKey(signed.GetProposal().GetClient()).Sign(message)
			}
		})
	}
	valid = append(valid, replaceProposal(true, func(p *pb.Proposal) { p.Client, p.ExecutionId = "other", "" }))
	h.checkBothVerifiers(valid, []*pb.Certificate{
		replaceProposal(false, func(p *pb.Proposal) { p.ExecutionId = "" }),
		replaceProposal(true, func(p *pb.Proposal) { p.Client = "other" }), // It lacks the gateway role.
	})
}
