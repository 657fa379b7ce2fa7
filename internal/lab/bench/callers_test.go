package bench

import (
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestGeneratorsShareOneReferenceLoad(t *testing.T) {
	log, keys := newLogAndKeys(1000)
	load := Load{Rate: 2000, Duration: 30 * time.Second, Seed: 1, Scenario: &scenario.Scenario{}, GeneratorCount: 4}
	generatorByClient, countByOffset := map[string]int{}, map[time.Duration]int{}
	var totalCount, shortLivedCount, lateRetryCount float64
	for load.GeneratorIndex = range load.GeneratorCount {
		arrivals := slices.Collect(require.Value(GenerateArrivals(load, log, keys)))
		if totalCount += float64(len(arrivals)); len(arrivals) < 12_000 {
			t.Errorf("generator %d has %d arrivals, expected about 15,000", load.GeneratorIndex, len(arrivals))
		}
		for _, arrival := range arrivals {
			if other, isKnown := generatorByClient[arrival.Client.Name]; isKnown && other != load.GeneratorIndex {
				t.Fatalf("%s is in two generators", arrival.Client.Name)
			}
			generatorByClient[arrival.Client.Name] = load.GeneratorIndex
			countByOffset[arrival.Offset]++
			if lateRetryCount += float64(arrival.retries.lateCount); arrival.process != nil {
				shortLivedCount++
			}
		}
	}
	burstCount := 0.0
	for _, count := range countByOffset {
		if count > 2 {
			burstCount += float64(count)
		}
	}
	if totalCount != 60_000 || math.Abs(burstCount/totalCount-0.2) > 0.01 || shortLivedCount < 0.03*totalCount || math.Abs(lateRetryCount/totalCount-1.5) > 0.05 {
		t.Errorf("of %v arrivals, %v are in bursts and %v short-lived, with %v late retries", totalCount, burstCount, shortLivedCount, lateRetryCount)
	}
}

func TestCallersRetryConcurrentlyOnSeparateClients(t *testing.T) {
	log, keys := newLogAndKeys(2)
	callers := &Callers{Template: require.Value(client.New(log, "admin", keys.Clients[0].Key, []string{"127.0.0.1:1"}))}
	defer callers.Close()
	senders := map[*client.Client]bool{}
	for _, arrival := range []Arrival{{Client: keys.Clients[0]}, {Client: keys.Clients[0]}, {Client: keys.Clients[1]}, {Client: keys.Clients[1], process: newClientProcess(1)}} {
		callers.Call(arrival, func(sender *client.Client) { senders[sender] = true })
	}
	if len(senders) != 3 {
		t.Errorf("the arrivals used %d clients, expected 3", len(senders))
	}
	// The first call returns only once the retry has started.
	var started sync.WaitGroup
	started.Add(2)
	callers.Call(Arrival{Client: keys.Clients[0], retries: retryPlan{earlyDelay: time.Millisecond}}, func(*client.Client) {
		started.Done()
		started.Wait()
	})
}
