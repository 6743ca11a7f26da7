// Package lfs serves the Git LFS protocol. A file is uploaded whole or in parts. The hub cuts it into chunks
// itself, so it shares storage with files that came through Xet.
//
// A batch request gets a signed upload URL for each object that the caller cannot already read. The URL works on
// any gateway. Parts may arrive in any order, and each is chunked as it arrives. When the client completes the
// upload, the hub joins the parts. It reads them once more to compute the SHA-256, unless they all came to this
// gateway in order.
package lfs

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
	"granary/internal/clock"
	"granary/internal/gateway/api"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/ingest"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/signed"
	"granary/internal/gateway/xetapi"
	"granary/internal/rpc"
	"granary/internal/upload"
)

const (
	maxObjects   = 1000 // in one batch, unless it is an upload by Xet
	maxBatchBody = 1 << 20
	// xetObjectMemory covers one object of a batch by Xet, whose answer repeats the token for each.
	xetObjectMemory = 3 << 10
	// A part has the size of a bundle, or more if the batch would otherwise need too many URLs.
	minPartSize   = 64 << 20
	maxBatchParts = 10_000
	// urlLife is long enough for the slowest batch, since the stock client asks for all its URLs
	// before it uploads.
	urlLife = 7 * 24 * time.Hour
)

// Config is what a gateway gives its Server.
type Config struct {
	Cluster *remote.Client
	Secret  *rpc.Signing
	Uploads *ingest.Store
	// Xet issues the tokens for clients that would rather upload through the Xet API.
	Xet *xetapi.Server
}

// Server is the LFS API of one gateway.
type Server struct {
	cluster *remote.Client
	uploads *ingest.Store
	xet     *xetapi.Server
	tickets signed.Codec[ticket]
}

// New returns a Server.
func New(cfg Config) *Server {
	return &Server{cluster: cfg.Cluster, uploads: cfg.Uploads, xet: cfg.Xet, tickets: signed.New[ticket](cfg.Secret, "lfs upload")}
}

type batchRequest struct {
	Operation string   `json:"operation"`
	Transfers []string `json:"transfers"`
	HashAlgo  string   `json:"hash_algo"`
	Ref       struct {
		Name string `json:"name"`
	} `json:"ref"`
	Objects []object `json:"objects"`
}

type object struct {
	OID     string            `json:"oid"`
	Size    int64             `json:"size"`
	Actions map[string]action `json:"actions,omitempty"` // none for an object that is stored
	Error   *objectError      `json:"error,omitempty"`
}

type action struct {
	Href   string            `json:"href"`
	Header map[string]string `json:"header,omitempty"`
}

type objectError struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

// parseOID parses an object's SHA-256. It refuses all zeros too, which to ingest.Input would mean that any bytes
// will do.
func parseOID(text string) (catalog.SHA256, error) {
	sum, err := api.ParseSHA256(text)
	if err != nil || sum == (catalog.SHA256{}) {
		return sum, api.Errorf(http.StatusUnprocessableEntity, "%.80q is not a SHA-256", text)
	}
	return sum, nil
}

// mostObjects is how many objects the batch may have. The Rust crate names all the large files of a commit in one. It uploads by
// Xet, for which no file needs URLs of its own.
func (b batchRequest) mostObjects() int {
	if b.Operation == "upload" && slices.Contains(b.Transfers, "xet") {
		return trees.MaxChanges
	}
	return maxObjects
}

func (b batchRequest) check() (sums []catalog.SHA256, total int64, _ error) {
	switch {
	case b.Operation != "upload" && b.Operation != "download":
		return nil, 0, api.Errorf(http.StatusUnprocessableEntity, "the operation must be upload or download")
	case b.HashAlgo != "" && b.HashAlgo != "sha256" && b.HashAlgo != "sha_256":
		return nil, 0, api.Errorf(http.StatusConflict, "the only hash is sha256")
	case len(b.Objects) > b.mostObjects():
		return nil, 0, api.Errorf(http.StatusRequestEntityTooLarge, "a batch may have at most %d objects", b.mostObjects())
	case len(b.Ref.Name) > 1024:
		return nil, 0, api.Errorf(http.StatusUnprocessableEntity, "the ref's name is too long")
	}
	for _, o := range b.Objects {
		sum, err := parseOID(o.OID)
		if err != nil {
			return nil, 0, err
		}
		if o.Size < 0 || o.Size > upload.MaxFileSize {
			return nil, 0, api.Errorf(http.StatusUnprocessableEntity, "a file may have 0 to %d bytes, not %d", upload.MaxFileSize, o.Size)
		}
		sums, total = append(sums, sum), total+o.Size
	}
	return sums, total, nil
}

// Batch answers R.git/info/lfs/objects/batch for a caller who may read the repository. Readers may
// upload too, because the batch cannot tell whether that is for a pull request.
func (s *Server) Batch(w http.ResponseWriter, r *http.Request, caller api.Caller, repo repos.Repo) error {
	var req batchRequest
	if err := api.ReadFileList(w, r, maxBatchBody, &req); err != nil {
		return err
	}
	sums, total, err := req.check()
	if err != nil {
		return err
	}
	if req.Operation == "download" {
		objects, err := s.downloads(r, repo, req.Objects, sums)
		if err != nil {
			return err
		}
		return reply(w, "basic", objects)
	}
	if err := caller.MayChange(); err != nil {
		return err
	}
	if err := memory.Use(r.Context(), int64(xetObjectMemory*max(len(sums)-maxObjects, 0))); err != nil {
		return err
	}
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	t := ticket{Caller: api.NewAdmission(r, caller, repo), Rev: req.Ref.Name, Expires: clock.Now().Add(urlLife).Unix()}
	stored, err := s.uploads.Find(ctx, t.Caller.Target(t.Rev), sums)
	if err != nil {
		return err
	}
	// Only the first of several equal objects is asked for. The stock client would send one open file for all, in several threads at once.
	missing, wanted := int64(0), map[catalog.SHA256]int{}
	for i, o := range req.Objects {
		if _, again := wanted[sums[i]]; !again && stored[i].SHA256 != sums[i] {
			wanted[sums[i]] = i
			missing += o.Size
		}
	}
	if err := api.CheckQuota(api.Lookup{Request: r, Cluster: s.cluster}, caller, repo, missing); err != nil {
		return err
	}
	if err := s.addWantedAgain(ctx, req.Objects, stored, wanted); err != nil {
		return err
	}

	transfer, actionFor := "basic", func(t ticket) action { return action{Href: s.url(r, t, 0)} }
	if slices.Contains(req.Transfers, "xet") {
		header, err := s.xet.WriteHeaders(r, caller, repo, t.Rev)
		if err != nil {
			return err
		}
		href := api.BaseURL(r) + repo.APIPath() + "/xet-write-token/" + url.PathEscape(cmp.Or(t.Rev, "main"))
		if repos.AccessOf(caller.Bearer.Identity, repo) < accounts.Write {
			href += "?create_pr=1" // a reader can only be uploading for a pull request
		}
		transfer, actionFor = "xet", func(ticket) action { return action{href, header} }
	} else if slices.Contains(req.Transfers, "multipart") {
		transfer, actionFor = "multipart", func(t ticket) action { return s.multipart(r, t, max(minPartSize, total/maxBatchParts)) }
	}

	objects := make([]object, len(sums))
	for i, o := range req.Objects {
		objects[i] = object{OID: o.OID, Size: o.Size}
		first, isWanted := wanted[sums[i]]
		if isWanted && first == i {
			t.SHA256, t.Size = sums[i], o.Size
			objects[i].Actions = map[string]action{"upload": actionFor(t)}
		} else if !isWanted && stored[i].Size != o.Size {
			objects[i].Error = &objectError{http.StatusUnprocessableEntity, fmt.Sprintf(
				"the file changed during upload: that SHA-256 belongs to %d bytes, not %d", stored[i].Size, o.Size)}
		}
	}
	return reply(w, transfer, objects)
}

// addWantedAgain adds to wanted the stored objects whose upload may heal other files. wanted has each one's place in the batch.
func (s *Server) addWantedAgain(ctx context.Context, objects []object, stored []files.FileInfo, wanted map[catalog.SHA256]int) error {
	places := map[catalog.SHA256]int{}
	for i, f := range slices.Backward(stored) {
		if f != (files.FileInfo{}) && f.Size == objects[i].Size {
			places[f.SHA256] = i
		}
	}
	for batch := range slices.Chunk(slices.Collect(maps.Keys(places)), dedup.SumsPerQuery) {
		sums, err := remote.ReadEach(ctx, s.cluster, batch, func(some []catalog.SHA256) catalog.Query[[]catalog.SHA256] {
			return files.WantedAgain{SHA256s: some}
		})
		if err != nil {
			return err
		}
		for _, sum := range sums {
			wanted[sum] = places[sum]
		}
	}
	return nil
}

func reply(w http.ResponseWriter, transfer string, objects []object) error {
	w.Header().Set("Content-Type", "application/vnd.git-lfs+json")
	return api.JSON(w, http.StatusOK, map[string]any{"transfer": transfer, "objects": objects})
}

func (s *Server) multipart(r *http.Request, t ticket, partSize int64) action {
	if t.Size <= partSize {
		return action{Href: s.url(r, t, 0)}
	}
	t.PartSize = partSize
	a := action{s.url(r, t, 0), map[string]string{"chunk_size": strconv.FormatInt(partSize, 10)}}
	for n := 1; n <= t.parts(); n++ {
		a.Header[strconv.Itoa(n)] = s.url(r, t, n)
	}
	return a
}
