package ui

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/server/health"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// searchPageTimeout ends a search page early, so that a rare match is shown before the whole log is searched.
const searchPageTimeout = 5 * time.Second

// page holds rows, in log order, of the entries from FirstIndex to before EndIndex.
type page struct {
	FirstIndex uint64          `json:"first_index"`
	EndIndex   uint64          `json:"end_index"`
	Rows       []audit.Summary `json:"rows"`
	// Gap tells why entries may be missing.
	Gap string `json:"gap,omitempty"`
	// HarmfulIndexes includes the rows that operators have labelled harmful.
	HarmfulIndexes []uint64 `json:"harmful_indexes,omitempty"`
	// Marks has the other marks of the rows by their indexes.
	Marks map[uint64][]string `json:"marks"`
	// SearchGap is the part of Gap that concerns the matches of a search, and not their marks.
	SearchGap string `json:"search_gap,omitempty"`
	// ApprovalIndex, in a search for commits, is the first approval that matches the other filters.
	ApprovalIndex *uint64 `json:"approval_index,omitempty"`
}

func newPage(firstIndex, endIndex uint64, decisions []*verify.Decision) page {
	created := page{FirstIndex: firstIndex, EndIndex: endIndex, Rows: []audit.Summary{}, Marks: map[uint64][]string{}}
	for _, decision := range decisions {
		created.Rows = append(created.Rows, audit.SummarizeDecision(decision))
	}
	return created
}

// parseIndexParameter returns nil if the request lacks the query parameter.
func parseIndexParameter(request *http.Request, name string) (*uint64, error) {
	if !request.URL.Query().Has(name) {
		return nil, nil
	}
	index, err := strconv.ParseUint(request.FormValue(name), 10, 64)
	if err != nil {
		return nil, fmt.Errorf("%w: %s is %.80q, expected an entry index", errInvalidRequest, name, request.FormValue(name))
	}
	return &index, nil
}

type logPage struct {
	page
	LogName    string `json:"log_name"`
	LogID      string `json:"log_id"`
	Simulation bool   `json:"simulation"`
}

// getLog returns the latest page, or the one that ends before the index in the parameter "before".
func (s *Server) getLog(ctx context.Context, request *http.Request) (any, error) {
	firstRecentIndex, recentEndIndex, recent := s.follower.listRecent()
	endIndex, err := parseIndexParameter(request, "before")
	log, selected := s.cluster.GetLog(), newPage(firstRecentIndex, recentEndIndex, nil)
	if endIndex == nil || *endIndex == 0 {
		marks, marksErr := s.fetchUsabilityMarks(ctx, recent)
		selected = s.newMarkedPage(firstRecentIndex, recentEndIndex, recent, marks)
		if selected.Gap = describeGap(s.health.Load(), selected.FirstIndex, selected.EndIndex); marksErr != nil {
			selected.Gap = joinGaps(selected.Gap, fmt.Sprintf("Withdrawals and expiries of these entries may be missing: %v", marksErr))
		}
	}
	if endIndex != nil {
		*endIndex = min(*endIndex, max(selected.EndIndex, s.health.Load().Reference.GetLogSize()))
	}
	if endIndex != nil && *endIndex > 0 {
		var decisions []*verify.Decision
		firstIndex := min(max(getPageStart(*endIndex), s.getFirstRetainedIndex()), *endIndex-1)
		err = audit.LogRange{FirstIndex: firstIndex, Count: *endIndex - firstIndex, Timeout: s.options.Timeout}.ReadEntries(ctx, s.cluster, func(decision *verify.Decision) error {
			decisions = append(decisions, decision)
			return nil
		})
		selected = s.fetchMarkedPage(ctx, firstIndex, firstIndex+uint64(len(decisions)), decisions)
	}
	return logPage{selected, log.Genesis.GetName(), log.ID.String(), log.Genesis.GetSimulation()}, err
}

type escalationsPage struct {
	*audit.Queue
	// Rows holds one page of the members of the groups, in log order.
	Rows           []audit.Summary     `json:"rows"`
	HarmfulIndexes []uint64            `json:"harmful_indexes,omitempty"`
	Marks          map[uint64][]string `json:"marks,omitempty"`
	OlderCount     int                 `json:"older_count"`
	// Commands resolve the selected group.
	Commands []string `json:"commands,omitempty"`
}

// getEscalations takes the parameters "group" and "before".
func (s *Server) getEscalations(ctx context.Context, request *http.Request) (any, error) {
	groupIndex, groupErr := parseIndexParameter(request, "group")
	endIndex, err := parseIndexParameter(request, "before")
	if err = cmp.Or(groupErr, err); err != nil {
		return nil, err
	}
	if gap := describeUnavailability(s.health.Load()); gap != "" {
		return escalationsPage{Queue: &audit.Queue{Gap: gap}, Rows: []audit.Summary{}}, nil
	}
	queue, err := audit.FetchQueue(ctx, s.cluster, audit.EscalationFilter{GroupIndex: groupIndex})
	if err != nil {
		return nil, err
	}
	isLater := func(index uint64) bool { return endIndex != nil && index >= *endIndex }
	indexes, olderCount := audit.KeepLatest(slices.DeleteFunc(queue.ListIndexes(), isLater), rowsPerPage)
	decisions, err := s.cluster.WaitByIndexes(ctx, indexes)
	if err != nil {
		return nil, err
	}
	members := s.fetchMarkedPage(ctx, 0, 0, decisions)
	queue.Gap = joinGaps(queue.Gap, members.Gap)
	result := escalationsPage{Queue: queue, Rows: members.Rows, HarmfulIndexes: members.HarmfulIndexes, Marks: members.Marks, OlderCount: olderCount}
	if groupIndex != nil && len(queue.Groups) > 0 {
		isRestricted := slices.ContainsFunc(indexes, func(index uint64) bool { return slices.Contains(members.Marks[index], markRestricted) })
		result.Commands = s.listResolveCommands(fmt.Sprint("--group ", *groupIndex), isRestricted)
	}
	return result, nil
}

// listResolveCommands returns the shell commands that draft a denial and, unless a restriction prevents it, an approval.
func (s *Server) listResolveCommands(selection string, isRestricted bool) (commands []string) {
	quotedPath := "'" + strings.ReplaceAll(s.options.ConfigPath, "'", `'\''`) + "'"
	answers := []string{"approve", "deny"}
	if isRestricted {
		answers = answers[1:]
	}
	for _, answer := range answers {
		commands = append(commands, fmt.Sprintf("declog escalations resolve %s --%s --config %s --output %[2]s.json", selection, answer, quotedPath))
	}
	return commands
}

var searchParameters = []string{"resource", "client", "caller", "domain", "action", "outcome", "since", "until", "waived", "from"}

// searchLog takes flags of declog search as parameters. EndIndex is the next value of "from", or 0 after the last page.
func (s *Server) searchLog(ctx context.Context, request *http.Request) (any, error) {
	for name := range request.URL.Query() { // Ignoring a filter would list entries that it excludes.
		if !slices.Contains(searchParameters, name) {
			return nil, fmt.Errorf("%w: a search has no parameter %.80q, expected one of %q", errInvalidRequest, name, searchParameters)
		}
	}
	get := request.FormValue
	query, err := audit.SearchFilter{
		Resource: get("resource"), Client: get("client"), Caller: get("caller"), Domain: get("domain"), Action: get("action"),
		Outcome: get("outcome"), Since: get("since"), Until: get("until"), IsWaived: get("waived") != "",
	}.BuildQuery()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidRequest, err)
	}
	firstIndex, err := parseIndexParameter(request, "from")
	if err != nil {
		return nil, err
	}
	firstIndex = cmp.Or(firstIndex, new(uint64))
	result, err := s.fetchSearchPage(ctx, query, *firstIndex)
	if err == nil {
		if result.EndIndex > 0 { // The search of a page that ended early has not covered the whole log either.
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, searchPageTimeout)
			defer cancel()
		}
		var approvalErr error
		if result.ApprovalIndex, approvalErr = audit.FindFirstApproval(ctx, s.cluster, query, *firstIndex); approvalErr != nil {
			result.Gap, result.SearchGap = joinGaps(result.Gap, approvalErr.Error()), joinGaps(result.SearchGap,
				approvalErr.Error())
		}
	}
	return result, err
}

// getRows returns the current rows and marks of the entries in the parameters "index", which are in log order.
// The page polls it for open search results, because repeating the search can scan the whole log.
func (s *Server) getRows(ctx context.Context, request *http.Request) (any, error) {
	texts := request.URL.Query()["index"]
	indexes := make([]uint64, len(texts))
	for position, text := range texts {
		var err error
		if indexes[position], err = strconv.ParseUint(text, 10, 64); err != nil {
			return nil, fmt.Errorf("%w: index is %.80q, expected an entry index", errInvalidRequest, text)
		}
	}
	if len(indexes) > rowsPerPage || !slices.IsSorted(indexes) {
		return nil, fmt.Errorf("%w: expected at most %d indexes in ascending order", errInvalidRequest, rowsPerPage)
	}
	if err := s.checkSearchAvailability(ctx); err != nil { // Cached marks must not pass for current ones.
		return nil, err
	}
	decisions, err := s.cluster.WaitByIndexes(ctx, indexes)
	if err != nil {
		return nil, err
	}
	return s.fetchMarkedPage(ctx, 0, 0, decisions), nil
}

func (s *Server) fetchSearchPage(ctx context.Context, query *pb.SearchQuery, firstIndex uint64) (page, error) {
	if err := s.checkSearchAvailability(ctx); err != nil {
		return page{}, err
	}
	searchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var matches []*verify.Decision
	var gap string
	for match, err := range s.cluster.Search(searchContext, query, firstIndex) {
		switch {
		case errors.Is(err, client.ErrIncompleteSearch):
			gap = err.Error()
		case len(matches) == rowsPerPage, err != nil && searchContext.Err() != nil && len(matches) > 0:
			return s.fetchMarkedPage(ctx, firstIndex, matches[len(matches)-1].Index+1, matches), nil
		case errors.Is(err, context.DeadlineExceeded):
			return page{}, cmp.Or(s.checkSearchAvailability(ctx), fmt.Errorf("search failed; on a long log, set since and until: %w", err))
		case err != nil:
			return page{}, fmt.Errorf("search failed: %w", err)
		default:
			if matches = append(matches, match); len(matches) == 1 {
				time.AfterFunc(searchPageTimeout, cancel)
			}
		}
	}
	if err := search.CheckWildcards(query); err != nil && len(matches) == 0 {
		return page{}, fmt.Errorf("%w: no entry matches, and %w", errInvalidRequest, err)
	}
	result := s.fetchMarkedPage(ctx, firstIndex, 0, matches)
	result.Gap, result.SearchGap = joinGaps(gap, result.Gap), gap
	return result, nil
}

// checkSearchAvailability asks the validators again before it fails, because the last report can precede their start.
func (s *Server) checkSearchAvailability(ctx context.Context) error {
	if describeSearchUnavailability(s.health.Load()) == "" {
		return nil
	}
	if cause := describeSearchUnavailability(health.CollectCluster(context.WithoutCancel(ctx), s.cluster, healthTimeout)); cause != "" {
		return errors.New("a search needs a quorum. " + cause)
	}
	return nil
}

func joinGaps(gaps ...string) string {
	return strings.Join(slices.DeleteFunc(gaps, func(gap string) bool { return gap == "" }), "; ")
}
