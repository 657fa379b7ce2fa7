package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// traceLine is one line of a trace file; docs/reference/benchmarks.md describes it.
type traceLine struct {
	AtMs           float64 `json:"at_ms"`
	Client         string  `json:"client"`
	IdempotencyKey string  `json:"idempotency_key"`
	// Proposal is the path of a proposal file, or an inlineProposal.
	Proposal json.RawMessage `json:"proposal"`
	Expected string          `json:"expected"`
}

type inlineProposal struct {
	Change struct {
		Action   string          `json:"action"`
		Resource string          `json:"resource"`
		Content  json.RawMessage `json:"content"`
	} `json:"change"`
	Evidence []inlineItem `json:"evidence"`
}

type inlineItem struct {
	Name string `json:"name"`
	Kind string `json:"kind"`
	// Content is a string, which is the item's text, or any other JSON value, which is the item itself.
	Content  json.RawMessage `json:"content"`
	Attestor string          `json:"attestor"`
	Resource string          `json:"resource"`
	AgeMs    int64           `json:"age_ms"`
}

type traceReader struct {
	directory string
	log       *genesis.Log
	keys      *devnet.LoadKeys
	// clients maps the trace's client names to registered clients.
	clients map[string]devnet.NamedKey
	nowMs   int64
}

// ReadTrace loads and validates a whole JSON Lines trace, and returns its arrivals in time order.
func ReadTrace(path string, log *genesis.Log, keys *devnet.LoadKeys) ([]Arrival, error) {
	file, err := textfile.OpenFile(path, textfile.MaxRecordsBytes)
	if err != nil {
		return nil, fmt.Errorf("read trace: %w", err)
	}
	defer file.Close()
	reader := traceReader{
		directory: filepath.Dir(path), log: log, keys: keys, clients: map[string]devnet.NamedKey{}, nowMs: time.Now().UnixMilli(),
	}
	scanner := bufio.NewScanner(textfile.NewReader(file))
	scanner.Buffer(nil, 2*int(log.Parameters.GetMaxBundleBytes()))
	var arrivals []Arrival
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		arrival, err := reader.parseLine(scanner.Bytes())
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, lineNumber, err)
		}
		arrivals = append(arrivals, arrival)
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("%s:%d: %w", path, lineNumber, err)
	} else if len(arrivals) == 0 {
		return nil, fmt.Errorf("trace %s has no lines", path)
	}
	slices.SortStableFunc(arrivals, func(left, right Arrival) int { return cmp.Compare(left.Offset, right.Offset) })
	return arrivals, nil
}

func decodeStrictly(encoded []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	} else if decoder.More() {
		return errors.New("unexpected text after the JSON object")
	}
	return nil
}

func (r *traceReader) parseLine(encoded []byte) (Arrival, error) {
	var line traceLine
	if err := decodeStrictly(encoded, &line); err != nil {
		return Arrival{}, err
	}
	expected := pb.Outcome(pb.Outcome_value["OUTCOME_"+strings.ToUpper(line.Expected)])
	if expected == pb.Outcome_OUTCOME_UNSPECIFIED {
		return Arrival{}, fmt.Errorf("field \"expected\" is %q, expected committed, refused or escalated", line.Expected)
	}
	if maxAtMs := float64(math.MaxInt64 / time.Millisecond); line.AtMs < 0 || line.AtMs >= maxAtMs {
		return Arrival{}, fmt.Errorf("field \"at_ms\" is %v, expected at least 0 and less than %v", line.AtMs, maxAtMs)
	}
	request, err := r.buildRequest(line.Proposal)
	if err == nil {
		err = request.CheckSecrets()
	}
	if err != nil {
		return Arrival{}, fmt.Errorf("field \"proposal\": %w", err)
	}
	request.IdempotencyKey = cmp.Or(line.IdempotencyKey, request.IdempotencyKey)
	key, err := r.findClient(line.Client)
	return Arrival{
		Offset: time.Duration(line.AtMs * float64(time.Millisecond)),
		Client: key,
		Build:  func() (Proposal, error) { return Proposal{Request: request, Expected: expected}, nil },
	}, err
}

// findClient gives each name its own registered client, because idempotency keys are per client.
func (r *traceReader) findClient(name string) (devnet.NamedKey, error) {
	if _, isKnown := r.clients[name]; !isKnown {
		if len(r.clients) == len(r.keys.Clients) {
			return devnet.NamedKey{}, fmt.Errorf("client %q exceeds the cluster's %d load clients; raise --clients", name, len(r.clients))
		}
		r.clients[name] = r.keys.Clients[len(r.clients)]
	}
	return r.clients[name], nil
}

func (r *traceReader) buildRequest(encoded json.RawMessage) (client.Request, error) {
	var path string
	if json.Unmarshal(encoded, &path) == nil {
		if !filepath.IsAbs(path) {
			path = filepath.Join(r.directory, path)
		}
		return client.ReadProposalFile(path)
	}
	var proposal inlineProposal
	if err := decodeStrictly(encoded, &proposal); err != nil {
		return client.Request{}, fmt.Errorf("expected a file path or an object: %w", err)
	}
	content, err := justification.CanonicalizeContent(proposal.Change.Content)
	if err != nil {
		return client.Request{}, err
	}
	change := &pb.Change{Action: proposal.Change.Action, Resource: proposal.Change.Resource, Content: content}
	items := make([]bundle.Item, len(proposal.Evidence))
	for index, inline := range proposal.Evidence {
		if items[index], err = r.buildItem(inline, change); err != nil {
			return client.Request{}, fmt.Errorf("evidence[%d]: %w", index, err)
		}
	}
	evidence, err := bundle.New(items)
	return client.Request{Change: change, Bundle: evidence}, err
}

func (r *traceReader) buildItem(inline inlineItem, change *pb.Change) (bundle.Item, error) {
	item := bundle.Item{Name: cmp.Or(inline.Name, inline.Kind), Kind: inline.Kind, Content: inline.Content}
	if text := ""; json.Unmarshal(inline.Content, &text) == nil {
		item.Content = []byte(text)
	}
	if inline.Attestor == "" {
		return item, nil
	}
	key, isKnown := r.keys.Attestors[inline.Attestor]
	if !isKnown {
		return item, fmt.Errorf("no key for attestor %q", inline.Attestor)
	}
	resource := cmp.Or(inline.Resource, change.GetResource())
	unsigned := &pb.Attestation{Attestor: inline.Attestor, Resource: resource, IssuedAtMs: r.nowMs - inline.AgeMs}
	justification.AddRequiredDependencies(unsigned, r.log.Configuration.GetPolicies(), item.Kind, item.Content)
	item.Attestation = bundle.SignAttestation(r.log.ID, key, item.Kind, item.Content, unsigned)
	return item, nil
}
