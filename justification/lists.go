package justification

import (
	"fmt"
	"regexp"
	"strings"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxListBytes limits the encoded size of all lists of a policy, and thus the time of one call of covers.
	maxListBytes       = 32 << 10
	listVariablePrefix = "lists."
)

var (
	listNameSyntax  = regexp.MustCompile(`^[a-z][a-z0-9_]*$`)
	listValueSyntax = regexp.MustCompile(`^[!-~]([ -~]*[!-~])?$`)
	wildcardSyntax  = strings.NewReplacer(`\*`, ".*", `\?`, ".")
)

// policyList is the CEL value of a pb.PolicyList.
type policyList struct {
	traits.Lister
	// loadPatterns returns the patterns that apply to a whole name, and those that apply to its last segment.
	loadPatterns func() (whole, lastSegment *automaton)
}

// policyLists holds the lists of a policy by the names of their CEL variables.
type policyLists map[string]*policyList

func buildLists(sources []*pb.PolicyList) (policyLists, error) {
	if size := proto.Size(&pb.Policy{Lists: sources}); size > maxListBytes {
		return nil, fmt.Errorf("lists have %d bytes, the limit is %d", size, maxListBytes)
	}
	lists := policyLists{}
	for _, source := range sources {
		name, values := source.GetName(), source.GetValues()
		if !listNameSyntax.MatchString(name) || lists[listVariablePrefix+name] != nil {
			return nil, fmt.Errorf("list name is %q, expected a unique name of lowercase letters, digits and underscores", name)
		}
		var elements []ref.Val
		for _, value := range values {
			elements = append(elements, types.String(value))
			if !listValueSyntax.MatchString(value) {
				return nil, fmt.Errorf("list %q has the value %q, expected printable ASCII without a leading or trailing space", name, value)
			}
		}
		lists[listVariablePrefix+name] = &policyList{
			Lister:       types.NewRefValList(types.DefaultTypeAdapter, elements),
			loadPatterns: sync.OnceValues(func() (*automaton, *automaton) { return compilePatterns(values) }),
		}
	}
	return lists, nil
}

// extendEnvironment returns a loader of the base environment with one variable for each list.
func (lists policyLists) extendEnvironment(loadBase func() (*cel.Env, error)) func() (*cel.Env, error) {
	if len(lists) == 0 {
		return loadBase
	}
	return sync.OnceValues(func() (*cel.Env, error) {
		base, err := loadBase()
		if err != nil {
			return nil, err
		}
		var variables []cel.EnvOption
		for name := range lists {
			variables = append(variables, cel.Variable(name, cel.ListType(cel.StringType)))
		}
		return base.Extend(variables...)
	})
}

func compilePatterns(patterns []string) (whole, lastSegment *automaton) {
	const emptyClass = `[^\s\S]`
	wholeSources, segmentSources := []string{emptyClass}, []string{emptyClass}
	for _, pattern := range patterns {
		source := wildcardSyntax.Replace(regexp.QuoteMeta(lowerASCII(pattern)))
		if strings.ContainsAny(pattern, ":./") {
			wholeSources = append(wholeSources, source)
		} else {
			segmentSources = append(segmentSources, source)
		}
	}
	compileAlternatives := func(sources []string) *automaton {
		compiled, _ := compileAutomaton("^(?s:" + strings.Join(sources, "|") + ")$") // The values are quoted, and within maxListBytes.
		return compiled
	}
	return compileAlternatives(wholeSources), compileAlternatives(segmentSources)
}

// evaluateCovers implements list.covers(name).
func evaluateCovers(receiver, argument ref.Val) ref.Val {
	list, isPolicyList := receiver.(*policyList)
	if !isPolicyList {
		return types.NewErr("the receiver of covers must be a list of the policy")
	}
	whole, lastSegment := list.loadPatterns()
	name := lowerASCII(string(argument.(types.String)))
	return types.Bool(whole.matchString(name) || lastSegment.matchString(name[strings.LastIndexAny(name, ":.")+1:]))
}

// lowerASCII does not depend on the Unicode version, unlike strings.ToLower.
func lowerASCII(text string) string {
	return strings.Map(func(character rune) rune {
		if character >= 'A' && character <= 'Z' {
			return character - 'A' + 'a'
		}
		return character
	}, text)
}
