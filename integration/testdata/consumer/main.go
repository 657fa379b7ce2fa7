// Consumer is a program of another module that uses the public packages.
package main

import (
	"context"
	"fmt"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

func authorizeChange(configPath string) error {
	config, err := client.ReadConfig(configPath)
	if err != nil {
		return err
	}
	cluster, err := client.Open(config)
	if err != nil {
		return err
	}
	_, err = cluster.AuthorizeChange(context.Background(), signing.Digest{}, &pb.Change{}, verify.GateOptions{})
	return err
}

func main() {
	judgment := judge.Judgment{Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_ABSTAIN}}
	fmt.Printf("%s; %v\n", judgment.Vote.GetVerdict(), authorizeChange("missing.toml"))
}
