//go:build integration && linux

package integration

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/objectstoretest"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
)

const (
	objectStoreLatency    = 20 * time.Millisecond
	historyValidatorCount = 4
	// Each validator has a group of cores, the clients have the next, and the S3 server and its proxy have the others.
	coresPerGroup, minPinnedCoreCount = 4, 24
)

var (
	historyRate       = flag.Int("history.rate", 500, "proposals per second in the measured periods of BenchmarkHistory")
	historyFillRate   = flag.Int("history.fill-rate", 2000, "proposals per second while BenchmarkHistory fills the archive")
	historyPairCount  = flag.Int("history.pairs", 4, "pairs of periods with and without a rebuild")
	historyPeriodTime = flag.Duration("history.period", 8*time.Second, "length of each period")
)

// historyCluster has its archive in an S3 server, behind a proxy that adds objectStoreLatency.
type historyCluster struct {
	b                *testing.B
	executable       string
	deployment       *devnet.Deployment
	store            *minio.Client
	shardUploadBytes atomic.Int64
}

// newCommand runs declog on one group of cores, if the machine has enough.
func (c *historyCluster) newCommand(group int, arguments ...string) *exec.Cmd {
	if runtime.NumCPU() < minPinnedCoreCount {
		return exec.CommandContext(c.b.Context(), c.executable, arguments...)
	}
	cores := fmt.Sprintf("%d-%d", group*coresPerGroup, (group+1)*coresPerGroup-1)
	return exec.CommandContext(c.b.Context(), "taskset", append([]string{"-c", cores, c.executable}, arguments...)...)
}

// runClient decodes the last line of the command's output into result.
func (c *historyCluster) runClient(result any, format string, values ...any) {
	command := c.newCommand(historyValidatorCount, append(strings.Fields(fmt.Sprintf(format, values...)), "--json", "--config", c.deployment.GetClientConfigPath())...)
	output, err := command.Output()
	if err != nil {
		c.b.Fatalf("%s: %v\n%s", command, err, output)
	}
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	require.NoError(c.b, json.Unmarshal([]byte(lines[len(lines)-1]), result))
}

func (c *historyCluster) startProxy(target *url.URL) (proxyURL string) {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host})
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 256}
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && isShardOfRebuilder(r.URL.Path) {
			c.shardUploadBytes.Add(r.ContentLength)
		}
		time.Sleep(objectStoreLatency)
		proxy.ServeHTTP(w, r)
	}))
	c.b.Cleanup(server.Close)
	return server.URL + target.Path
}

func isShardOfRebuilder(key string) bool {
	return strings.Contains(key, "store-0/") && strings.Contains(key, "-shard-")
}

func startHistoryCluster(b *testing.B) *historyCluster {
	c, directory := &historyCluster{b: b, executable: buildExecutable(b)}, b.TempDir()
	if runtime.NumCPU() >= minPinnedCoreCount {
		cores := fmt.Sprintf("%d-%d", (historyValidatorCount+1)*coresPerGroup, runtime.NumCPU()-1)
		require.NoError(b, exec.CommandContext(b.Context(), "taskset", "-apc", cores, fmt.Sprint(os.Getpid())).Run())
	}
	config, store := objectstoretest.StartSeaweedFSServer(b)
	proxyURL, scenarioPath := c.startProxy(require.Value(url.Parse(config.URL))), filepath.Join(directory, "scenario.toml")
	require.NoError(b, os.WriteFile(scenarioPath, []byte("[archive]\nsegment_bytes = 4194304\n"), 0o600))
	c.store, c.deployment = store, require.Value(devnet.Create(b.Context(), devnet.Options{
		Directory: filepath.Join(directory, "cluster"), ValidatorCount: historyValidatorCount, LoadClientCount: 1000, Scenario: require.Value(scenario.Load(scenarioPath)),
	}))
	for validator := range historyValidatorCount {
		path := c.deployment.GetNodeConfigPath(validator)
		content := fmt.Appendf(require.Value(os.ReadFile(path)), "\n[archive.s3]\nurl = '%s/store-%d'\ncredentials_file = '%s'\n", proxyURL, validator, config.CredentialsFile)
		require.NoError(b, os.WriteFile(path, content, 0o600))
		node := c.newCommand(validator, "node", "--config", path)
		require.NoError(b, node.Start())
		b.Cleanup(func() { _ = node.Wait() }) // It reports the cancellation of the benchmark's context.
	}
	for deadline := time.Now().Add(time.Minute); c.newCommand(historyValidatorCount, "status", "--config", c.deployment.GetClientConfigPath()).Run() != nil; {
		if time.Sleep(100 * time.Millisecond); time.Now().After(deadline) {
			b.Fatal("the validators were not ready within a minute")
		}
	}
	return c
}

type latencies struct {
	P50Ms float64 `json:"commit_p50_ms"`
	P99Ms float64 `json:"commit_p99_ms"`
}

func (c *historyCluster) runLoad(rate int, duration time.Duration, seed uint64) (result latencies) {
	c.runClient(&result, "bench --rate %d --duration %s --seed %d", rate, duration, seed)
	return result
}

func (c *historyCluster) deleteShards() {
	for object := range c.store.ListObjectsIter(c.b.Context(), "declog", minio.ListObjectsOptions{Prefix: "store-0/", Recursive: true}) {
		if isShardOfRebuilder(require.Value(object.Key, object.Err)) {
			require.Value(object.Key, c.store.RemoveObject(c.b.Context(), "declog", object.Key, minio.RemoveObjectOptions{}))
		}
	}
}

func (c *historyCluster) waitForUpload() {
	startBytes := c.shardUploadBytes.Load()
	for deadline := time.Now().Add(time.Minute); c.shardUploadBytes.Load() == startBytes; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.b.Fatal("the validator uploaded no shard within a minute")
		}
	}
}

// measureUploadRate returns the megabytes per second that the rebuilding validator uploads during run.
func (c *historyCluster) measureUploadRate(run func()) float64 {
	startedAt, startBytes := time.Now(), c.shardUploadBytes.Load()
	run()
	return float64(c.shardUploadBytes.Load()-startBytes) / 1e6 / time.Since(startedAt).Seconds()
}

func (c *historyCluster) waitUntilIdle() {
	for c.measureUploadRate(func() { time.Sleep(500 * time.Millisecond) }) > 0 {
		continue
	}
}

// runDuringRebuild keeps deleting the shards, so that a small archive behaves like one whose rebuild takes days.
func (c *historyCluster) runDuringRebuild(run func()) (uploadRate float64) {
	ctx, cancel := context.WithCancel(c.b.Context())
	var group sync.WaitGroup
	defer c.waitUntilIdle()
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		for c.deleteShards(); clock.Sleep(ctx, 500*time.Millisecond); {
			c.deleteShards()
		}
	})
	c.waitForUpload()
	return c.measureUploadRate(run)
}

// BenchmarkHistory measures an audit, a rebuild, and the latency of commits during a rebuild. The bursts of a period
// determine its p99, so both periods of a pair have the same arrivals, and their order alternates.
func BenchmarkHistory(b *testing.B) {
	c := startHistoryCluster(b)
	c.runLoad(*historyFillRate, 12*time.Second, rand.Uint64())
	c.waitUntilIdle()

	var audited struct {
		EntryCount float64 `json:"next_index"`
	}
	startedAt := time.Now()
	c.runClient(&audited, "audit")
	b.ReportMetric(audited.EntryCount/time.Since(startedAt).Seconds(), "audited-entries/s")

	b.ReportMetric(c.runDuringRebuild(func() { time.Sleep(4 * time.Second) }), "idle-rebuild-MB/s")

	metrics, firstOrder := map[string]float64{}, rand.IntN(2)
	for pair := range *historyPairCount {
		seed := rand.Uint64()
		for period := range 2 {
			var result latencies
			name, runPeriod := "normal", func() { result = c.runLoad(*historyRate, *historyPeriodTime, seed) }
			if (firstOrder+pair+period)%2 == 0 {
				runPeriod()
			} else {
				name = "rebuild"
				metrics["rebuild-MB/s"] += c.runDuringRebuild(runPeriod)
			}
			metrics[name+"-p50-ms"] += result.P50Ms
			metrics[name+"-p99-ms"] += result.P99Ms
		}
	}
	for unit, sum := range metrics {
		b.ReportMetric(sum/float64(*historyPairCount), unit)
	}
}
