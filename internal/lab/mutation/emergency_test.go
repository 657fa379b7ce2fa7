package mutation

func init() {
	const ledgerPackage, granted = "./internal/protocol/ledger", "is CLAIM_DENIAL_UNSPECIFIED, expected"
	mutants = append(mutants,
		buildClaimMutant("an emergency change outdates evidence", "emergency.go",
			"l.openFootprints(c.listFootprints(f.entryIndex), l.timeMs)", "",
			"TestEmergencyOutdatesEvidenceAsAnAppliedChangeDoes", granted),
		buildClaimMutant("an emergency entry grants no claim", "emergency.go",
			"Withdrawal: pb.ClaimDenial_CLAIM_DENIAL_NOT_AUTHORIZED", `Client: "client"`,
			"TestEmergencyEntryIsNeverClaimedOrRepeated", "expected CLAIM_DENIAL_NOT_AUTHORIZED"),
		mutant{
			"retired operators append no emergency entry alone",
			[]patch{{"governance/emergency.go", "if s.Log.HasOperators(authorization) {", "if true {"}},
			ledgerPackage, "TestEmergencyIsAppendedAfterItsExpiryAndAChangeOfOperators", "operators are replaced",
		},
		mutant{
			"an undeclared action counts as a deletion",
			[]patch{{"genesis/emergency.go", "case isRuleObject, ", "case true, isRuleObject, "}},
			"./emergency", "TestOnlyAChangeThatDeletesNothingPasses", "db.drop",
		},
		buildGatewayMutant("an emergency pass stops a later grant", "internal/gateway/exchange.go",
			"e.checkEmergencyMark(); err != nil", "e.checkEmergencyMark(); false",
			"TestGrantAfterAnEmergencyPassForwardsNothing", `has the status "forwarded"`),
	)
}
