package hub

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"granary/internal/catalog/repos"
	"granary/internal/must"
)

// largePatterns name the files that a new repository keeps as large files at any size. Git-lfs fills in
// only files that a rule names, so the list has the kinds that are binary, and tokenizer.json, which is often megabytes of text.
const largePatterns = `
	*.bin *.ckpt *.ggml *.gguf *.h5 *.joblib *.keras *.mlmodel *.model *.msgpack *.nemo *.onnx *.onnx_data *.ot *.pb *.pickle *.pkl
	*.pt *.pth *.safetensors *.tflite *.wasm *tfevents* tokenizer.json
	*.arrow *.db *.feather *.hdf5 *.mds *.npy *.npz *.parquet *.sqlite *.tfrecord
	*.7z *.bz2 *.gz *.lz4 *.rar *.tar *.tgz *.xz *.zip *.zst
	*.bmp *.gif *.jpeg *.jpg *.pdf *.png *.tif *.tiff *.webp
	*.aac *.avi *.flac *.mkv *.mov *.mp3 *.mp4 *.ogg *.wav *.webm`

// defaultAttributes is a new repository's .gitattributes.
var defaultAttributes = func() (text string) {
	for pattern := range strings.FieldsSeq(largePatterns) {
		text += pattern + " filter=lfs diff=lfs merge=lfs -text\n"
	}
	return text
}()

var defaultRules = must.Get(parseLFSRules(context.Background(), defaultAttributes))

// lfsRules is the lines of a root .gitattributes that set or unset the filter attribute. A negated rule unsets it.
type lfsRules []globRule

// readRulesWithin bounds the wait for a .gitattributes that is too long to be kept in the catalog.
const readRulesWithin = 3 * time.Second

// lfsRulesAt reads a revision's rules. A push must not depend on the hosts, nor on a file that it may be meant to
// replace. So the default rules apply if .gitattributes is absent or cannot be read, and rules past the limits are left out.
func (c *call) lfsRulesAt(at repos.Commit) (lfsRules, error) {
	contents := c.contents()
	e, err := contents.Stat(at, repos.AttributesPath)
	if err != nil || !e.IsFile() {
		return defaultRules, err
	}
	if e.Kind != repos.Inline {
		ctx, cancel := context.WithTimeout(c.Request.Context(), readRulesWithin)
		defer cancel()
		contents.Request = c.Request.WithContext(ctx)
	}
	text, err := contents.Start(e, maxRuleFile)
	if err != nil || text == defaultAttributes {
		return defaultRules, nil
	} else if e.Size > maxRuleFile {
		text = text[:strings.LastIndexByte(text, '\n')+1]
	}
	return parseLFSRules(c.Request.Context(), text)
}

func parseLFSRules(ctx context.Context, text string) (lfsRules, error) {
	var rules []globRule
	for line := range strings.Lines(strings.TrimPrefix(text, bom)) {
		if line = strings.TrimSpace(line); len(rules) == maxRules || len(line) > maxRule || strings.HasPrefix(line, "#") {
			continue
		}
		glob, attributes := cutPattern(line)
		if strings.HasPrefix(glob, "!") || strings.HasPrefix(glob, "[attr]") {
			continue // git allows no negation here, and the other defines a macro
		}
		for _, attribute := range slices.Backward(strings.Fields(attributes)) {
			if name, _, _ := strings.Cut(strings.TrimLeft(attribute, "-!"), "="); name == "filter" {
				rules = append(rules, globRule{glob: glob, negated: attribute != "filter=lfs"})
				break
			}
		}
	}
	return compileRules(ctx, rules)
}

// cutPattern splits a line after its pattern, which may be in quotes.
func cutPattern(line string) (glob, rest string) {
	if quoted, err := strconv.QuotedPrefix(line); err == nil && line[0] == '"' {
		glob, _ = strconv.Unquote(quoted)
		return glob, line[len(quoted):]
	}
	end := strings.IndexAny(line+" ", " \t")
	return line[:end], line[end:]
}

// large reports whether the last rule that matches the file makes it a large one. It fails only if ctx ends.
func (r lfsRules) large(ctx context.Context, path string) (bool, error) {
	return lastMatch(ctx, r, path, false)
}
