// Agent is an example judge for a declog validator. It asks a model behind an OpenAI-compatible
// chat completions endpoint. examples/agent/README.md describes its use.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/signing"
)

func main() {
	if err := runAgent(); err != nil {
		log.Fatal(err)
	}
}

func runAgent() error {
	address := flag.String("listen", "unix:agent.sock", "unix:PATH or host:port")
	validatorKey := flag.String("validator-key", "", "the validator's public key in base64; turns on mutual TLS")
	keyPath := flag.String("key-file", "", "the agent's private key for mutual TLS, from 'declog keygen'")
	baseURL := flag.String("base-url", "", "URL of the API, without /chat/completions; the API key is read from AGENT_API_KEY")
	model := flag.String("model", "", "exact name of the model, as the API reports it")
	maxPromptBytes := flag.Int("max-prompt-bytes", 400_000, "abstain on a larger case")
	flag.Parse()

	agent, err := newModelJudge(*baseURL, *model, os.Getenv("AGENT_API_KEY"), *maxPromptBytes)
	if err != nil {
		return err
	}
	var key signing.PrivateKey
	if *keyPath != "" {
		if key, err = signing.ReadKeyFile(*keyPath); err != nil {
			return err
		}
	}
	server, err := remote.Listen(*address, *validatorKey, key)
	if err != nil {
		return fmt.Errorf("-listen: %w", err)
	}
	log.Printf("serving judge version %s on %s", formatVersion(*model), server.GetAddress())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return server.Serve(ctx, agent)
}
