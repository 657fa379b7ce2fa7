package version1

import (
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxAbstentionReason is the highest value that pb.AbstentionReason had in version 1.
const maxAbstentionReason = 6

// fieldNumbers lists the fields that a ballot, an action and the messages within them had in version 1.
var fieldNumbers = map[protoreflect.Name][]protoreflect.FieldNumber{
	"AbstentionRow":          {1, 2, 3},
	"Action":                 {1, 2, 3, 4, 5, 40},
	"Approval":               {1, 2, 3, 4},
	"ArchiveParameters":      {1, 2, 3},
	"Attempt":                {1, 2, 3, 4},
	"Attestation":            {1, 2, 3, 4},
	"Attestor":               {1, 2},
	"AuditLabel":             {1, 2, 3},
	"Ballot":                 {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11},
	"BallotProof":            {1, 2},
	"BlockHeader":            {1, 2, 3, 4, 5, 6, 7, 8},
	"Certificate":            {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 20},
	"Change":                 {1, 2, 3},
	"Checkpoint":             {1, 2, 3, 4, 5, 6},
	"Citation":               {1, 2, 3},
	"CitationRow":            {1, 2, 3, 4},
	"Client":                 {1, 2, 3, 4},
	"ClientScope":            {1, 2},
	"Configuration":          {1, 2, 3, 4, 5, 6, 7, 8, 20},
	"ConfigurationChange":    {1, 2, 3},
	"ConfigurationExcerpt":   {1, 2, 3, 4, 5, 6, 7, 8},
	"ConfigurationHeader":    {1, 2, 3, 4, 5, 6, 7, 8, 9, 20, 21},
	"ConfigurationReference": {1, 2, 3},
	"ConfigurationVersion":   {1, 2, 3, 4, 5},
	"Decision":               {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 40},
	"DriftEvidence":          {1, 2, 3, 4},
	"Encoding":               {1, 2},
	"Entry":                  {1, 2, 3, 4, 5, 6, 7, 8},
	"EpochEnd":               {1, 2},
	"EpochProof":             {1, 2},
	"Evidence":               {1, 2},
	"Governance":             {1, 2, 3},
	"Histogram":              {1, 2},
	"Item":                   {1, 2, 3, 4, 5},
	"JudgeVersion":           {1, 2},
	"LeafProof":              {1, 2},
	"LegalHold":              {1, 2},
	"LineageProfile":         {1, 2, 3, 4, 5, 6},
	"Manifest":               {1, 2},
	"Member":                 {1, 2},
	"Membership":             {1, 2, 3, 4},
	"MembershipChange":       {1, 2},
	"Obligation":             {1, 2, 3, 4, 5, 6, 7},
	"Operation":              {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 20, 21, 22},
	"Operator":               {1, 2},
	"OperatorChange":         {1, 2},
	"OperatorSet":            {1, 2},
	"OperatorSignature":      {1, 2},
	"PanelSet":               {1, 2, 3},
	"Parameters":             {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 20},
	"Policy":                 {1, 2, 3, 4, 5, 6},
	"Profile":                {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18},
	"Proposal":               {1, 2, 3, 4, 5},
	"ProvenOperator":         {1, 2},
	"QuorumCertificate":      {1, 2, 3},
	"Resolution":             {1, 2, 3},
	"Route":                  {1, 2},
	"RouteTarget":            {1, 2},
	"SignedAction":           {1, 2, 3},
	"SignedBallot":           {1, 2},
	"SignedProposal":         {1, 2, 3},
	"Suspension":             {1, 2, 40},
	"SuspensionRecord":       {1, 2},
	"Validator":              {1, 2, 3, 4, 5, 6, 7, 8, 9},
	"VoteTable":              {1, 2, 3, 4},
}

// clearLaterFields removes the fields that version 1 did not know, and reports whether there was one.
// A faulty validator may have ordered them, and they must have as little effect now as they had then.
func clearLaterFields(message protoreflect.Message) (isChanged bool) {
	known := fieldNumbers[message.Descriptor().Name()]
	for field, value := range message.Range {
		switch {
		case !slices.Contains(known, field.Number()):
			message.Clear(field)
			isChanged = true
		case field.Message() == nil:
		case field.IsList():
			for index := range value.List().Len() {
				isChanged = clearLaterFields(value.List().Get(index).Message()) || isChanged
			}
		default:
			isChanged = clearLaterFields(value.Message()) || isChanged
		}
	}
	return isChanged
}
