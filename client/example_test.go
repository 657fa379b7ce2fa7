package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func ExampleClient_Submit() {
	config, err := client.ReadConfig("D/client.toml")
	if err != nil {
		log.Fatal(err)
	}
	request, err := client.ReadProposalFile("D/examples/commit.json")
	if err != nil {
		log.Fatal(err)
	}
	cluster, err := client.Open(config)
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	switch decision, err := cluster.Submit(ctx, request); {
	case err != nil:
		fmt.Println("no decision:", err)
	case decision.Outcome == pb.Outcome_OUTCOME_COMMITTED:
		fmt.Println("apply the change; its certificate is for entry", decision.Index)
	default:
		fmt.Println("do not apply the change:", decision.Describe())
	}
}
