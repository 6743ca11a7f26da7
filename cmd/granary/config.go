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

	"github.com/alecthomas/kong"
)

// config gives flags their values from a file. Unlike kong's own reader, it refuses
// unknown keys, since a misspelt tls-cert must not mean plain HTTP, and each error names its line.
type config struct {
	path     string
	text     []byte
	settings []setting
}

type setting struct {
	name   string
	value  any
	offset int64 // in the file
}

func loadConfig(r io.Reader) (_ kong.Resolver, err error) {
	c := &config{path: r.(*os.File).Name()}
	if c.text, err = io.ReadAll(r); err != nil {
		return nil, err
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(c.text, new(any))); ok {
		return nil, c.errorAt(syntax.Offset, "%v", syntax)
	}
	dec := json.NewDecoder(bytes.NewReader(c.text))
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
func (c *config) Resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (value any, _ error) {
	for _, s := range slices.Backward(c.settings) {
		if s.name != flag.Name {
			continue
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

func (c *config) Validate(app *kong.Application) error {
	known := map[string]bool{}
	err := kong.Visit(app, func(v kong.Visitable, next kong.Next) error {
		if flag, ok := v.(*kong.Flag); ok {
			known[flag.Name] = true
		}
		return next(nil)
	})
	for _, s := range c.settings {
		if !known[s.name] {
			return c.errorAt(s.offset, "the configuration file sets %q, which is not a flag", s.name)
		}
	}
	return err
}
