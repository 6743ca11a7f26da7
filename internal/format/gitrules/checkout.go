package gitrules

// This file works out what git does with a file, from every .gitattributes above it.

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// Attributes is the .gitattributes of a folder, together with those of the folders above it. Nil is none.
type Attributes struct {
	above  *Attributes
	prefix string // the folder's path with its slash, or empty for the root
	globs  *Set
	lines  [][]string          // for each of the globs, the attributes on its line
	macros map[string][]string // the macros, which only the root's file can define
}

// Below returns the Attributes of a folder below a's. prefix is that folder's path with a final slash, and text is its
// .gitattributes.
func (a *Attributes) Below(prefix, text string) *Attributes {
	next := &Attributes{above: a, prefix: prefix, macros: map[string][]string{"binary": {"-diff", "-merge", "-text"}}}
	if a != nil {
		next.macros = a.macros
	}
	var globs []Rule
	for line := range attributeLines(text) {
		switch {
		case line.macro != "" && prefix == "":
			next.macros[line.macro] = line.attributes
		case line.macro == "" && !strings.HasPrefix(line.glob, "!"): // git allows no negation here
			globs = append(globs, Rule{Glob: line.glob})
			next.lines = append(next.lines, line.attributes)
		}
	}
	next.globs = Compile(globs)
	return next
}

// AttributesMemory returns the most bytes of memory that Below needs for a text.
func AttributesMemory(text string) (size int64) {
	const perTextByte = 16
	for line := range attributeLines(text) {
		size += int64(perTextByte * len(line.text))
		if strings.ContainsAny(line.glob, `*?[\`) || strings.HasSuffix(line.glob, "/") {
			size += Memory([]Rule{{Glob: line.glob}})
		}
	}
	return size
}

// AsOnDisk rewrites a .gitattributes so that Below reads it as git does in a working tree. There git
// skips a byte order mark, and a NUL ends only its line.
func AsOnDisk(text string) string {
	return fromNul.ReplaceAllString(WithoutBOM(text), "")
}

// WithoutBOM returns a file of rules without the byte order mark with which some editors begin it.
func WithoutBOM(text string) string { return strings.TrimPrefix(text, "\ufeff") }

var fromNul = regexp.MustCompile(`\x00.*`)

// Setting is the value of one attribute of a file, and where that comes from.
type Setting struct {
	Attribute string // as it is written: NAME, -NAME, !NAME or NAME=VALUE
	File      string // the .gitattributes that has it
}

// Treatment is the attributes of one file, by name.
type Treatment map[string]Setting

// Of finds the attributes of a file below the folder. It fails only if spend does.
func (a *Attributes) Of(path string, spend Spend) (Treatment, error) {
	t := Treatment{}
	for ; a != nil; a = a.above {
		places, err := a.globs.matchAll(strings.TrimPrefix(path, a.prefix), spend)
		for i := len(places) - 1; i >= 0 && err == nil; i-- {
			err = a.fill(t, a.lines[places[i]-1], spend)
		}
		if err != nil {
			return nil, err
		}
	}
	return t, nil
}

// fill adds the attributes of one line to t, and expands macros. It overwrites nothing: later lines and deeper folders
// take precedence, so they are filled in first, and so is the end of the line.
func (a *Attributes) fill(t Treatment, attributes []string, spend Spend) error {
	const stepsPerAttribute = 32
	if err := spend(stepsPerAttribute * len(attributes)); err != nil {
		return err
	}
	for _, attribute := range slices.Backward(attributes) {
		if _, set := t[nameOf(attribute)]; set {
			continue
		}
		t[nameOf(attribute)] = Setting{attribute, a.prefix + ".gitattributes"}
		if err := a.fill(t, a.macros[attribute], spend); err != nil {
			return err
		}
	}
	return nil
}

// IsLFS reports whether git sends the file through git-lfs.
func (t Treatment) IsLFS() bool { return t["filter"].Attribute == lfsFilter }

// Conversion is a setting under which git checks out other bytes for some files, or shows them as modified.
type Conversion struct {
	Setting
	Kind string // conversions of one kind alter the same files
	// Alters reports whether the conversion affects a small file with this content. It is nil if the conversion affects
	// every file, even a large one.
	Alters func(content []byte) bool
}

var identKeyword = regexp.MustCompile(`\$Id(:[^$\n]*)?\$`)

// Rewrites lists the conversions under which git checks out other bytes, on a system whose lines end in LF.
func (t Treatment) Rewrites() (all []Conversion) {
	encoding := t["working-tree-encoding"]
	if _, name, _ := strings.Cut(strings.ToUpper(encoding.Attribute), "="); name != "" && name != "UTF-8" && name != "UTF8" {
		all = append(all, Conversion{encoding, "encoding", nil})
	}
	if t["ident"].Attribute == "ident" {
		all = append(all, Conversion{t["ident"], "ident", identKeyword.Match})
	}
	_, kind := t.textKind()
	switch eol := t["eol"]; {
	case kind == binary || eol.Attribute != "eol=crlf":
	case kind == guessed:
		all = append(all, Conversion{eol, "guessed CRLF", isUnixText})
	default:
		all = append(all, Conversion{eol, "CRLF", hasBareLF})
	}
	return all
}

var rewriting = regexp.MustCompile(`working-tree-encoding=|\sident\b|eol=crlf`)

// MayRewrite reports whether a .gitattributes could give any file one of the Rewrites.
func MayRewrite(text []byte) bool { return rewriting.Match(text) }

// Conversions lists the Rewrites, and the conversion under which git checks out the right bytes but shows them as modified.
func (t Treatment) Conversions() []Conversion {
	all := t.Rewrites()
	text, kind := t.textKind()
	switch eol := t["eol"]; {
	case kind == binary:
	case kind == guessed: // git leaves alone a file that was committed with CRLF
	case eol.Attribute == "eol=crlf" || eol.Attribute == "eol=lf":
		all = append(all, Conversion{eol, "LF", hasCRLF})
	case kind == alwaysText:
		all = append(all, Conversion{text, "LF", hasCRLF})
	}
	return all
}

type textKind int

const (
	unspecified textKind = iota
	binary
	guessed
	alwaysText
)

// textKind reads the attribute "text", or else "crlf", which is its older name.
func (t Treatment) textKind() (Setting, textKind) {
	for _, name := range []string{"text", "crlf"} {
		switch t[name].Attribute {
		case name, name + "=input":
			return t[name], alwaysText
		case name + "=auto":
			return t[name], guessed
		case "-" + name:
			return t[name], binary
		}
	}
	return Setting{}, unspecified
}

func hasCRLF(content []byte) bool { return bytes.Contains(content, []byte("\r\n")) }

func hasBareLF(content []byte) bool {
	return bytes.Count(content, []byte("\n")) > bytes.Count(content, []byte("\r\n"))
}

// isUnixText reports whether git takes the content for text whose lines all end in LF. Git allows
// text one control character for every 128 others.
func isUnixText(content []byte) bool {
	var printable, control int
	for _, c := range bytes.TrimSuffix(content, []byte("\x1a")) {
		switch {
		case c == 0 || c == '\r':
			return false
		case c == '\n':
		case c == 0x7f || c < ' ' && !strings.ContainsRune("\b\t\x1b\f", rune(c)):
			control++
		default:
			printable++
		}
	}
	return control <= printable/128 && bytes.Contains(content, []byte("\n"))
}
