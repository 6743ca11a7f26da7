package gitrules

import (
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"granary/internal/must"
)

// largePatterns name the files that a new repository stores as large files, whatever their size. They are the binary
// formats, and tokenizer.json, which is often megabytes of text.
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

// LFSRules lists the lines of a .gitattributes that set or unset the filter attribute. A negated rule unsets it,
// or names a macro that may do so.
func LFSRules(text string) (rules []Rule) {
	unsetting := unsettingMacros(text)
	for line := range attributeLines(text) {
		if line.macro != "" || strings.HasPrefix(line.glob, "!") { // git allows no negation here
			continue
		}
		for _, attribute := range slices.Backward(line.attributes) {
			if nameOf(attribute) == "filter" || unsetting[attribute] {
				rules = append(rules, Rule{Glob: line.glob, Negated: attribute != lfsFilter, line: line.text})
				break
			}
		}
	}
	return rules
}

const lfsFilter = "filter=lfs"

// unsettingMacros finds the macros that give another filter than git-lfs's, or none, or that name other macros.
func unsettingMacros(text string) map[string]bool {
	macros := map[string]bool{}
	for line := range attributeLines(text) {
		if line.macro != "" {
			macros[line.macro] = false
		}
	}
	if len(macros) == 0 {
		return nil
	}
	for line := range attributeLines(text) {
		for _, attribute := range line.attributes {
			if _, nested := macros[attribute]; line.macro != "" && (nested || nameOf(attribute) == "filter" && attribute != lfsFilter) {
				macros[line.macro] = true
			}
		}
	}
	return macros
}

type attributeLine struct {
	text, glob string
	macro      string // the name of the macro that the line defines, if it does
	attributes []string
}

const blanks = " \t\r\n"

// attributeLines yields the lines of a .gitattributes that git obeys during a checkout. Git then reads the file from
// its index, where a byte order mark counts as part of the first pattern, and a NUL ends the file. Git skips any line
// with a malformed attribute, such as the # of a comment after a rule.
func attributeLines(text string) iter.Seq[attributeLine] {
	text, _, _ = strings.Cut(text, "\x00")
	return func(yield func(attributeLine) bool) {
		for raw := range strings.SplitSeq(text, "\n") {
			line := attributeLine{text: strings.Trim(raw, blanks)}
			if line.text == "" || line.text[0] == '#' || len(raw) > MaxLine {
				continue
			}
			glob, rest := cutPattern(line.text)
			line.glob, line.attributes = glob, fields(rest)
			if name, ok := strings.CutPrefix(glob, "[attr]"); ok && name != "" {
				line.macro = append(fields(name), "")[0]
				if !validName(line.macro) {
					continue
				}
			}
			malformed := slices.ContainsFunc(line.attributes, func(attribute string) bool { return !validName(nameOf(attribute)) })
			if !malformed && !yield(line) {
				return
			}
		}
	}
}

func fields(text string) []string {
	return strings.FieldsFunc(text, func(c rune) bool { return c <= ' ' && strings.ContainsRune(blanks, c) })
}

// nameOf gives the NAME of -NAME, !NAME or NAME=VALUE.
func nameOf(attribute string) string {
	if attribute[0] == '-' || attribute[0] == '!' {
		attribute = attribute[1:]
	}
	name, _, _ := strings.Cut(attribute, "=")
	return name
}

func validName(name string) bool {
	return name != "" && name[0] != '-' && !strings.ContainsFunc(name, func(c rune) bool {
		return !('a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '-' || c == '.' || c == '_')
	})
}

var (
	escape = regexp.MustCompile(`\\[abfnrtv\\"]|\\[0-3][0-7]{2}`)
	quoted = regexp.MustCompile(`^"((?:[^"\\]|` + escape.String() + `)*)"`)
)

// cutPattern splits a line after its pattern, which may be in quotes.
func cutPattern(line string) (glob, rest string) {
	if m := quoted.FindStringSubmatch(line); m != nil {
		glob = escape.ReplaceAllStringFunc(m[1], func(escaped string) string { return must.Get(strconv.Unquote(`"` + escaped + `"`)) })
		glob, _, _ = strings.Cut(glob, "\x00")
		return glob, line[len(m[0]):]
	}
	end := strings.IndexAny(line+" ", blanks)
	return line[:end], line[end:]
}
