package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"granary/internal/s3"
)

// config gives flags their values from a file, and refuses whatever the command line would refuse. Kong's own reader
// ignores unknown keys, so that a misspelt tls-cert means plain HTTP, and takes a bare number for nanoseconds.
type config struct {
	path     string
	text     []byte
	settings []setting
	command  *kong.Context // the command line that named the file
}

type setting struct {
	name   string
	value  any
	offset int64 // in the file
}

func loadConfig(r io.Reader) (_ kong.Resolver, err error) {
	c := &config{path: r.(*os.File).Name()}
	if c.text, err = io.ReadAll(transform.NewReader(r, unicode.BOMOverride(transform.Nop))); err != nil {
		return nil, err
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(c.text, new(any))); ok {
		return nil, c.errorAt(syntax.Offset, "%v", syntax)
	}
	dec := json.NewDecoder(bytes.NewReader(c.text))
	dec.UseNumber()
	if first, _ := dec.Token(); first != json.Delim('{') {
		return nil, c.errorAt(dec.InputOffset(), `the file must hold a JSON object, such as {"name": "host-7"}`)
	}
	for dec.More() {
		name, _ := dec.Token() // the syntax has been checked
		s := setting{name: name.(string), offset: dec.InputOffset()}
		if err := dec.Decode(&s.value); err != nil {
			return nil, c.errorAt(s.offset, "%v", err)
		}
		c.settings = append(c.settings, s)
	}
	return c, nil
}

// errorAt names the line of the last byte before the offset.
func (c *config) errorAt(offset int64, format string, args ...any) error {
	line := 1 + bytes.Count(c.text[:max(offset-1, 0)], []byte("\n"))
	return fmt.Errorf("%s:%d: %s", c.path, line, fmt.Sprintf(format, args...))
}

// Resolve gives the last value that the file has for the flag. It checks that the value parses, since kong's own error
// would not name the file and the line.
func (c *config) Resolve(command *kong.Context, _ *kong.Path, flag *kong.Flag) (value any, _ error) {
	c.command = command
	for _, s := range slices.Backward(c.settings) {
		if s.name != flag.Name {
			continue
		}
		if number, ok := s.value.(json.Number); ok {
			s.value = number.String() // as it would be typed
		}
		if s.value != nil {
			scanner := kong.Scan().PushTyped(s.value, kong.FlagValueToken)
			if err := flag.Mapper.Decode(&kong.DecodeContext{Value: flag.Value, Scan: scanner}, reflect.New(flag.Target.Type()).Elem()); err != nil {
				return nil, c.errorAt(s.offset, "%v", err)
			}
		}
		return s.value, nil
	}
	return nil, nil
}

// Validate refuses a key that is no flag of the command being run. Kong calls it after Resolve.
func (c *config) Validate(*kong.Application) error {
	flags := c.command.Flags()
	for _, s := range c.settings {
		if i := slices.IndexFunc(flags, func(flag *kong.Flag) bool { return flag.Name == s.name }); i < 0 {
			return c.errorAt(s.offset, "the configuration file sets %q, which is not a flag of `granary %s`", s.name, c.command.Command())
		} else if dir, isText := s.value.(string); isText && s.name == "dir" {
			if err := checkOnlyFolder(dir, flags[i].Target.String()); err != nil {
				return c.errorAt(s.offset, "%v", err)
			}
		}
	}
	return nil
}

// checkOnlyFolder refuses a node that would keep on its own disk what its file sends to a bucket, or start without
// the data that it has in its default folder.
func checkOnlyFolder(inFile, inUse string) error {
	const advice = `Copy the node's data to that "dir" and empty the other folder, or take "dir" out of the file`
	if inFile != inUse && strings.HasPrefix(inFile, s3.Scheme) {
		return errors.New(`the file sets "dir" to a bucket, and --dir names another folder: use the systemd unit of this release. ` + advice)
	}
	usual := os.Getenv("GRANARY_DIR")
	if left, _ := os.ReadDir(usual); len(left) > 0 && !areOneFolder(inUse, usual) {
		return fmt.Errorf(`the file sets "dir", and the default folder %s is not empty. %s`, usual, advice)
	}
	return nil
}

func areOneFolder(a, b string) bool {
	first, _ := os.Stat(a)
	second, _ := os.Stat(b)
	return a == b || os.SameFile(first, second)
}
