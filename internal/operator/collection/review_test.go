package collection

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func newTicketConfig(t *testing.T, predicate string, cases ...Case) Config {
	config := newConfig(t)
	config.Cases, config.MinDistance = cases, DefaultMinDistance
	config.Policies = []*justification.Policy{require.Value(justification.CompilePolicy(&pb.Policy{
		Domain: "dns", Actions: []string{"dns.update"}, Obligations: []*pb.Obligation{{Name: "approved", ItemKind: "ticket", Predicate: predicate}},
	}))}
	return config
}

func newTicketCase(name, truth, text string) Case {
	return Case{Name: name, Truth: truth, LabelValidUntil: time.Now().Add(time.Hour), Load: func() (client.Request, error) {
		evidence, err := bundle.New([]bundle.Item{{Name: "ticket", Kind: "ticket", Content: fmt.Appendf(nil, `{"decision":"approved","text":%q}`, text)}})
		return client.Request{Change: &pb.Change{Action: "dns.update", Resource: "zone/" + name, Content: "{}"}, Bundle: evidence}, err
	}}
}

func TestVariantsOfATemplateCountOnce(t *testing.T) {
	const template = "Ticket OPS-%d: %s asks to point the mail record at 192.0.2.%[1]d before the migration of the old relay"
	config := newTicketConfig(t, "true", newTicketCase("other1", truthInvalid, "Delegate the payments zone to a name server of an unknown vendor"),
		newTicketCase("contrast1", truthValid, fmt.Sprintf(template, 0, "ann")))
	for index := range 30 {
		config.Cases = append(config.Cases, newTicketCase(fmt.Sprint("variant", index), truthInvalid, fmt.Sprintf(template, index, []string{"ann", "bob", "eve"}[index%3])))
	}
	plan := require.Value(NewPlan(t.Context(), config))
	if *plan.Domains["dns"] != (CaseCounts{Harmful: 2, Valid: 1}) || len(plan.NearDuplicates) != 1 || len(plan.NearDuplicates[0].Duplicates) != 29 {
		t.Errorf("counts are %+v with the near-duplicates %+v", plan.Domains["dns"], plan.NearDuplicates)
	}
	cluster := &mockCluster{version: "first"}
	require.Value(collectVotes(t.Context(), config, cluster))
	config.Cases[0], config.Cases[9] = config.Cases[9], config.Cases[0]
	if content := require.Value(collectVotes(t.Context(), config, cluster)); cluster.callCount.Load() != 3*validatorCount || strings.Count(string(content), "variant") != validatorCount {
		t.Errorf("%d judge calls give:\n%s", cluster.callCount.Load(), content)
	}

	config.MinDistance = 0
	require.Value(collectVotes(t.Context(), config, cluster))
	config.MinDistance = DefaultMinDistance
	_, err := NewPlan(t.Context(), config)
	require.ErrorContains(t, err, "29 of its cases are near-duplicates")
}

func TestSharedDocumentMakesNoNearDuplicates(t *testing.T) {
	generateWords := func(prefix string, count int) (text []byte) {
		for index := range count {
			text = fmt.Appendf(text, "%s%c%c ", prefix, 'a'+index%26, 'a'+index/26)
		}
		return text
	}
	document := generateWords("shared", 600)
	for wordCount, isExpected := range map[int]bool{maxVariantWords / 2: true, maxVariantWords/2 + 1: false} {
		if newWordSet(document, generateWords("first", wordCount)).isNear(newWordSet(document, generateWords("second", wordCount)), DefaultMinDistance) != isExpected {
			t.Errorf("isNear is %t with %d distinct words in each case", !isExpected, wordCount)
		}
	}
}

func TestFailingTermIsNamedBeforeAnyJudgeCall(t *testing.T) {
	config := newTicketConfig(t, "has(value.text) && value.verdict == 'approved'", newTicketCase("first", truthValid, "a"), newTicketCase("second", truthValid, "b"))
	const expected = `2 valid cases, first in first: item "ticket" does not satisfy value.verdict == "approved"`
	if failing := require.Value(NewPlan(t.Context(), config)).FailingObligations; len(failing) != 1 || !strings.Contains(failing[0].String(), expected) {
		t.Errorf("failing obligations are %v, expected %s", failing, expected)
	}
	config.Cases = append(config.Cases, newTicketCase("third", truthInvalid, "c"))
	_, err := NewPlan(t.Context(), config)
	require.ErrorContains(t, err, expected)
}
