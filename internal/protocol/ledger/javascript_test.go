//go:build integration

package ledger

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// printOutcomesScript reads a genesis and then one receipt per line.
const printOutcomesScript = `
	import {text} from 'node:stream/consumers';
	import {verifyReceipt} from '../../../verifier-js/receipt.js';
	const [genesis, ...receipts] = (await text(process.stdin)).trim().split('\n').map((line) => JSON.parse(line));
	for (const receipt of receipts) console.log('OUTCOME_' + verifyReceipt(genesis, receipt).outcome.toUpperCase());`

func TestJavaScriptVerifiesEveryDecisionOfRandomOperations(t *testing.T) {
	versions := append(slices.Repeat([]uint32{version2, version3, signing.ProtocolVersion}, 4), version4, version4, version4, version4)
	for seed, version := range versions {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := runRandomOperations(t, uint64(seed), version)
			h.checkDecisionsInJavaScript()
		})
	}
}

func TestJavaScriptVerifiesDecisionsWithDeferredVotes(t *testing.T) {
	runRandomBatches(t, 1, map[string]bool{}).checkDecisionsInJavaScript()
	h := startHarness(t, genesistest.New(validatorCount, signing.Ed25519Verifier{}))
	h.orderDeferredDissent()
	h.requireDecision(h.runUntilEntry(2*h.Log.Parameters.GetDecisionDeadlineMs()), escalated, unrecordedDissent)
	h.checkDecisionsInJavaScript()
}

func TestJavaScriptVerifiesTheEscalationOfAChangeOverTheCostLimit(t *testing.T) {
	h := startHarness(t, genesistest.New(10, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		access := source.GetConfiguration().GetPolicies()[0]
		access.Match = "change.content.actions.all(a, change.content.actions.all(b, a != ''))"
		access.RulesApplyWithoutMatch = false // Otherwise the domain takes the change to refuse it.
	}))
	actions := strings.Repeat(`"kms:GenerateDataKeyWithoutPlaintext",`, 250)
	proposal := newProposal("key", "b")
	proposal.Change.Action = "access.grant"
	proposal.Change.Content = `{"actions":[` + actions + `"kms:Decrypt"],"duration_hours":8,"principal":"a","reason":"","resources":["b"]}`
	h.queueEvidence(h.admitAttempt(0, h.newAttempt(proposal, 60_000)))
	decision := h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
	requireEqual(t, "domain", decision.GetDomain(), "")
	h.checkDecisionsInJavaScript()
}

func TestJavaScriptVerifiesACommitInAZoneStage(t *testing.T) {
	h, survivors := newZoneHarness(t, signing.Ed25519Verifier{})
	h.commitInZoneStage(survivors)
	h.checkDecisionsInJavaScript()
}

func TestJavaScriptVerifiesEscalationsUnderAStoredProfile(t *testing.T) {
	h := startWithStoredProfile(t, signing.Ed25519Verifier{})
	h.decideWithStoredProfile()
	id := h.startVoting("uncalibrated while pending", "e")
	h.applyAction(h.draftChange(newUpgrade("next")))
	h.queueVote(everyone, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
	h.checkDecisionsInJavaScript()
}

func (h *harness) checkDecisionsInJavaScript() {
	h.t.Helper()
	lines := [][]byte{require.Value(protojson.Marshal(h.Log.Genesis))}
	var expected strings.Builder
	for index, entry := range h.entries {
		if decision := entry.Entry.GetDecision(); decision != nil {
			receipt := h.buildReceipt(uint64(index))
			receipt.Epochs = h.Log.ListEpochProofs()
			lines = append(lines, require.Value(protojson.Marshal(receipt)))
			fmt.Fprintln(&expected, decision.GetOutcome())
		}
	}
	command := exec.Command("node", "--input-type=module", "--eval", printOutcomesScript)
	command.Stdin = bytes.NewReader(bytes.Join(lines, []byte("\n")))
	if output, err := command.CombinedOutput(); err != nil || len(lines) == 1 || string(output) != expected.String() {
		h.t.Errorf("error is %v and output is\n%s\nexpected\n%s", err, output, expected.String())
	}
}
