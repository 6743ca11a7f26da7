package main

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"granary/internal/s3"
)

// refuseURLsAsPaths makes every flag that names a file or folder refuse a URL. The operating system would take
// s3://bucket/x for a relative path, and data that was meant for a bucket would fill a local folder named "s3:".
//
// Such a flag is known by its placeholder, FILE or DIR, or by one of kong's types for paths. Only a host's folder may be in a bucket.
func refuseURLsAsPaths(parser *kong.Kong) error {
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
	if value := ctx.Scan.Peek().String(); urlStart.MatchString(value) && (!m.orBucket || !strings.HasPrefix(value, s3.Scheme)) {
		return fmt.Errorf("%q is a URL, and this must be a path on this machine", value)
	}
	return m.Mapper.Decode(ctx, target)
}
