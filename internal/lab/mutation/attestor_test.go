package mutation

func init() {
	const policies, server = "./internal/operator/domains", "./internal/attestor/server"
	mutants = append(mutants,
		mutant{
			"a wrapped record supersedes the cited one", []patch{{"justification/latest.go", "record.Type != gjson.JSON ||", "record.Type == gjson.JSON ||"}},
			policies, "TestWrappedRecordSupersedesAVerifiedBackup", `expected "backup_verified"`,
		},
		mutant{
			"a standing approval expires", []patch{{"justification/standing.go", "UnixMilli() < c.ExpiresAtMs:", "UnixMilli() < 0:"}},
			policies, "TestStandingApprovalEndsAndNamesAnotherRequester", `expected "owner_approval"`,
		},
		buildClaimMutant("a standing approval attests no content", "standing.go", "== nil ||", "== nil || false &&",
			"TestRewordedChangesUnderAStandingApprovalShareALimit", "decision is OUTCOME_COMMITTED"),
		mutant{
			"a standing approval excludes its approver", []patch{
				{"internal/attestor/source/standing.go", " || s.isApprover(query.Caller)", ""},
				{"internal/attestor/source/source.go", " || mayBeSameParty(name, q.Caller)", ""},
			},
			server, "TestStandingApprovalCoversOnlyItsScope", "is approved",
		},
		mutant{
			"the attestor renews no approval", []patch{{"internal/attestor/server/signing.go", "if approvedAt.Before(oldest) {", "if false {"}},
			server, "TestCollectionDoesNotRenewAnExactApproval", "the approval is attested at",
		},
		mutant{
			"the attestor answers only a proposer in scope", []patch{{"internal/attestor/server/server.go", "log.FindProposer(proposal); err != nil", "log.FindProposer(proposal); false"}},
			server, "TestOnlyAProposerInScopeReachesASource", "expected one that contains",
		},
	)
}
