package gitrules

import (
	"slices"
	"strconv"
	"strings"
)

// largePatterns name the files that a new repository keeps as large files at any size.
// It has the kinds that are binary, and tokenizer.json, which is often megabytes of text.
const largePatterns = `
	*.bin *.ckpt *.ggml *.gguf *.h5 *.joblib *.keras *.mlmodel *.model *.msgpack *.nemo *.onnx *.onnx_data *.ot *.pb *.pickle *.pkl
	*.pt *.pth *.safetensors *.tflite *.wasm *tfevents* tokenizer.json
	*.arrow *.db *.feather *.hdf5 *.mds *.npy *.npz *.parquet *.sqlite *.tfrecord
	*.7z *.bz2 *.gz *.lz4 *.rar *.tar *.tgz *.xz *.zip *.zst
	*.bmp *.gif *.jpeg *.jpg *.pdf *.png *.tif *.tiff *.webp
	*.aac *.avi *.flac *.mkv *.mov *.mp3 *.mp4 *.ogg *.wav *.webm`

// Defaults is a new repository's .gitattributes.
var Defaults = func() (text string) {
	for pattern := range strings.FieldsSeq(largePatterns) {
		text += pattern + " filter=lfs diff=lfs merge=lfs -text\n"
	}
	return text
}()

// DefaultRules is Defaults, compiled once.
var DefaultRules = Compile(LFSRules(Defaults))

// LFSRules lists the lines of a .gitattributes that set or unset the filter attribute. A negated rule unsets it.
func LFSRules(text string) (rules []Rule) {
	for line := range strings.Lines(strings.TrimPrefix(text, "\ufeff")) {
		if line = strings.TrimSpace(line); len(line) > MaxLine || strings.HasPrefix(line, "#") {
			continue
		}
		glob, attributes := cutPattern(line)
		if strings.HasPrefix(glob, "!") || strings.HasPrefix(glob, "[attr]") {
			continue // git allows no negation here, and the other defines a macro
		}
		for _, attribute := range slices.Backward(strings.Fields(attributes)) {
			if name, _, _ := strings.Cut(strings.TrimLeft(attribute, "-!"), "="); name == "filter" {
				rules = append(rules, Rule{Glob: glob, Negated: attribute != "filter=lfs", line: line})
				break
			}
		}
	}
	return rules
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
