package terraform

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

const (
	sourceDirectory = "tfconfig/"
	maxSourceBytes  = 64 << 20
)

// ReadSavedPlan reads the configuration files in the output of `terraform plan -out`, from which the plan's JSON was made.
// They show the dynamic blocks, which the JSON omits.
func (p *Plan) ReadSavedPlan(path string) error {
	const advice = "expected the unencrypted output of 'terraform plan -out'"
	archive, err := zip.OpenReader(path)
	if err != nil {
		return fmt.Errorf("read saved plan %s: %w; %s", path, err, advice)
	}
	defer archive.Close()
	var sources []string
	remainingBytes := uint64(maxSourceBytes)
	for _, file := range archive.File {
		if !strings.HasPrefix(file.Name, sourceDirectory) {
			continue
		}
		if file.UncompressedSize64 > remainingBytes {
			return fmt.Errorf("the configuration in saved plan %s exceeds the limit of %d bytes", path, maxSourceBytes)
		}
		text, err := fs.ReadFile(archive, file.Name)
		if err != nil {
			return fmt.Errorf("read saved plan %s: %w", path, err)
		}
		sources, remainingBytes = append(sources, string(text)), remainingBytes-file.UncompressedSize64
	}
	if sources == nil {
		return fmt.Errorf("saved plan %s has no configuration; %s", path, advice)
	}
	p.sources = sources
	return nil
}

// mayBeDynamicBlock reports whether a dynamic block can set an unknown attribute. Over an unknown collection, such a block
// gives the same JSON as an attribute that the provider computes.
func (p *Plan) mayBeDynamicBlock(r *resourceChange, name string) bool {
	// after_sensitive has a member for each list and object, and for a scalar only if that is sensitive.
	if marks, hasMarks := r.Change.AfterSensitive.(attributes); hasMarks && marks[name] == nil {
		return false
	}
	return p.sources == nil || slices.ContainsFunc(p.sources, func(text string) bool {
		hasEscape := strings.Contains(text, `\u`) || strings.Contains(text, `\U`) // An escape can spell either word.
		return hasEscape || strings.Contains(text, "dynamic") && strings.Contains(text, name)
	})
}
