// Package s3credentials reads AWS's shared credentials file for an S3 client.
package s3credentials

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// processTimeout bounds one run of credential_process, for which all requests of the client wait.
const processTimeout = 30 * time.Second

// OpenFile returns the credentials of the profile $AWS_PROFILE, or of the default one. It reads the file again when they expire.
func OpenFile(path string) *credentials.Credentials { return openFile(path, processTimeout) }

func openFile(path string, timeout time.Duration) *credentials.Credentials {
	return credentials.New(&fileProvider{file: credentials.FileAWSCredentials{Filename: path}, timeout: timeout})
}

// fileProvider runs credential_process itself, because the library sets no timeout, and refuses a program without arguments.
type fileProvider struct {
	file    credentials.FileAWSCredentials
	timeout time.Duration
}

func (p *fileProvider) IsExpired() bool { return p.file.IsExpired() }

func (p *fileProvider) Retrieve() (credentials.Value, error) { return p.RetrieveWithCredContext(nil) }

func (p *fileProvider) RetrieveWithCredContext(caller *credentials.CredContext) (credentials.Value, error) {
	arguments, err := readProcessArguments(p.file.Filename)
	if err != nil {
		return credentials.Value{}, err
	}
	if len(arguments) == 0 {
		return p.file.RetrieveWithCredContext(caller)
	}
	value, err := p.runProcess(arguments)
	if err != nil {
		return credentials.Value{}, fmt.Errorf("credential_process %s: %w", arguments[0], err)
	}
	p.file.SetExpiration(value.Expiration, credentials.DefaultExpiryWindow)
	return value, nil
}

// readProcessArguments returns none if the profile has static keys or single sign-on, which take precedence.
func readProcessArguments(path string) ([]string, error) {
	file, err := ini.Load(path)
	if err != nil {
		return nil, err
	}
	name := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	if !file.HasSection(name) {
		name = "profile " + name
	}
	profile := file.Section(name)
	for _, key := range []string{"aws_access_key_id", "aws_secret_access_key", "sso_role_name"} {
		if profile.Key(key).String() != "" {
			return nil, nil
		}
	}
	return strings.Fields(profile.Key("credential_process").String()), nil
}

// runProcess ignores the deadline of the calling request, which may be shorter than a working program needs.
func (p *fileProvider) runProcess(arguments []string) (credentials.Value, error) {
	ctx, cancel := context.WithTimeout(context.Background(), p.timeout)
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.WaitDelay = time.Second // A child of the program may keep its output open.
	output, err := command.Output()
	if ctx.Err() != nil {
		return credentials.Value{}, fmt.Errorf("it has not ended within %v", p.timeout)
	} else if err != nil {
		return credentials.Value{}, err
	}
	var result struct {
		AccessKeyID, SecretAccessKey, SessionToken string
		Expiration                                 time.Time
	}
	if err := json.Unmarshal(output, &result); err != nil {
		return credentials.Value{}, err
	}
	return credentials.Value{
		AccessKeyID: result.AccessKeyID, SecretAccessKey: result.SecretAccessKey, SessionToken: result.SessionToken,
		Expiration: result.Expiration, SignerType: credentials.SignatureV4,
	}, nil
}
