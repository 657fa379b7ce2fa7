package terraform

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func (p *Plan) listMoves() (moves []resourceChange) {
	for _, r := range p.document.ResourceChanges {
		if r.PreviousAddress != "" {
			moves = append(moves, r)
		}
	}
	return moves
}

// checkMoves returns verify.ErrRestricted if record covers the previous address of a resource, but not its new one.
// A move writes nothing, but the next plan could change the resource under its new address.
func (w *Workspace) checkMoves(record *pb.RestrictionRecord) error {
	state := governance.State{Restrictions: []*pb.RestrictionRecord{record}}
	isCovered := func(address string) bool {
		return state.FindRestrictionFunc([]string{addressPrefix + shortenText(address)}, func(string) bool { return true }) != nil
	}
	for _, r := range w.moves {
		if isCovered(r.PreviousAddress) && !isCovered(r.Address) {
			return r.wrapError(fmt.Errorf("%w: entry %d restricts %s, which covers its previous address but not its new one",
				verify.ErrRestricted, record.GetEntryIndex(), verify.DescribeRestriction(record.GetRestriction())))
		}
	}
	return nil
}

// addressTypePrefix captures the word after "aws_" in the resource type of an address, or of a prefix of addresses.
var addressTypePrefix = compileLazily(`^(?:module\.[^.\[]+(?:` + instanceKeyPattern + `)?\.)*aws_([a-z0-9]+)[_.]`)

// otherServicePrefixes are the words after "aws_" of types that belong to no service in servicesByTypePrefix. One can stand for several services, as cloudwatch does.
var otherServicePrefixes = newNameSet(`api apigatewayv2 appconfig apprunner appsync batch bedrock cloudformation cloudwatch codecommit codedeploy codepipeline
	cognito config dms elasticsearch emr fsx glacier guardduty keyspaces kinesis memorydb mq msk opensearch opensearchserverless organizations scheduler
	securityhub ses sesv2 sfn timestreaminfluxdb timestreamwrite transfer`)

// mayHaveLeftAddress reports whether the resource's object can have had an address that pattern selects.
// After `terraform state mv` or an import, a plan equals that of an object that always had the new address. Only its service is invariant.
func (r *resourceReferences) mayHaveLeftAddress(pattern string) bool {
	address, isAddress := strings.CutPrefix(pattern, addressPrefix)
	if !isAddress || !r.hasPriorObject {
		return false
	}
	groups := addressTypePrefix().FindStringSubmatch(address)
	if groups == nil {
		return true
	}
	prefix := groups[len(groups)-1]
	service := cmp.Or(servicesByTypePrefix[prefix], "*")
	if otherServicePrefixes[prefix] {
		service = prefix
	}
	return !r.resource.isStateOnly() && r.mayBelongTo(service)
}
