package download

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"mime"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/purging"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/bulksend"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/signed"
	"granary/internal/must"
	"granary/internal/upload"
)

// pullRig serves a file whose terms repeat and skip chunks of one bundle.
type pullRig struct {
	*ingesttest.Rig
	server     *Server
	url, token string
	data       []byte
	file       files.Located
}

func newPullRig(t *testing.T) *pullRig {
	r := &pullRig{Rig: ingesttest.New(t)}
	r.server = New(Config{Cluster: r.Cluster, Secret: r.Secret, Cache: r.Cache, Reader: r.Reader})
	mux := http.NewServeMux()
	r.server.Register(mux)
	for version, form := range map[int]Form{1: URLPerRange, 2: RangesPerURL} {
		mux.Handle(fmt.Sprintf("/v%d/{hash}", version), api.Handler(func(w http.ResponseWriter, req *http.Request) error {
			caller, _ := r.tokens().Open(strings.TrimPrefix(req.Header.Get("Authorization"), "Bearer "))
			return r.server.Reconstruct(w, req, caller, must.Get(xet.ParseHash(req.PathValue("hash"))), form)
		}))
	}
	listener := httptest.NewServer(mux)
	t.Cleanup(listener.Close)
	r.url = listener.URL

	to := r.User("ann")
	r.data, r.file = r.PushRearranged(to)
	r.token = r.tokenFor("ann", to.User, to.Repo)
	return r
}

// tokens stands in for the Xet API's tokens.
func (r *pullRig) tokens() signed.Codec[api.Admission] {
	return signed.New[api.Admission](r.Secret, "test")
}

func (r *pullRig) tokenFor(name string, user catalog.UserID, repo catalog.RepoID) string {
	return r.tokens().Sign(api.Admission{User: user, Repo: repo, Token: accounts.HashToken(name)})
}

func (r *pullRig) get(url, ranges string) ingesttest.Answer {
	return r.Download(url, ranges, r.token, !strings.Contains(url, dataPath))
}

func (r *pullRig) reconstruct(version int, ranges string) ingesttest.Answer {
	return r.get(fmt.Sprintf("%s/v%d/%s", r.url, version, r.file.Hash), ranges)
}

// plan is a reconstruction in the form RangesPerURL.
type plan struct {
	Skip    int                    `json:"offset_into_first_range"`
	Terms   []planTerm             `json:"terms"`
	Bundles map[string][]planFetch `json:"xorbs"`
}

// plan reads either version of a reconstruction as the second.
func (r *pullRig) plan(version int, ranges string) plan {
	var p struct {
		plan
		Info map[string][]struct {
			Chunks interval `json:"range"`
			URL    string   `json:"url"`
			Bytes  interval `json:"url_range"`
		} `json:"fetch_info"`
	}
	p.Bundles = map[string][]planFetch{}
	must.Do(json.Unmarshal(r.reconstruct(version, ranges).Body, &p))
	for name, fetches := range p.Info {
		for _, f := range fetches {
			p.Bundles[name] = append(p.Bundles[name], planFetch{f.URL, []planRange{{f.Chunks, f.Bytes}}})
		}
	}
	return p.plan
}

func (i interval) text() string { return fmt.Sprintf("%d-%d", i.Start, i.End) }

// assemble does what a client does with a plan, and returns the chunks in file order.
func (r *pullRig) assemble(p plan) (out [][]byte) {
	chunks := map[string][]byte{}
	for name, fetches := range p.Bundles {
		for _, f := range fetches {
			for _, part := range f.Ranges {
				frames := r.get(f.URL, part.Bytes.text()).Body
				for i := part.Chunks.Start; i < part.Chunks.End; i++ {
					n := must.Get(xet.ParseFrameHeader(frames)).Len
					chunks[fmt.Sprint(name, i)], frames = must.Get(new(xet.Decoder).Append(nil, frames[:n])), frames[n:]
				}
				if len(frames) > 0 {
					r.T.Fatalf("%d bytes after the last chunk", len(frames))
				}
			}
		}
	}
	for _, t := range p.Terms {
		for i := t.Chunks.Start; i < t.Chunks.End; i++ {
			chunk := chunks[fmt.Sprint(t.Hash, i)]
			out, t.Size = append(out, chunk), t.Size-len(chunk)
		}
		if t.Size != 0 {
			r.T.Fatalf("a term's length is out by %d", t.Size)
		}
	}
	return out
}

func TestReconstructionCoversExactlyItsRange(t *testing.T) {
	r, rng := newPullRig(t), rand.New(rand.NewPCG(1, 2))
	size, boundary := len(r.data), int(r.file.Terms[0].Size)
	ranges := []interval{{0, size - 1}, {0, 0}, {size - 1, size + 1000}, {boundary - 1, boundary - 1}, {boundary, boundary}, {boundary - 1, boundary}}
	for range 10 {
		from := rng.IntN(size)
		ranges = append(ranges, interval{from, from + rng.IntN(size/2)})
	}
	for i, want := range ranges {
		if i%3 == 0 {
			r.Cache.Drop()
		}
		p := r.plan(1+i%2, want.text())
		chunks, data := r.assemble(p), r.data[want.Start:min(want.End+1, size)]
		got := bytes.Join(chunks, nil)[p.Skip:]
		if !bytes.HasPrefix(got, data) || p.Skip >= len(chunks[0]) || len(got)-len(data) >= len(chunks[len(chunks)-1]) {
			t.Fatalf("bytes %s: got %d after skipping %d", want.text(), len(got), p.Skip)
		}
	}
	for ranges, status := range map[string]int{"": 200, "-5": 200, fmt.Sprint(size, "-"): 416, "5-4": 400, "x": 400, "0-1,5-6": 400} {
		if got := r.reconstruct(2, ranges).Status; got != status {
			t.Errorf("bytes=%s: status %d, not %d", ranges, got, status)
		}
	}
	bob := r.User("bob")
	r.token = r.tokenFor("bob", bob.User, bob.Repo)
	if r.reconstruct(2, "").Status != http.StatusNotFound {
		t.Error("a token for another repository opened the file")
	}
}

// twoRanges returns the URL of the old bundle, of which the file skips the middle.
func (r *pullRig) twoRanges() planFetch {
	p := r.plan(2, "")
	f := p.Bundles[p.Terms[0].Hash][0]
	if len(f.Ranges) != 2 {
		r.T.Fatalf("the old bundle has ranges %v", f.Ranges)
	}
	return f
}

// stored reads chunks of the old bundle without a URL.
func (r *pullRig) stored(chunks interval) (frames []byte) {
	ctx, ref := r.T.Context(), r.file.Refs[0]
	table := must.Get(r.Cache.Table(ctx, ref))
	must.Do(r.Cache.Send(ctx, ref, table.Offset(chunks.Start), table.Offset(chunks.End), func(b []byte, _ bulksend.Extent) error {
		frames = append(frames, b...)
		return nil
	}))
	return frames
}

func TestEveryRangeOfAURLHoldsOnlyItsOwnChunks(t *testing.T) {
	r := newPullRig(t)
	f := r.twoRanges()
	own, seam := slices.Concat(r.stored(f.Ranges[0].Chunks), r.stored(f.Ranges[1].Chunks)), f.Ranges[1].Bytes.Start
	if !bytes.Equal(r.get(f.URL, "").Body, own) {
		t.Error("the whole of the URL is not its chunks end to end")
	}
	for _, asked := range []interval{{0, 0}, {0, seam}, {seam - 1, seam}, {seam, seam}, {seam - 1000, len(own) + 1000}} {
		got, end := r.get(f.URL, asked.text()), min(asked.End+1, len(own))
		if !bytes.Equal(got.Body, own[asked.Start:end]) || got.Header.Get("Content-Range") != fmt.Sprintf("bytes %d-%d/%d", asked.Start, end-1, len(own)) {
			t.Errorf("bytes %s: status %d, and %d bytes as %s", asked.text(), got.Status, len(got.Body), got.Header.Get("Content-Range"))
		}
	}
	if got := r.get(f.URL, fmt.Sprint(len(own), "-")); got.Status != http.StatusRequestedRangeNotSatisfiable {
		t.Errorf("past the end: status %d", got.Status)
	}

	// Other chunks of the same bundle have another path, which these claims do not open.
	p := r.plan(2, "1000000-1000000")
	other := p.Bundles[p.Terms[0].Hash][0].URL
	if got := r.get(strings.Replace(f.URL, pathOf(f.URL), pathOf(other), 1), "0-0"); got.Status != http.StatusUnauthorized {
		t.Errorf("the path of other chunks: status %d", got.Status)
	}
}

func TestSignedURLOpensOnlyItsRanges(t *testing.T) {
	r := newPullRig(t)
	f := r.twoRanges()
	first, second := f.Ranges[0].Bytes, f.Ranges[1].Bytes

	both := r.get(f.URL, first.text()+","+second.text())
	_, params, _ := mime.ParseMediaType(both.Header.Get("Content-Type"))
	parts := multipart.NewReader(bytes.NewReader(both.Body), params["boundary"])
	for _, want := range []interval{first, second} {
		part, alone := must.Get(parts.NextPart()), r.get(f.URL, want.text())
		if !bytes.Equal(must.Get(io.ReadAll(part)), alone.Body) || part.Header.Get("Content-Range") != alone.Header.Get("Content-Range") {
			t.Fatalf("part %s differs from the same range alone", want.text())
		}
	}

	otherBundle := strings.Replace(f.URL, pathOf(f.URL), pathOf(r.plan(2, "").Bundles[r.file.Bundles[1].String()][0].URL), 1)
	for name, c := range map[string]struct {
		got  ingesttest.Answer
		want int
	}{
		"cut short":    {r.get(f.URL[:len(f.URL)-1], first.text()), http.StatusUnauthorized},
		"other bundle": {r.get(otherBundle, first.text()), http.StatusUnauthorized},
		"expired":      {r.get(r.resigned(f.URL, func(p *urlClaims) { p.Expires = time.Now().Unix() - 1 }), first.text()), http.StatusGone},
	} {
		if c.got.Status != c.want {
			t.Errorf("%s: status %d, want %d", name, c.got.Status, c.want)
		}
	}
}

func TestFailureAfterTheHeaderBreaksTheConnection(t *testing.T) {
	listener := httptest.NewServer(api.Handler(func(w http.ResponseWriter, r *http.Request) error {
		out := &api.Download{W: w, R: r, Status: http.StatusOK}
		_, err := out.Write(make([]byte, 1<<20))
		return out.Finish(errors.Join(err, bundleread.ErrUnreadable))
	}))
	defer listener.Close()
	resp, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, listener.URL, nil)))
	if err == nil {
		defer resp.Body.Close()
		_, err = io.ReadAll(resp.Body)
	}
	if err == nil {
		t.Fatal("the response ended as if it were whole")
	}
}

func FuzzParseRanges(f *testing.F) {
	for _, header := range []string{"bytes=0-", "bytes=-3", "bytes=1-2, 5-18446744073709551615"} {
		f.Add(header, uint32(100))
	}
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		ranges, _ := parseRanges(header, int64(size)+1)
		for _, r := range ranges {
			if r.From < 0 || r.From >= r.To || r.To > int64(size)+1 {
				t.Fatalf("%q gave %+v", header, r)
			}
		}
	})
}

// purge leaves nothing for a push to build on.
func (r *pullRig) purge() upload.Target {
	to := upload.Target{User: ingesttest.Get(r.Rig, accounts.GetAccount{Name: "ann"}).ID, Repo: r.file.Repo}
	var all []catalog.SHA256
	for _, f := range ingesttest.Get(r.Rig, largefiles.ListLargeFiles{Repo: to.Repo}).Files {
		all = append(all, f.SHA256)
	}
	ingesttest.Do(r.Rig, purging.Purge{User: to.User, Repo: to.Repo, SHA256s: all})
	return to
}

// pushAnew brings the purged file back with other terms.
func (r *pullRig) pushAnew(to upload.Target) {
	if again := r.Push(to, r.data); again.Hash != r.file.Hash || slices.Equal(again.Terms, r.file.Terms) {
		r.T.Fatalf("the file came back as %+v", again.Terms)
	}
}

func TestAFileOfScrapsIsReadAsFrames(t *testing.T) {
	r := newPullRig(t)
	to, old := r.User("bob"), ingesttest.Noise(3, 24<<20)
	r.Push(to, old)
	r.data = nil
	for part := range slices.Chunk(old, 3<<20) {
		r.data = append(r.data, part[:1<<20]...)
	}
	r.file, r.token = r.Push(to, r.data), r.tokenFor("bob", to.User, to.Repo)
	r.Cache.Drop()
	before := r.Cache.Stats().FromOrigin
	if !bytes.Equal(bytes.Join(r.assemble(r.plan(2, "")), nil), r.data) {
		t.Error("the file came back with other bytes")
	}
	if loaded := r.Cache.Stats().FromOrigin - before; loaded > int64(len(r.data))*11/10 {
		t.Errorf("%d bytes were loaded for a file of %d", loaded, len(r.data))
	}
}

func TestEveryFileThatIsAcceptedCanBeDescribed(t *testing.T) {
	for _, terms := range []int{files.MaxInlineTerms, 1 << 20} {
		for _, bundles := range []int{1, 128, files.MaxFileBundles} {
			need := reconstructionMemory(terms, terms, bundles) + fileread.TermSize*int64(terms)
			if allowed := fileread.DescriptionMemory(terms, bundles, 0); need > allowed {
				t.Errorf("%d terms in %d bundles take %d bytes, and an upload allows for %d", terms, bundles, need, allowed)
			}
		}
	}
}

func TestAFileOfVeryManyTermsIsDescribedWithinOneUsersMemory(t *testing.T) {
	const times = 10_000
	r := newPullRig(t)
	file := r.file
	file.Terms, file.Size = slices.Repeat(file.Terms, times), file.Size*times
	ctx, account := memory.Open(t.Context(), memory.NewBudget(16<<20), time.Minute)
	defer account.Close()
	made, err := r.server.reconstruct(ctx, api.Admission{}, file, byteRange{To: file.Size})
	if err != nil {
		t.Fatal(err)
	}
	var text bytes.Buffer
	made.writeJSON(&text, RangesPerURL, func(urlClaims) string { return "" })
	var got plan
	must.Do(json.Unmarshal(text.Bytes(), &got))
	once := r.plan(2, "")
	if !slices.Equal(got.Terms, slices.Repeat(once.Terms, times)) {
		t.Errorf("there are %d terms, or other ones", len(got.Terms))
	}
	for name, fetches := range once.Bundles {
		if !slices.Equal(got.Bundles[name][0].Ranges, fetches[0].Ranges) {
			t.Errorf("bundle %s has the ranges %v", name, got.Bundles[name])
		}
	}
}
