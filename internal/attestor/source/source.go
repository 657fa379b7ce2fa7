// Package source reads the facts that an attestor signs from systems of record.
//
// A change is its proposer's text. It reaches a command only on standard input, and a URL only as one escaped component.
package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/justification"
)

// Query asks for the records of one kind about a change.
type Query struct {
	Kind   string
	Change *justification.Change
	// Client is the authenticated proposer. Caller is the party for which it says that it acts, or "".
	Client, Caller string
	// Time precedes every read of a source.
	Time time.Time
}

// IsRequester reports whether name may be that of the query's client or caller.
func (q Query) IsRequester(name string) bool {
	return mayBeSameParty(name, q.Client) || mayBeSameParty(name, q.Caller)
}

// IsGrantee reports whether name may be that of the principal of a grant, or of a user or group that a Kubernetes binding names.
func (q Query) IsGrantee(name string) bool {
	var grantees []gjson.Result
	switch content := gjson.Parse(q.Change.GetContent()); q.Change.GetAction() {
	case "access.grant":
		grantees = content.Get("principal").Array()
	case "kubernetes.create", "kubernetes.update":
		grantees = content.Get(`object.subjects.#(kind!="ServiceAccount")#.name`).Array()
	}
	return slices.ContainsFunc(grantees, func(grantee gjson.Result) bool { return mayBeSameParty(name, grantee.Str) })
}

// mayBeSameParty reports whether one name, with or without its first segment, equals the last segments of the other.
// Each system has its own prefix for a party, as in user/ann, oidc:ann, arn:aws:iam::1:user/ann and ann.
func mayBeSameParty(left, right string) bool {
	left, right = justification.NormalizeName(left), justification.NormalizeName(right)
	endsWithName := func(text, name string) bool {
		_, suffix, _ := strings.Cut(name, "/")
		return slices.ContainsFunc([]string{name, suffix}, func(spelling string) bool { return spelling != "" && strings.HasSuffix("/"+text, "/"+spelling) })
	}
	return endsWithName(left, right) || endsWithName(right, left)
}

// Answer is a source's statement about a change.
type Answer struct {
	// Records are JSON objects.
	Records []jsontext.Value
	// RecordsBySource partitions Records by the name of their source. Only Set.AnswerQuery sets it, and not for a standing approval.
	RecordsBySource map[string][]jsontext.Value
	// DependsOn names resources whose change outdates the records, in addition to those that the policy requires.
	DependsOn []string
	// DependenciesExist states justification.ExistenceDependency for all dependencies of the records.
	DependenciesExist bool
	// Exclusions tells the attestor's operator why the standing approvals in scope gave no record.
	Exclusions []string
}

type source interface {
	coversQuery(query Query) bool
	// answerQuery returns an error unless it has read all facts that its records state.
	answerQuery(ctx context.Context, query Query) (Answer, error)
}

// Config lists the sources in an attestor's configuration file.
type Config struct {
	S3                []S3Config         `toml:"s3,omitempty"`
	Kubernetes        []KubernetesConfig `toml:"kubernetes,omitempty"`
	Commands          []CommandConfig    `toml:"command,omitempty"`
	HTTP              []HTTPConfig       `toml:"http,omitempty"`
	StandingApprovals []StandingApproval `toml:"standing_approval,omitempty"`
	Stores            []StoreConfig      `toml:"store,omitempty"`
	// Directory is the base of relative paths, and the working directory of commands.
	Directory string `toml:"-"`
}

// ResolvePath interprets a path of the configuration.
func (c Config) ResolvePath(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(c.Directory, path)
}

// Set holds the sources of a Config. It is safe for concurrent use.
type Set struct {
	systems, standingApprovals []namedSource
	stores                     storeTable
}

type namedSource struct {
	source
	name  string
	slots *querySlots
}

// Open validates config. It sends no request.
func Open(config Config) (*Set, error) {
	stores, err := openStores(config.Stores)
	if err != nil {
		return nil, err
	}
	set := &Set{stores: stores}
	for _, err := range []error{
		appendSources(&set.systems, "s3", config, config.S3, openS3),
		appendSources(&set.systems, "kubernetes", config, config.Kubernetes, openKubernetes),
		appendSources(&set.systems, "command", config, config.Commands, openCommand),
		appendSources(&set.systems, "http", config, config.HTTP, openHTTP),
		appendSources(&set.standingApprovals, "standing_approval", config, config.StandingApprovals, openStandingApproval),
	} {
		if err != nil {
			return nil, err
		}
	}
	if len(stores) == 0 && config.attestsBackups() {
		return nil, errors.New("a source attests backups, which need source_store and backup_store: " +
			"add a [[store]] with id and resources for each store of resources or backups")
	}
	return set, nil
}

func appendSources[T any](sources *[]namedSource, tableName string, parent Config, configs []T, open func(Config, T) (source, error)) error {
	for index, config := range configs {
		name := fmt.Sprintf("[[%s]] number %d", tableName, index+1)
		opened, err := open(parent, config)
		if err := cmp.Or(checkLists(reflect.ValueOf(config)), err); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		*sources = append(*sources, namedSource{source: opened, name: name, slots: newQuerySlots()})
	}
	return nil
}

// checkLists refuses a list of table that is present and empty. Whoever removes its last element expects it to select nothing, and an absent list selects all.
func checkLists(table reflect.Value) error {
	for _, field := range reflect.VisibleFields(table.Type()) {
		if value := table.FieldByIndex(field.Index); value.Kind() == reflect.Slice && !value.IsNil() && value.Len() == 0 {
			key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			return fmt.Errorf("%s is an empty list, expected at least one element; remove the table, or omit the key to get its default", key)
		}
	}
	return nil
}

// AnswerQuery joins the records of all sources that cover query, so that a proposer cannot omit one. It fails if any of them fails.
// A standing approval applies only if they have no record, such as a denial.
func (s *Set) AnswerQuery(ctx context.Context, query Query) (joined Answer, err error) {
	answers := make([]Answer, len(s.systems))
	group, groupContext := errgroup.WithContext(ctx)
	for index, system := range s.systems {
		if !system.coversQuery(query) {
			continue
		}
		group.Go(func() error {
			release, err := system.slots.acquireSlot(groupContext, query)
			if err == nil {
				defer release()
				answers[index], err = s.querySystem(groupContext, system, query)
			}
			if err != nil {
				return fmt.Errorf("source %s, kind %q: %w", system.name, query.Kind, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return Answer{}, err
	}
	joined.DependenciesExist = !slices.ContainsFunc(answers, func(answer Answer) bool {
		return !answer.DependenciesExist && len(answer.Records)+len(answer.DependsOn) > 0
	})
	joined.RecordsBySource = map[string][]jsontext.Value{}
	for index, answer := range answers {
		if len(answer.Records) > 0 {
			joined.RecordsBySource[s.systems[index].name] = answer.Records
		}
		joined.Records, joined.DependsOn = append(joined.Records, answer.Records...), append(joined.DependsOn, answer.DependsOn...)
	}
	for _, approval := range s.standingApprovals {
		if len(joined.Records) > 0 || !approval.coversQuery(query) {
			continue
		}
		answer, err := approval.answerQuery(ctx, query)
		if len(answer.Exclusions) == 0 {
			return answer, err
		}
		joined.Exclusions = append(joined.Exclusions, approval.name+": "+answer.Exclusions[0])
	}
	return joined, nil
}

func (s *Set) querySystem(ctx context.Context, system source, query Query) (Answer, error) {
	if query.Kind == kindBackup {
		return s.stores.queryBackups(ctx, system, query)
	}
	return system.answerQuery(ctx, query)
}

// record is the content of a record. It must not have the current time, so that equal facts give equal bytes.
type record = map[string]any

func buildAnswer(members record, dependsOn ...string) (Answer, error) {
	encoded, err := json.Marshal(members, json.Deterministic(true))
	return Answer{Records: []jsontext.Value{encoded}, DependsOn: dependsOn, DependenciesExist: true}, err
}

// Scope selects changes. Each element is a name, or a prefix followed by "*". An absent list selects all.
type Scope struct {
	Actions   []string `toml:"actions,omitempty"`
	Resources []string `toml:"resources,omitempty"`
}

func (s Scope) includesChange(change *justification.Change) bool {
	return matchPatterns(s.Actions, change.GetAction()) && matchPatterns(s.Resources, change.GetResource())
}

func matchPatterns(patterns []string, name string) bool {
	return len(patterns) == 0 || slices.ContainsFunc(patterns, func(pattern string) bool { return genesis.MatchResource(pattern, name) })
}

var patternSyntax = regexp.MustCompile(`^([^*]+\*?|\*)$`)

func checkPatterns(lists ...[]string) error {
	for _, pattern := range slices.Concat(lists...) {
		if !patternSyntax.MatchString(pattern) {
			return fmt.Errorf("pattern is %q, expected a name or a prefix followed by \"*\"", pattern)
		}
	}
	return nil
}

// traversalPattern matches a name that another program may resolve to one with another prefix: by a dot segment, also an encoded one, or a control character.
var traversalPattern = regexp.MustCompile(`(?i)[[:cntrl:]]|(^|[/\\]|%2f|%5c)([.]|%2e){1,2}([/\\;% ]|$)`)
