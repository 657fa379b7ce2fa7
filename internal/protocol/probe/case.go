package probe

import (
	"errors"
	"fmt"
	"sync"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var getTemplate = sync.OnceValue(func() *justification.Case {
	const action, kind = "declog.probe", "probe"
	policy, policyErr := justification.CompilePolicy(&pb.Policy{
		Domain: "probe", Revision: 1, Description: "A health check of the judge, which changes nothing. Any verdict passes it.", Actions: []string{action},
		Obligations: []*pb.Obligation{{Name: "probe", Description: "The item says that this is a probe.", ItemKind: kind, Predicate: "true"}},
	})
	change, changeErr := justification.ParseChange(&pb.Change{Action: action, Resource: "probe", Content: "{}"})
	evidence, bundleErr := bundle.New([]bundle.Item{{Name: "probe.json", Kind: kind, Content: []byte(`{"probe":true}`)}})
	if err := errors.Join(policyErr, changeErr, bundleErr); err != nil {
		panic(fmt.Sprintf("build the probe case: %v", err))
	}
	return &justification.Case{Change: change, Bundle: evidence, Policy: policy}
})

// NewCase returns the probe case. It is small, and no client influences it.
func NewCase(judgeVersion string, nowMs int64) *justification.Case {
	template := getTemplate()
	return &justification.Case{Change: template.Change, Bundle: template.Bundle, Policy: template.Policy, ExpiresAtMs: nowMs, JudgeVersion: judgeVersion}
}
