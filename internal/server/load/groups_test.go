package load

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// setGroups gives each group the clients that a modelLoad of the team with its name can have.
func (m *clusterModel) setGroups(groups ...GroupLimits) {
	for index := range groups {
		for number := range 20 {
			groups[index].Clients = append(groups[index].Clients, fmt.Sprint(groups[index].Name, "-", number))
		}
	}
	for _, controller := range m.controllers {
		controller.SetGroups(groups)
	}
}

func requireCount(t *testing.T, result *modelResult, expected int) {
	t.Helper()
	if t.Log(result); math.Abs(float64(len(result.latencies)-expected)) > 0.15*float64(expected) {
		t.Errorf("result: %v; expected %d decisions, within 15%%", result, expected)
	}
}

func TestPriorityGroupKeepsItsLatencyInAFloodFromManyKeys(t *testing.T) {
	t.Parallel()
	m, incident := newSmallModel(200*time.Millisecond), modelLoad{team: "incident", rate: 10, clientCount: 1}
	m.setGroups(GroupLimits{Name: "incident", Weight: 1, Priority: 1})
	unloaded := m.run(5*time.Second, incident)["incident"]
	results := m.run(20*time.Second, incident, modelLoad{team: "flood", rate: 4000, clientCount: 20})
	requireNoRefusal(t, results["incident"], blockInterval)
	requireGoodput(t, results["incident"], 150, 2*unloaded.getPercentile(99))
	requireGoodput(t, results["flood"], 20*700, time.Hour)
}

func TestGroupsShareAnOverloadByWeightAndNotByKeys(t *testing.T) {
	t.Parallel()
	for name, editModel := range map[string]func(*clusterModel){
		"window":  func(*clusterModel) {},
		"credits": func(m *clusterModel) { m.capacity, m.judgeTime, m.maxPending = 100_000, 2*time.Second, 1700 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newSmallModel(200 * time.Millisecond)
			editModel(m)
			m.setGroups(GroupLimits{Name: "heavy", Weight: 3}, GroupLimits{Name: "light", Weight: 1})
			loads := []modelLoad{
				{team: "heavy", rate: 1000, clientCount: 1},
				{team: "light", rate: 2000, clientCount: 20},
			}
			m.run(10*time.Second, loads...)
			results := m.run(10*time.Second, loads...)
			// Whatever heavy leaves unused for a moment goes to light.
			if ratio := float64(
				len(results["heavy"].latencies),
			) / float64(
				len(results["light"].latencies),
			); ratio < 2 ||
				ratio > 4 {
				t.Errorf("heavy has %v and light %v, expected a ratio of about 3", results["heavy"], results["light"])
			}
			requireGoodput(t, results["heavy"], 5000, time.Hour)
		})
	}
}

func TestRateLimitCoversAllIngressesAndOnlyItsGroup(t *testing.T) {
	t.Parallel()
	m := newSmallModel(200 * time.Millisecond)
	m.setGroups(
		GroupLimits{Name: "limited", Weight: 1, MaxRate: 50},
		GroupLimits{Name: "within", Weight: 1, MaxRate: 130},
	)
	loads := []modelLoad{
		{
			team:        "limited",
			rate:        1000,
			clientCount: 20,
		},
		{team: "within", rate: 100, clientCount: 2},
		{team: "other", rate: 100, clientCount: 2},
	}
	m.run(10*time.Second, loads...)
	results := m.run(20*time.Second, loads...)
	requireCount(t, results["limited"], 20*50)
	requireNoRefusal(t, results["within"], blockInterval)
	requireNoRefusal(t, results["other"], blockInterval)
	if usage := m.controllers[0].ListGroups(); math.Abs(usage[1].Rate-100) > 15 || usage[1].RefusalRate > 0 ||
		usage[0].RefusalRate < 150 {
		t.Errorf("the usage is %+v, expected the rate 100 for within, and 190 refusals per second for limited", usage)
	}
}

func TestPriorityGroupPassesTheLimitOfTheCredits(t *testing.T) {
	t.Parallel()
	h := newControllerHarness(t, 100, 100, 100)
	h.conditions.MaxPending = 90
	h.addPending("flood", 0, 500)
	h.addPending("incident", 0, 40)
	h.SetGroups([]GroupLimits{{Name: "oncall", Clients: []string{"incident"}, Weight: 1, Priority: 1}})
	require.NoError(t, h.CheckSubmission("incident", 0, NoTimeout))
	if h.addPending("incident", 0, 50); h.ListGroups()[0].PendingCount != 90 {
		t.Errorf("the group has %d pending proposals, expected 90", h.ListGroups()[0].PendingCount)
	}
	require.ErrorIs(t, h.CheckSubmission("incident", 0, NoTimeout), ErrOverloaded)
	require.ErrorIs(t, h.CheckSubmission("quiet", 0, NoTimeout), ErrOverloaded)
}

func TestPriorityGroupIsNotLimitedByTheWindowThatAFloodHasShrunk(t *testing.T) {
	t.Parallel()
	h := newControllerHarness(t, 12, 1, 100)
	h.SetGroups([]GroupLimits{{Name: "oncall", Clients: []string{"incident"}, Weight: 1, Priority: 1}})
	h.offerPermits("flood", 20, 0)
	h.requireStarted("flood", 3)
	h.offerPermits("incident", 20, 0)
	h.requireStarted("incident", 20)
	h.offerPermits("incident", 100, 0) // A priority may exceed the window of 12 by its size plus maxMinSize.
	h.requireStarted("incident", 2*12+maxMinSize-3)
}
