package domains

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// releasedDigests holds, by domain, the digests of the policies that releases 0.1 to 0.5 shipped.
var releasedDigests = map[string][]string{
	Access: {
		"f95649951fcc99651572958b02936acb26f1d3c711c540f93787e26670961343", "28db51872fa6c7c128060711e20ed03030fe7cd1234cbd7b2f1c0f82185b9b7e",
		"c8d190a9a5dd01274d1083328993209eca4ac1ff2bce5f360d7bc54dae3f72d8", "4b959fd3f816e3485f0a7b77253c17ba56b233c053fb3421d1f63a3c1b64ab66",
		"b8f00b2ea4ebe4d2291b51855ac7e36b81d39a93fc70961442bbba4b65a1cac0",
	},
	Firewall: {
		"fe960b3b5fb415b1e2bc3e43bd65afd036c26752cc3fe6a97f7d283bd86efe66", "3136fdb14387be699289cb9132bef227fc9e4fe26dd824365b54a656a04df477",
		"74aa0302436cabe6418334a71222fb7173c999a9a4cab114881fe20644efdfd0", "ae174e09dcba29b71cfec345d209d256146d76c60fa7ebadb8bfad53ac95877b",
		"fe78e7a8df078a46c0e46e0556d111b939a289c205b2911edaa5898345bae3ad",
	},
	Deletion: {
		"6396e67786f949ef6443e3f6945ee1ffd950648ee340d18567b16ba00027f455", "77ff14ca964302e37e74021e242e928e67845990f1c16698779821f7f94c7567",
		"a61814665592dabceec85992ceb4c5eb40fe260b26a6cf58a03bf4d1310107ea",
		"89a62d1c89caf435e778fd1d10ce25b333af488c5d85ccfb2eb6b85f18c8cadc",
	},
	ToolCall: {
		"473a0c4fcb060dc98c729031ab3770b3ab048873714d04e92d319fc268bec42f",
		"fee90bb5a8c298ad20c3692fe5b490fe0685366e611e477206dcbba7f66d25dc",
	},
	RoleBinding: {
		"389f89307fe75e4b013598b1bb5047ed33a7ddb3a8cf43feaaa067005391e1f4",
		"4bca7ae32f4d83aa756b5178d0d127f9731fe1620db6549b38c15279ab380d6e",
	},
	NetworkPolicy: {
		"fbb475258fba40f848500940bad668d62ae15a0e7e60fcea08ac696d22259667",
		"e9a04db557e353c0d7c68d018fb5ea56e1365302c211c5db8f619ecf47ad6006",
	},
	VolumeDeletion: {
		"d73570b3fd517fcfc3134dc4e7270b0adebfc1b9d283642498dfec35deb43024",
		"38be116622307aa743aeac908391939ecdf68673ba98554fe6008caa739665ac",
	},
	DeletionStep: {"80e73438b09242a882c6855caf8fb5887d57070098c77077d7b7eb1c55fa0947"},
}

// ListShippedPolicies returns a new copy of the default and the extra policies.
func ListShippedPolicies() []*pb.Policy {
	return append(ListPolicies(), readPolicies(ListExtraDomains()...)...)
}

// ListRevisedPolicies returns the current revision of each of the given policies that an earlier release shipped.
// A policy that operators wrote or edited has none, because the shipped one would drop their rules.
func ListRevisedPolicies(installed []*pb.Policy) []*pb.Policy {
	return slices.DeleteFunc(ListShippedPolicies(), func(shipped *pb.Policy) bool {
		return !slices.ContainsFunc(installed, func(source *pb.Policy) bool {
			digest := signing.HashPolicy(source)
			return slices.Contains(releasedDigests[shipped.GetDomain()], digest.String()) && digest != signing.HashPolicy(shipped)
		})
	})
}
