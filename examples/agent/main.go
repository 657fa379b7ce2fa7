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
	contextTokens := flag.Int("context-tokens", 0, "the model's context length on this server; the agent abstains on a case that may exceed it")
	parameters := flag.String("parameters", defaultParameters, "JSON object with the other members of each request; part of the judge version")
	isContextCheck := flag.Bool("check-context", false, "verify -context-tokens with one request of that length, and exit")
	flag.Parse()

	settings, err := parseRequestSettings(*parameters, *contextTokens)
	if err != nil {
		return err
	}
	settings.maxPromptBytes = min(settings.maxPromptBytes, *maxPromptBytes)
	agent, err := newModelJudge(*baseURL, *model, os.Getenv("AGENT_API_KEY"), settings)
	if err != nil {
		return err
	}
	if *isContextCheck {
		return agent.checkContext(context.Background())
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
	log.Printf("serving judge version %s on %s", agent.formatVersion(*model), server.GetAddress())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return server.Serve(ctx, agent)
}
