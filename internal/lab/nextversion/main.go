// Nextversion builds a declog executable that also implements the next protocol version, to try and to test a rolling
// upgrade. Run it in the root of the module, with buf and its plugins on PATH:
//
//	go run ./internal/lab/nextversion OUTPUT
//
// It edits no file: the changes in patches.go are an overlay of the build.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const generatedDirectory = "proto/declog/v1"

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: go run ./internal/lab/nextversion OUTPUT")
		os.Exit(2)
	}
	if err := buildExecutable(os.Args[1]); err != nil {
		fmt.Fprintln(os.Stderr, "nextversion:", err)
		os.Exit(1)
	}
}

func buildExecutable(outputPath string) error {
	directory, err := os.MkdirTemp("", "declog-next-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	files, err := applyPatches(".")
	if err != nil {
		return err
	}
	if err := os.CopyFS(filepath.Join(directory, "proto"), os.DirFS("proto")); err != nil {
		return err
	}
	for _, path := range []string{"buf.yaml", "buf.gen.yaml"} {
		if files[path], err = os.ReadFile(path); err != nil {
			return err
		}
	}
	replacements := map[string]string{}
	for path, content := range files {
		if err := writeFile(filepath.Join(directory, path), content); err != nil {
			return err
		}
		path = strings.Replace(path, ".proto", ".pb.go", 1)
		replacements[path] = filepath.Join(directory, path)
	}
	if err := runCommand(directory, "buf", "generate"); err != nil {
		return err
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	if err := writeFile(overlayPath, overlay); err != nil {
		return err
	}
	return runCommand(".", "go", "build", "-overlay", overlayPath, "-o", outputPath, "./cmd/declog")
}

// applyPatches returns the content of each changed or added file, by its path in the module.
func applyPatches(moduleDirectory string) (map[string][]byte, error) {
	files := map[string][]byte{}
	for path, content := range addedFiles {
		files[path] = []byte(content)
	}
	for _, p := range patches {
		content, isRead := files[p.path]
		if !isRead {
			var err error
			if content, err = os.ReadFile(filepath.Join(moduleDirectory, p.path)); err != nil {
				return nil, fmt.Errorf("expected the root of the module: %w", err)
			}
			if strings.HasPrefix(p.path, generatedDirectory) {
				content = append(content, `import "declog/v1/options.proto";`...)
			}
		}
		if count := bytes.Count(content, []byte(p.original)); count != 1 {
			return nil, fmt.Errorf("%s has %q %d times, expected once", p.path, p.original, count)
		}
		replacement := strings.ReplaceAll(p.replacement, "$0", p.original)
		files[p.path] = bytes.Replace(content, []byte(p.original), []byte(replacement), 1)
	}
	return files, nil
}

func writeFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

func runCommand(directory string, argv ...string) error {
	command := exec.Command(argv[0], argv[1:]...)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return nil
}
