package hub

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"regexp"
	"strings"
	"unicode/utf8"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest"
	"granary/internal/gateway/memory"
)

// Limits of a commit's body.
const (
	maxRegular     = 16 << 20 // one file sent inside it
	maxCommitLine  = maxRegular/3*4 + 64<<10
	maxCommitBody  = 2 << 30
	maxCommitPaths = 8 << 20 // bytes of all its paths
	// Files wait to be stored together until they have this many bytes, or are this many.
	storeEvery      = 8 << 20
	storeEveryFiles = 2048
)

// commitMemory is the most that reading a commit's body of the given length takes: a line, its
// content as text and decoded, the files that wait to be stored, the storing, and the changes.
func commitMemory(length int64) int64 {
	if length < 0 {
		length = maxCommitBody
	}
	most := 2*min(length, maxCommitLine) + min(length, storeEvery+maxRegular) + min(changesPerByte*length, changesMemory(trees.MaxChanges, maxCommitPaths+trees.MaxInlineSum))
	if length > trees.MaxInline {
		most += ingest.PutMemory(min(length, storeEvery+maxRegular))
	}
	return most
}

// changesPerByte is the most that changesMemory can be for each byte of a body.
const changesPerByte = 16

// changesMemory covers a command's changes, and the copies of them that are made to send it.
func changesMemory(changes, bytes int) int64 { return int64(512*changes + 4*bytes) }

// commitBody turns the lines of a commit into a command. Only tiny files stay in
// the command; the others go to store as they arrive, so memory stays bounded.
type commitBody struct {
	ctx     context.Context // has the request's memory account; may be nil
	cmd     committing.MakeCommit
	kind    repos.RepoType
	version catalog.Version
	store   func(contents [][]byte) ([]files.FileInfo, error)

	inline, paths int      // bytes so far
	metadata      string   // of the last README
	waiting       [][]byte // for store
	waitingFor    []int    // the index of each one's change
	waitingBytes  int

	mostMemory      int64 // from commitMemory; zero if the body's memory is reserved already
	reserved        int64
	unread, longest int // bytes that have arrived and are not yet parsed, and the most that there have been
}

// reserve holds memory for what has arrived of the body, and some more for the next step.
func (b *commitBody) reserve(more int64) error {
	if b.mostMemory == 0 {
		return nil
	}
	b.reserved = b.memory() + more
	return memory.Grow(b.ctx, b.reserved, b.mostMemory)
}

// memory covers the scanner's buffer, a line's content as text and decoded, and what is kept.
func (b *commitBody) memory() int64 {
	return int64(4*b.longest+b.waitingBytes) + changesMemory(len(b.cmd.Changes), b.paths+b.inline)
}

// arriving is a commit's body that reserves memory as it is read.
type arriving struct {
	io.Reader
	body *commitBody
}

func (a arriving) Read(p []byte) (int, error) {
	n, err := a.Reader.Read(p[:min(len(p), 64<<10)])
	b := a.body
	b.unread += n
	b.longest = max(b.longest, b.unread)
	if b.memory() > b.reserved {
		if err := b.reserve(b.memory() / 4); err != nil {
			return 0, err
		}
	}
	return n, err
}

type commitLine struct {
	Key   string
	Value struct {
		Summary, Description, ParentCommit string
		Path, Algo, Oid, Encoding          string
		Content                            *string
		Size                               *int64
	}
}

var parentPattern = regexp.MustCompile(`^([0-9a-fA-F]{5,40})?$`)

func (b *commitBody) read(body io.Reader) error {
	lines := bufio.NewScanner(arriving{body, b})
	lines.Buffer(nil, maxCommitLine)
	headed := false
	for lines.Scan() {
		b.unread -= len(lines.Bytes()) + 1
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		if !utf8.Valid(lines.Bytes()) {
			return api.BadBody(cmp.Or(lines.Err(), errors.New("a line is not UTF-8")))
		}
		var line commitLine
		if err := json.Unmarshal(lines.Bytes(), &line); err != nil {
			return api.BadBody(errors.Join(lines.Err(), err))
		}
		switch v := line.Value; {
		case headed == (line.Key == "header"):
			return api.Invalid("a commit must start with its one header line")
		case headed:
			if err := b.change(line); err != nil {
				return err
			}
		case !parentPattern.MatchString(v.ParentCommit):
			return api.Invalid("parentCommit must be 5 to 40 hexadecimal digits")
		case len(v.Summary)+len(v.Description) > revisions.MaxMessage:
			return api.Invalid("a commit's message can have at most %d bytes", revisions.MaxMessage)
		default:
			headed, b.cmd.Summary, b.cmd.Description, b.cmd.Parent = true, v.Summary, v.Description, v.ParentCommit
		}
	}
	switch err := lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return errRegularSize
	case err != nil:
		return api.BadBody(err)
	case !headed:
		return api.Invalid("a commit must start with its one header line")
	}
	if err := b.flush(); err != nil {
		return err
	}
	return b.finish()
}

// finish parses the card, and gives back the memory that only reading needed.
func (b *commitBody) finish() error {
	ctx, parsing := cmp.Or(b.ctx, context.Background()), cardMemory(b.metadata)
	if err := b.reserve(int64(len(b.metadata)) + parsing); err != nil {
		return err
	}
	if err := memory.Use(ctx, int64(len(b.metadata))+parsing); err != nil {
		return err
	}
	// The client has had the card validated. A card that is malformed anyway is committed, but gives
	// the repository no metadata.
	b.cmd.Card, b.cmd.CardData, _ = parseCard(b.metadata, b.kind)
	memory.Done(ctx, parsing)
	defer memory.Trim(ctx)
	return memory.Use(ctx, changesMemory(len(b.cmd.Changes), b.paths+b.inline+len(b.cmd.CardData)))
}

var errRegularSize = api.Errorf(http.StatusRequestEntityTooLarge, "a file inside a commit can have at most %d bytes: upload it by Xet or LFS", maxRegular)

func (b *commitBody) change(line commitLine) (err error) {
	if len(b.cmd.Changes) == trees.MaxChanges {
		return api.Errorf(http.StatusRequestEntityTooLarge, "a commit can change at most %d paths: use `hf upload-large-folder`", trees.MaxChanges)
	}
	v := line.Value
	c, path := trees.Change{Path: v.Path}, v.Path
	b.paths += len(path)
	if b.paths > maxCommitPaths {
		return api.Errorf(http.StatusRequestEntityTooLarge, "a commit's paths can have at most %d bytes together: split it", maxCommitPaths)
	}
	switch line.Key {
	case "deletedFile", "deletedFolder":
		path = strings.TrimSuffix(path, "/")
		if line.Key == "deletedFolder" {
			c.Path = path + "/"
		}
	case "lfsFile":
		if v.Algo != "" && v.Algo != "sha256" {
			return api.Invalid("%.1024q: a large file must be named by its sha256", path)
		}
		c.Kind, c.Size = trees.Large, -1
		if v.Size != nil {
			c.Size = *v.Size
			if c.Size < 0 {
				return api.Invalid("%.1024q has a negative size", path)
			}
		}
		c.SHA256, err = api.ParseSHA256(v.Oid)
		if path == repos.CardPath {
			b.metadata = ""
		}
	case "file":
		if v.Content == nil {
			return api.Invalid("%.1024q has no content", path)
		}
		err = b.regular(&c, *v.Content, v.Encoding)
	default:
		return api.Invalid("a commit has no line of kind %.40q", line.Key)
	}
	if err == nil {
		err = trees.CheckPath(path)
	}
	b.cmd.Changes = append(b.cmd.Changes, c)
	if err == nil && (b.waitingBytes >= storeEvery || len(b.waiting) >= storeEveryFiles) {
		err = b.flush()
	}
	return err
}

func (b *commitBody) regular(c *trees.Change, text, encoding string) (err error) {
	var content []byte
	switch encoding {
	case "base64":
		if content, err = base64.StdEncoding.DecodeString(text); err != nil {
			return api.Invalid("the content of %.1024q is not base64: %v", c.Path, err)
		}
	case "", "utf-8":
		content = []byte(text)
	default:
		return api.Invalid("unknown encoding %.40q", encoding)
	}
	if len(content) > maxRegular {
		return errRegularSize
	}
	if c.Path == repos.CardPath {
		b.metadata = metadataOf(string(content))
	}
	if trees.FitsInline(b.version, c.Path, len(content), b.inline) {
		b.inline += len(content)
		c.Kind, c.Content = trees.Inline, content
		return nil
	}
	c.Kind, c.Oid = trees.Stored, gitobj.BlobOid(content)
	b.waiting, b.waitingFor = append(b.waiting, content), append(b.waitingFor, len(b.cmd.Changes))
	b.waitingBytes += len(content)
	return nil
}

func (b *commitBody) flush() error {
	if len(b.waiting) == 0 {
		return nil
	}
	if err := b.reserve(ingest.PutMemory(int64(b.waitingBytes))); err != nil {
		return err
	}
	infos, err := b.store(b.waiting)
	for i, info := range infos {
		b.cmd.Changes[b.waitingFor[i]].SHA256 = info.SHA256
	}
	b.waiting, b.waitingFor, b.waitingBytes = nil, nil, 0
	if err != nil {
		return err
	}
	return b.reserve(0)
}
