package gateway

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// seededRandom is safe for concurrent use.
type seededRandom struct {
	mutex  sync.Mutex
	source *rand.Rand
}

func newSeededRandom(stream uint64) *seededRandom {
	const seed = 47
	return &seededRandom{source: rand.New(rand.NewPCG(seed, stream))}
}

func (r *seededRandom) drawBelow(limit int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.source.IntN(limit)
}

// faultyUpstream fails at any byte of a request or a response, and keeps its own record by the name of each call.
type faultyUpstream struct {
	random *seededRandom
	url    string
	// requestBytes is about the size of a request.
	requestBytes int

	mutex         sync.Mutex
	requestCounts map[string]int
	hasEffect     map[string]bool
}

func startFaultyUpstream(t *testing.T, requestBytes int) *faultyUpstream {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	upstream := &faultyUpstream{
		random: newSeededRandom(0), url: "http://" + listener.Addr().String(), requestBytes: requestBytes, requestCounts: map[string]int{}, hasEffect: map[string]bool{},
	}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go upstream.serveConnection(connection)
		}
	}()
	return upstream
}

func (u *faultyUpstream) serveConnection(connection net.Conn) {
	defer connection.Close()
	var input io.Reader = connection
	if u.random.drawBelow(8) == 0 {
		input = io.LimitReader(connection, int64(u.random.drawBelow(u.requestBytes)))
	}
	request, err := http.ReadRequest(bufio.NewReader(input))
	if err != nil {
		return
	} else if _, err := io.ReadAll(request.Body); err != nil {
		return
	}
	code := []int{200, 200, 200, 200, 201, 202, 302, 409, 500, 503}[u.random.drawBelow(10)]
	u.mutex.Lock()
	name := path.Base(request.URL.Path)
	u.requestCounts[name]++
	u.hasEffect[name] = code < 202 || code != 409 && u.random.drawBelow(2) == 0
	u.mutex.Unlock()
	response := fmt.Sprintf("HTTP/1.1 %d Status\r\nContent-Length: 2\r\n\r\n{}", code)
	if u.random.drawBelow(5) == 0 {
		response = response[:u.random.drawBelow(len(response))]
	}
	_, _ = io.WriteString(connection, response) // The gateway may have left.
}

func (u *faultyUpstream) getRecord(name string) (requestCount int, hasEffect bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.requestCounts[name], u.hasEffect[name]
}

// checkRequest sends call, and compares the answer with the server's record of name.
func (u *faultyUpstream) checkRequest(target *instance, name, call string, headers ...string) {
	earlierCount, _ := u.getRecord(name)
	received, err := target.sendRequest(target.t.Context(), call, headers...)
	if err == nil && earlierCount > 0 && !slices.Contains([]status{statusCompleted, statusFailed, statusUnknown, statusUnavailable}, received.status) {
		target.t.Errorf("a retry of the executed call %s has the status %q: %s", name, received.status, received.body)
	} else if count, hasEffect := u.getRecord(name); received.status == statusCompleted && count == 0 || received.status == statusFailed && (count == 0 || hasEffect) {
		target.t.Errorf("call %s is %s, but has %d requests and the effect %t: %s", name, received.status, count, hasEffect, received.body)
	}
}

// commitFollower has the commits that readCommits has found, in log order.
type commitFollower struct {
	*fixture
	decisions []*verify.Decision
	nextIndex uint64
}

func (c *commitFollower) readCommits() {
	for commit, err := range c.admin.Search(c.t.Context(), &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_COMMITTED}, c.nextIndex) {
		require.NoError(c.t, err)
		c.decisions, c.nextIndex = append(c.decisions, commit), commit.Index+1
	}
}

func (c *commitFollower) withdrawLatest() {
	if c.readCommits(); len(c.decisions) > 0 {
		c.withdrawEntry(c.nextIndex - 1)
	}
}

func TestThreeGatewaysExecuteEachCallAtMostOnceUnderFaults(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const instanceCount, callerCount, callsPerCaller, requestsPerCall = 3, 8, 5, 6
	const maxLastSendCount, shortWaitHeader, longWaitSeconds = 20, "Prefer: wait=1.5", 30
	deployment, cluster := startCluster(t.TempDir(), "../../cmd/declog/testdata/error-free-judges.toml")
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	f := newFixtureInCluster(t, deployment)
	upstream := startFaultyUpstream(t, 220)

	var evictionCount atomic.Int64
	var instances [instanceCount]atomic.Pointer[instance]
	var isKilled [instanceCount]*atomic.Bool
	pauses := newSeededRandom(1)
	startInstance := func(number int) {
		isDead := &atomic.Bool{}
		injectFault := func(pb.ClaimKind, bool) error {
			if pauses.drawBelow(10) == 0 {
				time.Sleep(time.Duration(pauses.drawBelow(700)) * time.Millisecond)
			}
			if isDead.Load() {
				return errors.New("the instance is killed")
			}
			return nil
		}
		isKilled[number] = isDead
		instances[number].Store(f.startFaultyInstance(&faultyCluster{evictionCount: &evictionCount, injectFault: injectFault}, func(config *Config) {
			server := config.HTTP["api"]
			server.URL, config.WaitSeconds = upstream.url, longWaitSeconds
			config.HTTP["api"] = server
		}))
	}
	for number := range instances {
		startInstance(number)
	}

	sendCall := func(name string, random *seededRandom) {
		var requests sync.WaitGroup
		defer requests.Wait()
		for range requestsPerCall {
			target := instances[random.drawBelow(instanceCount)].Load()
			requests.Go(func() { upstream.checkRequest(target, name, "PUT /files/approved/"+name+" {}", shortWaitHeader) })
			time.Sleep(time.Duration(random.drawBelow(3)) * 100 * time.Millisecond)
		}
	}
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			random := newSeededRandom(uint64(10 + caller))
			for number := range callsPerCaller {
				sendCall(fmt.Sprintf("%d-%d", caller, number), random)
			}
		})
	}
	var isFinished atomic.Bool
	go func() {
		callers.Wait()
		isFinished.Store(true)
	}()
	commits := &commitFollower{fixture: f}
	for faults := newSeededRandom(2); !isFinished.Load(); time.Sleep(200 * time.Millisecond) {
		switch faults.drawBelow(6) {
		case 0:
			number := faults.drawBelow(instanceCount)
			isKilled[number].Store(true)
			startInstance(number)
		case 1:
			suspension := f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
				return state.DraftSuspension("", domains.ToolCall)
			})
			f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
				return state.DraftChange("", &pb.Operation{Body: &pb.Operation_Resume{Resume: &pb.SuspensionRecord{Domain: domains.ToolCall, EntryIndex: suspension.Index}}})
			})
		case 2:
			commits.withdrawLatest()
		default:
			evictionCount.Add(1)
		}
	}
	// On starved CPUs, no request gets through its searches and its claim within the short wait.
	// Each last call has one request, because a retry of a call with an unknown result takes the whole wait.
	for number := range maxLastSendCount {
		name := fmt.Sprint("last-", number)
		upstream.checkRequest(instances[number%instanceCount].Load(), name, "PUT /files/approved/"+name+" {}")
		if requestCount, _ := upstream.getRecord(name); requestCount > 0 {
			break
		}
	}
	for number := range instances {
		instances[number].Load().stop()
	}
	upstream.checkLog(f)
}

// checkLog compares each call's grants and results with the server's record, and checks that no commit overrules an earlier withdrawal of its call.
func (u *faultyUpstream) checkLog(f *fixture) {
	names, sentCounts := map[uint64]string{}, map[string]int{}
	firstWithdrawals := map[string]uint64{}
	for entry, err := range f.admin.ReadCurrentLog(f.t.Context(), 0) {
		require.NoError(f.t, err)
		if withdrawal := entry.GetAction().GetWithdrawal(); withdrawal != nil {
			name := names[withdrawal.GetEntryIndex()]
			firstWithdrawals[name] = cmp.Or(firstWithdrawals[name], entry.Index)
			continue
		} else if entry.GetClaim() == nil {
			names[entry.Index] = path.Base(entry.GetProposal().GetChange().GetResource())
			continue
		} else if entry.CheckAccepted() != nil {
			continue
		}
		name := names[entry.GetClaim().GetEntryIndexes()[0]]
		requestCount, hasEffect := u.getRecord(name)
		switch kind := entry.GetClaim().GetKind(); {
		case kind == pb.ClaimKind_CLAIM_KIND_ACQUIRE:
			sentCounts[name]++
			if index := firstWithdrawals[name]; index != 0 && index < entry.GetClaim().GetEntryIndexes()[0] {
				f.t.Errorf("entry %d grants call %s on a commit that follows its withdrawal in entry %d", entry.Index, name, index)
			}
		case kind == pb.ClaimKind_CLAIM_KIND_UNSENT:
			sentCounts[name]--
		case requestCount == 0 || entry.Outcome == pb.Outcome_OUTCOME_APPLIED && !hasEffect || entry.Outcome == pb.Outcome_OUTCOME_FAILED && hasEffect:
			f.t.Errorf("call %s has %d requests and the effect %t, but entry %d has %v", name, requestCount, hasEffect, entry.Index, kind)
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for name, requestCount := range u.requestCounts {
		if requestCount != 1 || sentCounts[name] != 1 {
			f.t.Errorf("call %s reached the upstream server %d times, under %d grants", name, requestCount, sentCounts[name])
		}
	}
	if f.t.Logf("%d calls reached the upstream server, and %d were withdrawn", len(u.requestCounts), len(firstWithdrawals)); len(u.requestCounts) == 0 {
		f.t.Error("no call reached the upstream server")
	}
}
