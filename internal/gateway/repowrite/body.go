package repowrite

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
	"path"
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
	"granary/internal/format/modelcard"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest"
	"granary/internal/gateway/memory"
)

// Limits of a commit's body.
const (
	MaxRegular     = 16 << 20 // one regular file, which is sent inside the body
	maxCommitLine  = MaxRegular/3*4 + 64<<10
	MaxCommitBody  = 2 << 30 // the whole body
	maxCommitPaths = 8 << 20 // bytes of all its paths
	// Files are stored in batches, which are full at this many bytes or this many files.
	storeEvery      = 8 << 20
	storeEveryFiles = 2048
)

// commitMemory is the most memory that reading a commit's body of the given length takes. That covers one line, its
// content both as text and decoded, a batch of files, the storing of that batch, and the command's changes.
func commitMemory(length int64) int64 {
	if length < 0 {
		length = MaxCommitBody
	}
	most := 2*min(length, maxCommitLine) + min(length, storeEvery+MaxRegular) + min(changesPerByte*length, changesMemory(trees.MaxChanges, maxCommitPaths+trees.MaxInlineSum))
	if length > trees.MaxInline {
		most += ingest.PutMemory(min(length, storeEvery+MaxRegular))
	}
	return most
}

// changesPerByte is the most that changesMemory can be for each byte of a body.
const changesPerByte = 16

// changesMemory covers a command's changes, and the copies of them that are made to send it.
func changesMemory(changes, bytes int) int64 { return int64(512*changes + 4*bytes) }

// commitBody turns the body of a commit, which has one JSON object on each line, into a command. Only tiny files stay
// in the command. The others are stored in batches as they arrive, so the memory that it takes is bounded.
type commitBody struct {
	ctx   context.Context // carries the request's memory account; may be nil if mostMemory is zero
	cmd   committing.MakeCommit
	kind  repos.RepoType
	store func(contents [][]byte) ([]files.FileInfo, error)
	find  func([]xet.Hash) ([]files.FileInfo, error)
	// shed, if set, takes the changes from the given one on that would change nothing out of cmd.
	shed func(from int) error
	// verbatim is set for an import, which must copy even a card that cannot be read. That gives no metadata.
	verbatim bool

	inline, paths int      // the bytes so far of the files that stay in the command, and of all paths
	weighed       int      // how many of the changes shed has seen and left
	metadata      string   // the YAML metadata of the last README
	batch         [][]byte // the contents of the files that are not stored yet
	batchChanges  []int    // for each of those, the index of its change
	batchBytes    int
	byHash        []byHash // the changes whose files are not found yet

	mostMemory      int64 // from commitMemory, or zero if the caller has reserved the memory already
	reserved        int64
	unread, longest int // bytes that have arrived and are not yet parsed, and the most that there have been
}

// reserve sets the request's reservation to what the body takes now, and more bytes for the next step.
func (b *commitBody) reserve(more int64) error {
	if b.mostMemory == 0 {
		return nil
	}
	b.reserved = b.memory() + more
	return memory.Grow(b.ctx, b.reserved, b.mostMemory)
}

// memory is what the body takes now: the scanner's buffer, one line's content both as text and decoded, the batch, and
// the changes so far.
func (b *commitBody) memory() int64 {
	return int64(4*b.longest+b.batchBytes) + changesMemory(len(b.cmd.Changes), b.paths+b.inline)
}

// arriving reserves memory for a commit's body as its bytes arrive, so a client that sends slowly ties up little.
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

// read reads the whole body into b.cmd.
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

// This does not compile if modelcard accepts more metadata than the catalog does.
const _ = uint(repos.MaxCardData - modelcard.MaxMetadata)

// finish parses the card, and gives back the memory that only reading needed.
func (b *commitBody) finish() error {
	ctx, parsing := cmp.Or(b.ctx, context.Background()), modelcard.ParseMemory(b.metadata)
	if err := b.reserve(int64(len(b.metadata)) + parsing); err != nil {
		return err
	}
	if err := memory.Use(ctx, int64(len(b.metadata))+parsing); err != nil {
		return err
	}
	card, data, err := modelcard.Parse(b.metadata, modelcard.Kind(b.kind))
	if err != nil && !b.verbatim {
		return InvalidCard(err)
	}
	b.cmd.Card, b.cmd.CardData = repos.Card{Tags: card.Tags, Pipeline: card.Pipeline, Library: card.Library}, data
	memory.Done(ctx, parsing)
	defer memory.Trim(ctx)
	return memory.Use(ctx, changesMemory(len(b.cmd.Changes), b.paths+b.inline+len(b.cmd.CardData)))
}

// InvalidCard is the refusal of a README whose metadata cannot be used.
func InvalidCard(why error) *api.Error {
	return api.Invalid("invalid metadata in %s: %.500v", repos.CardPath, why)
}

var errRegularSize = api.Errorf(http.StatusRequestEntityTooLarge, "a file inside a commit can have at most %d bytes: upload it by Xet or LFS", MaxRegular)

// GitignorePath is the file whose rules say what clients leave out of an upload.
const GitignorePath = ".gitignore"

// MustBeRegular reports whether the hub or git must be able to read a file's own content, and not just a pointer to it,
// and the file is not known to be too large for that.
func MustBeRegular(name string, size int64) bool {
	return size <= MaxRegular && (name == repos.CardPath || name == GitignorePath || path.Base(name) == trees.AttributesPath)
}

// change adds the change that one line asks for.
func (b *commitBody) change(line commitLine) (err error) {
	if len(b.cmd.Changes) == trees.MaxChanges {
		if err := b.makeRoom(); err != nil {
			return err
		}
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
		if v.Algo != "" && v.Algo != "sha256" && v.Algo != "xet" {
			return api.Invalid("%.1024q: a large file must be named by its sha256 or its xet hash", path)
		}
		c.Kind, c.Size = trees.Large, -1
		if v.Size != nil {
			c.Size = *v.Size
			if c.Size < 0 {
				return api.Invalid("%.1024q has a negative size", path)
			}
		}
		if !b.verbatim && MustBeRegular(path, c.Size) {
			return api.Invalid("%.1024q must be a regular file, and cannot be a copy of a large one: download that, and upload it", path)
		}
		if v.Algo != "xet" {
			c.SHA256, err = api.ParseSHA256(v.Oid)
		} else if hash, malformed := xet.ParseHash(v.Oid); malformed != nil {
			err = api.Invalid("%.80q is not a Xet hash", v.Oid)
		} else {
			b.byHash = append(b.byHash, byHash{len(b.cmd.Changes), hash})
		}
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
	if err == nil && (b.batchBytes >= storeEvery || len(b.batch) >= storeEveryFiles) {
		err = b.flush()
	}
	return err
}

// leastShed is the room that shedding must make, so that it is not done again for every few lines.
const leastShed = 500

// makeRoom is for a commit that has more paths than it may change.
func (b *commitBody) makeRoom() error {
	if err := b.flush(); err != nil {
		return err
	}
	if b.shed != nil {
		if err := b.shed(b.weighed); err != nil {
			return err
		}
	}
	b.weighed, b.paths, b.inline = len(b.cmd.Changes), 0, 0
	for _, c := range b.cmd.Changes {
		b.paths, b.inline = b.paths+len(c.Path), b.inline+len(c.Content)
	}
	if b.weighed > trees.MaxChanges-leastShed {
		return api.Errorf(http.StatusRequestEntityTooLarge, "a commit can change at most %d paths: upload a part at a time", trees.MaxChanges)
	}
	return nil
}

// regular decodes a file that is sent inside the body, and puts it into the change if it is tiny, or else into the
// batch.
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
	if len(content) > MaxRegular {
		return errRegularSize
	}
	if c.Path == repos.CardPath {
		if !utf8.Valid(content) && !b.verbatim {
			return api.Invalid("%s is not UTF-8, so clients could not read its metadata: save it as UTF-8", c.Path)
		}
		b.metadata = modelcard.Metadata(string(content))
	}
	if trees.FitsInline(catalog.Floor, c.Path, len(content), b.inline) {
		b.inline += len(content)
		c.Kind, c.Content = trees.Inline, content
		return nil
	}
	c.Kind, c.Oid = trees.Stored, gitobj.BlobOid(content)
	b.batch, b.batchChanges = append(b.batch, content), append(b.batchChanges, len(b.cmd.Changes))
	b.batchBytes += len(content)
	return nil
}

// flush stores the batch, and completes all the changes so far.
func (b *commitBody) flush() error {
	if err := b.findByHash(); err != nil || len(b.batch) == 0 {
		return err
	}
	if err := b.reserve(ingest.PutMemory(int64(b.batchBytes))); err != nil {
		return err
	}
	infos, err := b.store(b.batch)
	for i, info := range infos {
		b.cmd.Changes[b.batchChanges[i]].SHA256 = info.SHA256
	}
	b.batch, b.batchChanges, b.batchBytes = nil, nil, 0
	if err != nil {
		return err
	}
	return b.reserve(0)
}
