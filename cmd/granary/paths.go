package main

import (
	"fmt"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"granary/internal/client/hubcall"
	"granary/internal/s3"
)

// readPaths makes every flag that names a file or folder refuse a URL, and expand a leading ~, which no shell does after "=".
// The operating system would take both for relative paths, and data would fill a local folder named "s3:" or "~".
//
// Such a flag is known by its placeholder, FILE or DIR, or by one of kong's types for paths. Only a host's folder may be in a bucket.
func readPaths(parser *kong.Kong) error {
	var command string // of the flags that are visited next
	return kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
		if n, ok := node.(*kong.Node); ok {
			command = n.Path()
		}
		if flag, ok := node.(*kong.Flag); ok && (slices.Contains([]string{"FILE", "DIR"}, flag.PlaceHolder) ||
			slices.Contains([]string{"path", "existingdir", "existingfile"}, flag.Tag.Type)) {
			flag.Mapper = localPath{flag.Mapper, command == "node host" && flag.Name == "dir"}
		}
		return next(nil)
	})
}

var urlStart = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`)

// localPath checks a value as it was typed, before the flag's own mapper has made an absolute path of it.
type localPath struct {
	kong.Mapper
	orBucket bool
}

func (m localPath) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	value := ctx.Scan.Peek().String()
	if urlStart.MatchString(value) && (!m.orBucket || !strings.HasPrefix(value, s3.Scheme)) {
		return fmt.Errorf("%q is a URL, and this must be a path on this machine", value)
	}
	if inHome := hubcall.ExpandTilde(value); inHome != value {
		// Where a folder called ~ has that path, it may hold a node's data.
		if _, err := os.Lstat(value); err == nil {
			return fmt.Errorf("%q could be ./%s, which exists, or %s: write the one that you mean", value, value, inHome)
		}
		ctx.Scan.PushTyped(inHome, ctx.Scan.Pop().Type)
	}
	return m.Mapper.Decode(ctx, target)
}
