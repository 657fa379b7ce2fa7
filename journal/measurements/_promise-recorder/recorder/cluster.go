package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// getGroupID returns the group ID by which nftables recognizes the sockets of v.
func (v *validator) getGroupID() int { return 40000 + *basePort + v.index }

var byzantineBehaviors = strings.Fields(`equivocating-leader silent-leader slow-leader censoring-leader quorum-only-leader forging-leader
	endorse-all reject-all bad-justifications false-confirmations bad-signatures withheld-shards inconsistent-shards dropped-evidence
	forged-attempts false-heights corrupt-transfer mutated-messages lying-server lying-server corrupt-transfer`)

type validator struct {
	// index is the number in the validator's name.
	index                                 int
	directory, apiAddress, peerPort, zone string
	hasDeparted                           atomic.Bool
	// isReserved is set while a fault targets the validator.
	isReserved atomic.Bool
	// lostDiskAtMs is nonzero from a disk loss until the validator reports a complete history.
	lostDiskAtMs   atomic.Int64
	isExitExpected atomic.Bool
	process        *os.Process
	exited         chan struct{}
	status         atomic.Pointer[pb.GetStatusResponse]
}

type cluster struct {
	validators        atomic.Pointer[[]*validator]
	isChangingMembers atomic.Bool
	clientDirectory   string
	byzantineCount    int
	liars             []int
	admin             *client.Client
	partitionMutex    sync.Mutex
}

func runCommand(name string, arguments ...string) {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%s %v: %v: %s", name, arguments, err, output))
	}
}

func getBinaryPath() string {
	if isOldRelease.Load() {
		return *oldBinary
	}
	return os.Getenv("DECLOG")
}

// upgradeValidators kills all validators after a third of the load, and starts the new binary.
func (c *cluster) upgradeValidators(context.Context) {
	time.Sleep(*loadDuration / 3)
	fields := record{"op": "fault", "name": "upgrade", "start": getTimeMs()}
	c.stopValidators()
	isOldRelease.Store(false)
	for _, v := range c.listValidators() {
		runCommand("cp", "-a", v.directory+"/data", v.directory+"/data-copy")
		v.startProcess()
	}
	fields["end"] = getTimeMs()
	writeRecord(fields)
	time.Sleep(2 * time.Second)
}

// prepareConfiguration writes keys, genesis and node.toml files with short windows.
func prepareConfiguration() {
	directory := filepath.Join(*outputDirectory, "cluster")
	if *hostNames == "" {
		*hostNames = strings.Join(slices.Repeat([]string{"127.0.0.1"}, *validatorCount), ",")
	}
	arguments := []string{"init", "--dir", directory, "--load-clients", "8", "--hosts", *hostNames, "--base-port", fmt.Sprint(*basePort)}
	if *zoneCount > 0 {
		arguments = append(arguments, "--zones", fmt.Sprint(*zoneCount))
	}
	runCommand(getBinaryPath(), arguments...)
	var genesis record
	requireSuccess(json.Unmarshal(requireValue(os.ReadFile(directory+"/client/genesis.json")), &genesis))
	for name, value := range (record{
		"max_proposal_lifetime_ms": 12000, "evidence_timeout_ms": 3000, "judge_timeout_ms": *judgeTimeoutMs, "decision_deadline_ms": *judgeTimeoutMs * 5 / 4,
		"cooldown_ms": 40000, "execution_window_ms": 30000, "snapshot_interval_blocks": *snapshotBlocks,
		"archive": record{"segment_bytes": *segmentBytes, "idempotency_window_ms": 16000, "retention_ms": *retentionMs},
	}) {
		genesis["configuration"].(record)["parameters"].(record)[name] = value
	}
	encoded := requireValue(json.Marshal(genesis))
	requireSuccess(os.WriteFile(directory+"/client/genesis.json", encoded, 0o644))
	for _, nodeDirectory := range requireValue(filepath.Glob(directory + "/nodes/*")) {
		requireSuccess(os.WriteFile(nodeDirectory+"/genesis.json", encoded, 0o644))
		requireSuccess(os.MkdirAll(nodeDirectory+"/store/objects", 0o755))
		config := fmt.Sprintf("%s\n[archive]\nhot_window_bytes = %d\ndirectory = 'store/objects'\nscrub_interval_seconds = 5\n",
			requireValue(os.ReadFile(nodeDirectory+"/node.toml")), *hotWindowBytes)
		if strings.HasPrefix(*hostNames, "127.0.0.1") {
			config = strings.ReplaceAll(config, "0.0.0.0", "127.0.0.1")
		}
		requireSuccess(os.WriteFile(nodeDirectory+"/node.toml", []byte(config), 0o644))
	}
}

func createCluster() *cluster {
	directory := filepath.Join(*outputDirectory, "cluster")
	c := &cluster{clientDirectory: filepath.Join(directory, "client")}
	c.admin = c.openClient("admin")
	c.byzantineCount = int(c.admin.GetLog().Configuration.GetByzantineCount())
	if c.liars = []int{}; *hasLiars {
		c.liars = rand.New(rand.NewPCG(*seed, 1)).Perm(*validatorCount)[:c.byzantineCount]
	}
	genesis := json.RawMessage(requireValue(os.ReadFile(c.clientDirectory + "/genesis.json")))
	writeRecord(record{"op": "genesis", "genesis": genesis, "liars": c.liars, "arguments": os.Args[1:], "start": getTimeMs(), "end": getTimeMs()})
	var validators []*validator
	for _, member := range c.admin.GetLog().Validators {
		v := newValidator(directory, member)
		if validators = append(validators, v); *mode == "local" {
			v.startProcess()
		}
	}
	c.validators.Store(&validators)
	return c
}

func newValidator(clusterDirectory string, member *pb.Validator) *validator {
	v := &validator{directory: clusterDirectory + "/nodes/" + member.GetName(), apiAddress: member.GetApiAddress(), zone: member.GetZone()}
	_, v.peerPort, _ = strings.Cut(member.GetPeerAddress(), ":")
	requireValue(fmt.Sscanf(member.GetName(), "validator-%d", &v.index))
	if _, err := os.Stat(v.directory + "/node.log"); err != nil {
		requireSuccess(os.MkdirAll(v.directory+"/store/objects", 0o755))
	}
	return v
}

func (c *cluster) listValidators() []*validator { return *c.validators.Load() }

func (c *cluster) getFaultTolerance() int { return (len(c.listValidators()) - 1) / 3 }

// findService returns the unverified API of v, or nil if owner has no such endpoint.
func (v *validator) findService(owner *client.Client) declogv1connect.DecisionServiceClient {
	for {
		endpoints, services := owner.GetEndpoints(), owner.ListServices()
		if !slices.Equal(endpoints, owner.GetEndpoints()) {
			continue
		} else if position := slices.Index(endpoints, v.apiAddress); position >= 0 {
			return services[position]
		}
		return nil
	}
}

func (c *cluster) openClient(name string) *client.Client {
	config := requireValue(client.ReadConfig(c.clientDirectory + "/client.toml"))
	config.Client, config.KeyFile = name, c.clientDirectory+"/clients/"+name+".key"
	if c.validators.Load() != nil {
		if rand.IntN(2) == 0 { // A rarely used directory has an old pin and old epochs.
			directory := fmt.Sprint(c.clientDirectory, "/gate-", rand.IntN(1+rand.IntN(200)))
			requireSuccess(os.MkdirAll(directory, 0o755))
			os.Link(config.Genesis, directory+"/genesis.json")
			config.Genesis = directory + "/genesis.json"
		}
		config.Endpoints = nil
		for _, v := range c.listValidators() {
			config.Endpoints = append(config.Endpoints, v.apiAddress)
		}
	}
	return requireValue(client.Open(config))
}

func (v *validator) startProcess() {
	logFile := requireValue(os.OpenFile(v.directory+"/node.log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644))
	defer logFile.Close()
	command := exec.Command(getBinaryPath(), "node", "--config", v.directory+"/node.toml", "--cores", "2")
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Credential: &syscall.Credential{Gid: uint32(v.getGroupID())}}
	started, exited := make(chan struct{}), make(chan struct{})
	v.isExitExpected.Store(false)
	go func() {
		runtime.LockOSThread() // Pdeathsig is tied to the parent thread.
		requireSuccess(command.Start())
		close(started)
		if err := command.Wait(); !v.isExitExpected.Load() {
			writeRecord(record{"op": "exit", "validator": v.index, "text": fmt.Sprint(err), "start": getTimeMs(), "end": getTimeMs()})
		}
		close(exited)
	}()
	<-started
	v.process, v.exited = command.Process, exited
	writeRecord(record{"op": "process_start", "validator": v.index, "start": getTimeMs(), "end": getTimeMs()})
}

func (v *validator) stopProcess(signal syscall.Signal) {
	v.isExitExpected.Store(true)
	v.process.Signal(signal)
	select {
	case <-v.exited:
	case <-time.After(20 * time.Second):
		writeRecord(record{"op": "exit", "validator": v.index, "text": "no exit within 20 s of " + signal.String(), "start": getTimeMs(), "end": getTimeMs()})
		v.process.Signal(syscall.SIGQUIT)
		<-v.exited
	}
}

func (c *cluster) stopValidators() {
	if *mode == "clients" {
		return
	}
	for _, v := range c.listValidators() {
		v.stopProcess(syscall.SIGKILL)
	}
}

func isComplete(status *pb.GetStatusResponse) bool {
	return status.GetReady() && status.GetHistoryComplete() && status.GetMissingShards() == 0 && status.GetArchive().GetMissingSegments() == 0 && status.GetArchive().GetUnverifiedSegments() == 0
}

func (c *cluster) fetchStatus(v *validator) (status *pb.GetStatusResponse) {
	fields, startMs := record{"validator": v.index}, time.Now().UnixMilli()
	recordCall("status", time.Second, fields, func(ctx context.Context) (err error) {
		service := v.findService(c.admin)
		if service == nil {
			return fmt.Errorf("client has no endpoint %s", v.apiAddress)
		}
		if status, err = service.GetStatus(ctx, &pb.GetStatusRequest{}); err == nil {
			status.Usage, status.Drift = nil, nil
			if *mode == "clients" { // Limits the size of the record.
				fields["status"] = encodeMessage(&pb.GetStatusResponse{Ready: status.Ready, HistoryComplete: status.HistoryComplete, Leader: status.Leader, MissingShards: status.MissingShards, Archive: status.Archive})
			}
			if *mode != "clients" || !isComplete(status) {
				fields["status"] = encodeMessage(status)
			}
		}
		return err
	})
	v.status.Store(status)
	if lostAtMs := v.lostDiskAtMs.Load(); isComplete(status) && lostAtMs < startMs {
		v.lostDiskAtMs.CompareAndSwap(lostAtMs, 0)
	}
	return status
}

func (c *cluster) pollStatuses(ctx context.Context) {
	var group sync.WaitGroup
	for _, v := range c.listValidators() {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(*statusInterval) {
				c.fetchStatus(v)
			}
		})
	}
	group.Wait()
}

// waitUntilComplete reports whether every honest validator had a complete history and no pending proposal within timeout.
func (c *cluster) waitUntilComplete(timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		if !slices.ContainsFunc(c.listValidators(), func(v *validator) bool {
			status := c.fetchStatus(v)
			return !slices.Contains(c.liars, v.index) && (!isComplete(status) || status.GetPendingProposals() > 0)
		}) {
			return true
		}
	}
	return false
}

func (c *cluster) setFaults(v *validator, faults *pb.Faults) {
	for range 40 {
		service := v.findService(c.admin)
		if service == nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		_, err := service.SetFaults(ctx, &pb.SetFaultsRequest{Faults: faults})
		if cancel(); err == nil {
			return
		}
		time.Sleep(250 * time.Millisecond)
	}
}

// injectFaults runs bursts of overlapping faults. Some are followed by a fault-free interval, in which liveness is checked.
func (c *cluster) injectFaults(ctx context.Context) {
	var backgroundGroup sync.WaitGroup
	backgroundGroup.Go(func() {
		for random := rand.New(rand.NewPCG(*seed, 8)); *hasLongFaults && ctx.Err() == nil; sleepBetween(random, 0, 4000) {
			c.injectFault(pickElement(random, []string{"long-pause", "long-kill", "long-isolation"}), random)
		}
	})
	for _, index := range c.liars {
		v := c.listValidators()[index]
		backgroundGroup.Go(func() {
			for random := rand.New(rand.NewPCG(*seed, uint64(100+index))); ctx.Err() == nil; sleepBetween(random, 2000, 5000) {
				behaviors := []string{pickElement(random, byzantineBehaviors), pickElement(random, byzantineBehaviors), pickElement(random, byzantineBehaviors)}
				writeRecord(record{"op": "behaviors", "validator": index, "behaviors": behaviors, "start": getTimeMs(), "end": getTimeMs()})
				c.setFaults(v, &pb.Faults{Behaviors: behaviors})
			}
		})
	}
	for random := rand.New(rand.NewPCG(*seed, 2)); ctx.Err() == nil; {
		sleepBetween(random, 300, 4000)
		if *faultNames == "" {
			continue
		}
		var group sync.WaitGroup
		for range 1 + random.IntN(3) {
			name, faultRandom := pickElement(random, strings.Split(*faultNames, ",")), rand.New(rand.NewPCG(random.Uint64(), 3))
			group.Go(func() { c.injectFault(name, faultRandom) })
			sleepBetween(random, 5, 1500)
		}
		if group.Wait(); random.IntN(6) == 0 && ctx.Err() == nil {
			time.Sleep(9 * time.Second)
		}
	}
	backgroundGroup.Wait()
}

func (c *cluster) reserveValidators(random *rand.Rand, maxCount int, prefersLeader bool) (reserved []*validator) {
	order := c.shuffleValidators(random)
	leaderName := order[0].status.Load().GetLeader()
	if position := slices.IndexFunc(order, func(v *validator) bool { return filepath.Base(v.directory) == leaderName }); position >= 0 && prefersLeader {
		order[0], order[position] = order[position], order[0]
	}
	for _, v := range order {
		if len(reserved) < maxCount && !v.hasDeparted.Load() && v.isReserved.CompareAndSwap(false, true) {
			reserved = append(reserved, v)
		}
	}
	return reserved
}

func (c *cluster) shuffleValidators(random *rand.Rand) []*validator {
	order := slices.Clone(c.listValidators())
	random.Shuffle(len(order), func(first, second int) { order[first], order[second] = order[second], order[first] })
	return order
}

// pickZone returns the leader's zone in at least half of the calls.
func (c *cluster) pickZone(random *rand.Rand) string {
	picked, prefersLeader := pickElement(random, c.listValidators()), random.IntN(2) == 0
	for _, v := range c.listValidators() {
		if prefersLeader && filepath.Base(v.directory) == picked.status.Load().GetLeader() {
			return v.zone
		}
	}
	return picked.zone
}

var diskLossMutex sync.Mutex

// reserveDiskLoss reports whether liars plus unrepaired disks stay within t if v loses its disk.
func (c *cluster) reserveDiskLoss(v *validator) bool {
	diskLossMutex.Lock()
	defer diskLossMutex.Unlock()
	faultyCount := 0
	for _, other := range c.listValidators() {
		if other == v || other.lostDiskAtMs.Load() != 0 || slices.Contains(c.liars, other.index) {
			faultyCount++
		}
	}
	isAllowed := faultyCount <= c.getFaultTolerance() && !c.isChangingMembers.Load()
	if isAllowed {
		v.lostDiskAtMs.Store(1 << 62)
	}
	return isAllowed
}

func (c *cluster) injectFault(name string, random *rand.Rand) {
	fields := record{"op": "fault", "name": name, "start": getTimeMs()}
	defer func() { fields["end"] = getTimeMs(); writeRecord(fields) }()
	if name == "partition" || name == "one-way" || name == "long-partition" || name == "zone-partition" {
		fields["validators"] = c.partitionNetwork(random, name == "one-way", name == "long-partition", name == "zone-partition")
		return
	}
	if name == "restore-many" {
		fields["validators"] = c.restoreManyValidators(random)
		return
	}
	if name == "zone-kill" || name == "zone-pause" || name == "zone-empty-disk" {
		var group sync.WaitGroup
		zone := c.pickZone(random)
		fields["zone"] = zone
		zoneSeed := random.Uint64() // The fault has the same duration at each validator.
		for _, v := range c.listValidators() {
			if v.zone == zone && v.isReserved.CompareAndSwap(false, true) {
				group.Go(func() {
					defer v.isReserved.Store(false)
					c.injectValidatorFault(strings.TrimPrefix(name, "zone-"), v, rand.New(rand.NewPCG(zoneSeed, 4)))
				})
			}
		}
		group.Wait()
		return
	}
	count := 1 + random.IntN(c.getFaultTolerance())
	switch name {
	case "kill-all", "slow-judge", "all-stores-down":
		count = len(c.listValidators())
	case "mute-leader":
		count = 1
	case "kill-many":
		count = 1 + random.IntN(len(c.listValidators()))
	}
	var group sync.WaitGroup
	indexes := []int{}
	for _, v := range c.reserveValidators(random, count, strings.HasSuffix(name, "-leader") || random.IntN(4) == 0) {
		indexes = append(indexes, v.index)
		validatorRandom := rand.New(rand.NewPCG(random.Uint64(), 4))
		group.Go(func() {
			defer v.isReserved.Store(false)
			if name == "mute-leader" {
				c.muteValidator(v)
			} else {
				c.injectValidatorFault(name, v, validatorRandom)
			}
		})
	}
	fields["validators"] = indexes
	group.Wait()
}

func (c *cluster) injectValidatorFault(name string, v *validator, random *rand.Rand) {
	switch name {
	case "kill", "kill-leader", "kill-all", "kill-many":
		v.stopProcess(syscall.SIGKILL)
		if _, err := os.Stat(v.directory + "/data-copy"); err != nil || random.IntN(3) == 0 {
			os.RemoveAll(v.directory + "/data-copy")
			exec.Command("cp", "-a", v.directory+"/data", v.directory+"/data-copy").Run()
		}
		sleepBetween(random, 0, map[bool]int{true: 14000, false: 2500}[name == "kill"])
		v.startProcess()
	case "long-pause":
		v.process.Signal(syscall.SIGSTOP)
		sleepBetween(random, 20000, 45000)
		v.process.Signal(syscall.SIGCONT)
	case "long-kill":
		v.stopProcess(syscall.SIGKILL)
		sleepBetween(random, 20000, 45000)
		v.startProcess()
	case "long-isolation":
		table := fmt.Sprint("inet isolation", v.getGroupID())
		rules := fmt.Sprintf("add table %[1]s; add chain %[1]s output { type filter hook output priority 0; }; add rule %[1]s output tcp dport %s drop;", table, v.peerPort)
		for _, peer := range c.listValidators() {
			rules += fmt.Sprintf("add rule %s output meta skgid %d tcp dport { %s, %s } drop;", table, v.getGroupID(), peer.peerPort, strings.Split(peer.apiAddress, ":")[1])
		}
		runCommand("nft", rules)
		sleepBetween(random, 20000, 45000)
		runCommand("nft", "delete table "+table)
	case "write-failure": // Every write to a file fails with EFBIG.
		exec.Command("prlimit", "--pid", fmt.Sprint(v.process.Pid), "--fsize=0:").Run()
		sleepBetween(random, 100, 5000)
		exec.Command("prlimit", "--pid", fmt.Sprint(v.process.Pid), "--fsize=unlimited:").Run()
	case "crash-loop":
		for range 4 {
			v.stopProcess(syscall.SIGKILL)
			v.startProcess()
			sleepBetween(random, 50, 1200)
		}
	case "terminate":
		v.stopProcess(syscall.SIGTERM)
		sleepBetween(random, 0, 2000)
		v.startProcess()
	case "pause", "pause-leader":
		v.process.Signal(syscall.SIGSTOP)
		sleepBetween(random, 300, map[bool]int{true: 14000, false: 3000}[name == "pause"])
		v.process.Signal(syscall.SIGCONT)
	case "empty-disk", "empty-disk-and-store", "old-disk", "corrupt-disk", "lost-safety-file", "corrupt-safety-file":
		if !c.reserveDiskLoss(v) {
			return
		}
		v.stopProcess(syscall.SIGKILL)
		fields := record{"op": "disk_loss", "name": name, "validator": v.index, "start": getTimeMs(), "end": getTimeMs()}
		if name == "corrupt-disk" {
			fields["path"] = corruptFile(random, v.directory+"/data")
		} else if name == "lost-safety-file" {
			requireSuccess(os.RemoveAll(v.directory + "/watermarks"))
		} else if name == "corrupt-safety-file" {
			fields["path"] = corruptFile(random, v.directory+"/watermarks")
		} else {
			requireSuccess(os.RemoveAll(v.directory + "/data"))
		}
		if name == "old-disk" {
			fields["has_copy"] = os.Rename(v.directory+"/data-copy", v.directory+"/data") == nil
		} else if name == "empty-disk-and-store" {
			requireSuccess(os.RemoveAll(v.directory + "/store/objects"))
			requireSuccess(os.RemoveAll(v.directory + "/watermarks"))
		}
		writeRecord(fields)
		sleepBetween(random, 0, 2000)
		v.startProcess()
		for random.IntN(3) == 0 { // A crash during the recovery.
			sleepBetween(random, 100, 1500)
			v.stopProcess(syscall.SIGKILL)
			v.startProcess()
		}
		// Corruption is known only once a scrub has found it.
		v.lostDiskAtMs.Store(time.Now().UnixMilli() + map[bool]int64{true: 15000, false: 1}[name == "corrupt-disk"])
	case "corrupt-object":
		if c.reserveDiskLoss(v) {
			writeRecord(record{"op": "disk_loss", "name": name, "validator": v.index, "path": corruptFile(random, v.directory+"/store/objects"), "start": getTimeMs(), "end": getTimeMs()})
			v.lostDiskAtMs.Store(time.Now().UnixMilli() + 12000)
		}
	case "store-down", "all-stores-down":
		requireSuccess(os.Rename(v.directory+"/store", v.directory+"/store-offline"))
		for os.WriteFile(v.directory+"/store", nil, 0o644) != nil { // The validator created the directory again.
			exec.Command("cp", "-a", v.directory+"/store/.", v.directory+"/store-offline").Run()
			os.RemoveAll(v.directory + "/store")
		}
		sleepBetween(random, 1000, 10000)
		if name == "all-stores-down" {
			if random.IntN(4) == 0 {
				v.stopProcess(syscall.SIGKILL)
				v.startProcess()
			}
			time.Sleep(25 * time.Second)
		}
		requireSuccess(os.Remove(v.directory + "/store"))
		if os.Rename(v.directory+"/store-offline", v.directory+"/store") != nil {
			runCommand("cp", "-an", v.directory+"/store-offline/.", v.directory+"/store")
			os.RemoveAll(v.directory + "/store-offline")
		}
	case "judge-down", "slow-evidence", "slow-judge":
		c.setFaults(v, map[string]*pb.Faults{
			"judge-down": {JudgeDown: true}, "slow-evidence": {EvidenceDelayMs: 200 + random.Int64N(4000)}, "slow-judge": {MinJudgeLatencyMs: 100, MaxJudgeLatencyMs: 2500},
		}[name])
		if name == "slow-judge" { // Other faults may overlap with it.
			v.isReserved.Store(false)
			defer func() {
				for !v.isReserved.CompareAndSwap(false, true) {
					time.Sleep(20 * time.Millisecond)
				}
				c.setFaults(v, &pb.Faults{})
			}()
			sleepBetween(random, 3000, 6000)
			return
		}
		sleepBetween(random, 1000, 7000)
		c.setFaults(v, &pb.Faults{})
	default:
		panic("unknown fault " + name)
	}
}

// restoreManyValidators kills all validators, and gives all but t+1 an old or empty disk. A third of those also lose their safety files.
func (c *cluster) restoreManyValidators(random *rand.Rand) (indexes []int) {
	diskLossMutex.Lock()
	defer diskLossMutex.Unlock()
	reserved := c.reserveValidators(random, len(c.listValidators()), true)
	for _, v := range reserved {
		defer v.isReserved.Store(false)
	}
	if len(reserved) < len(c.listValidators()) || c.isChangingMembers.Load() || slices.ContainsFunc(reserved, func(v *validator) bool { return v.lostDiskAtMs.Load() != 0 }) {
		return nil
	}
	c.stopValidators()
	for _, v := range reserved[:len(reserved)-c.getFaultTolerance()-1] {
		name := pickElement(random, []string{"old-disk", "old-disk", "empty-disk"})
		requireSuccess(os.RemoveAll(v.directory + "/data"))
		if name == "old-disk" {
			os.Rename(v.directory+"/data-copy", v.directory+"/data")
		}
		if random.IntN(3) == 0 {
			name += "-and-watermarks"
			requireSuccess(os.RemoveAll(v.directory + "/watermarks"))
		}
		indexes = append(indexes, v.index)
		v.lostDiskAtMs.Store(time.Now().UnixMilli())
		writeRecord(record{"op": "disk_loss", "name": name, "validator": v.index, "start": getTimeMs(), "end": getTimeMs()})
	}
	for _, v := range reserved { // The validators with intact disks start last.
		v.startProcess()
		sleepBetween(random, 0, 1000)
	}
	return indexes
}

// corruptFile overwrites 16 bytes of one file with more than 16 bytes, and returns its path and the offset.
func corruptFile(random *rand.Rand, directory string) string {
	var paths []string
	filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 16 {
			paths = append(paths, path)
		}
		return nil
	})
	if len(paths) == 0 {
		return ""
	}
	path := pickElement(random, paths)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return ""
	}
	defer file.Close()
	offset := random.Int64N(requireValue(file.Stat()).Size() - 16)
	file.WriteAt([]byte("0123456789abcdef"), offset)
	return fmt.Sprintf("%s@%d", strings.TrimPrefix(path, directory), offset)
}

// partitionNetwork separates a random subset from the other validators for a while, and returns that subset. Clients reach all.
func (c *cluster) partitionNetwork(random *rand.Rand, isOneWay, isLong, isZone bool) (indexes []int) {
	if !c.partitionMutex.TryLock() {
		return nil
	}
	defer c.partitionMutex.Unlock()
	order := c.shuffleValidators(random)
	inside := order[:1+random.IntN(len(order)/2)]
	if isLong { // With 6 validators, this side can decode evidence, and the other has a quorum.
		inside = order[:c.getFaultTolerance()+1]
	}
	if isZone {
		zone := c.pickZone(random)
		inside = slices.DeleteFunc(slices.Clone(order), func(v *validator) bool { return v.zone != zone })
		order = slices.Concat(inside, slices.DeleteFunc(order, func(v *validator) bool { return v.zone == zone }))
	}
	for _, v := range inside {
		indexes = append(indexes, v.index)
	}
	if isOneWay {
		var ignored []uint32
		for position, v := range c.listValidators() {
			if !slices.Contains(inside, v) {
				ignored = append(ignored, uint32(position))
			}
		}
		var group sync.WaitGroup
		duration := time.Duration(1000+random.IntN(7000)) * time.Millisecond
		for _, v := range inside {
			if v.isReserved.CompareAndSwap(false, true) {
				group.Go(func() {
					c.setFaults(v, &pb.Faults{IgnoredPeers: ignored})
					time.Sleep(duration)
					c.setFaults(v, &pb.Faults{})
					v.isReserved.Store(false)
				})
			}
		}
		group.Wait()
		return indexes
	}
	rules := "add table inet partition; add chain inet partition output { type filter hook output priority 0; };"
	for _, sides := range [][2][]*validator{{inside, order[len(inside):]}, {order[len(inside):], inside}} {
		var groupIDs, ports []string
		for _, sender := range sides[0] {
			groupIDs = append(groupIDs, fmt.Sprint(sender.getGroupID()))
		}
		for _, receiver := range sides[1] {
			ports = append(ports, receiver.peerPort)
		}
		rules += fmt.Sprintf("add rule inet partition output meta skgid { %s } tcp dport { %s } drop;", strings.Join(groupIDs, ", "), strings.Join(ports, ", "))
	}
	table := fmt.Sprint("inet partition", *basePort)
	runCommand("nft", strings.ReplaceAll(rules, "inet partition", table))
	if sleepBetween(random, 500, 12000); isLong {
		time.Sleep(15 * time.Second)
	}
	runCommand("nft", "delete table "+table)
	return indexes
}

// recoverArchive runs "declog recover" on the object stores of t+1 honest validators.
func (c *cluster) recoverArchive() {
	outputPath := filepath.Join(*outputDirectory, "scratch", "recovered")
	arguments, indexes := []string{"recover", "--genesis", c.clientDirectory + "/genesis.json", "--output", outputPath}, []int{}
	for _, v := range c.shuffleValidators(rand.New(rand.NewPCG(*seed, 5))) {
		// The segments of an earlier, larger committee need more shards.
		if (len(indexes) <= c.getFaultTolerance() || *changesMembers) && !slices.Contains(c.liars, v.index) {
			arguments, indexes = append(arguments, v.directory+"/store/objects"), append(indexes, v.index)
		}
	}
	fields := record{"validators": indexes}
	recordCall("recover", 2*time.Minute, fields, func(ctx context.Context) error {
		output, err := exec.CommandContext(ctx, getBinaryPath(), arguments...).CombinedOutput()
		fields["output"], fields["file_count"] = string(output), len(requireValue(filepath.Glob(outputPath+"/*/*.json")))
		fullIndexes := []json.Number{}
		for _, path := range requireValue(filepath.Glob(outputPath + "/*/*.json")) {
			if strings.Contains(string(requireValue(os.ReadFile(path))), `"contents"`) {
				fullIndexes = append(fullIndexes, json.Number(strings.TrimSuffix(filepath.Base(path), ".json")))
			}
		}
		fields["full_indexes"] = fullIndexes
		return err
	})
	os.RemoveAll(outputPath)
}

// muteValidator has all others ignore muted for 1.5 s. A leader then has its last certificate alone, and must roll back.
func (c *cluster) muteValidator(muted *validator) {
	var group sync.WaitGroup
	for _, v := range c.listValidators() {
		if v != muted {
			group.Go(func() {
				c.setFaults(v, &pb.Faults{IgnoredPeers: []uint32{uint32(slices.Index(c.listValidators(), muted))}})
				time.Sleep(1500 * time.Millisecond)
				c.setFaults(v, &pb.Faults{})
			})
		}
	}
	group.Wait()
}
