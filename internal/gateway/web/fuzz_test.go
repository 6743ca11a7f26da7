package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/html"

	"granary/internal/catalog/files"
	"granary/internal/gateway/admin"
	"granary/internal/gateway/api"
	"granary/internal/gateway/hub"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/lfs"
	"granary/internal/gateway/oauth"
	"granary/internal/gateway/pullapi"
	"granary/internal/gateway/pushedblocks"
	"granary/internal/gateway/rollout"
	"granary/internal/gateway/xetapi/xetapitest"
	"granary/internal/must"
)

func FuzzMarkdownStaysInItsPlace(f *testing.F) {
	f.Add("# A\n[a](javascript:x) ![b](../c?d#e) <http://f> [^1]\n\n[^1]: g\n\n| a | b |\n|:-|-:|\n| `c` | ~~d~~ |\n\n- [x] e\n> 1. f")
	f.Add(markup + `<a href=" java&#9;script:x" name=n><svg><style></style></svg><input type=checkbox onclick=x><!-- --><textarea>`)
	f.Add("<table><caption><tr><td><div><b><p></b><ul><li><div><li></div><dl><dd><div><dt></div><h1><h2></section></article></div></table>")
	f.Add("<dd><div><dt>")
	// The real page, with a word in the card's place.
	b := browse(ingesttest.New(f))
	b.write(b.User("ann"), "main", "README.md", "CARD")
	before, _, _ := strings.Cut(b.visit(200, "ann", "/ann/model", "").Body.String(), "<p>CARD</p>")
	d := document{anchors: "c-", locate: func(view, to string) string { return "/" + view + "/" + url.PathEscape(path.Clean(to)) }}
	f.Fuzz(func(t *testing.T, source string) {
		out := string(d.render(source))
		var next *html.Node
		for n := range must.Get(html.Parse(strings.NewReader(before + out + "</article><footer>next</footer>"))).Descendants() {
			if n.Type == html.ElementNode && n.Data == "footer" {
				next = n
			}
		}
		if next == nil || next.PrevSibling == nil || next.PrevSibling.Data != "article" || next.FirstChild.Type != html.TextNode {
			t.Fatalf("%q reaches into the rest of the page", out)
		}
		for n := range next.PrevSibling.Descendants() {
			if n.Type == html.ElementNode && slices.Contains(strings.Fields("script style iframe object embed form svg math meta base link"), n.Data) {
				t.Fatalf("%q has a %s", out, n.Data)
			}
			for _, a := range n.Attr {
				script := (a.Key == "href" || a.Key == "src") && strings.HasPrefix(strings.ToLower(strings.Join(strings.Fields(a.Val), "")), "javascript:")
				if script || strings.HasPrefix(a.Key, "on") || a.Key == "style" || a.Key == "id" && !strings.HasPrefix(a.Val, d.anchors) {
					t.Fatalf("%q has %s=%q", out, a.Key, a.Val)
				}
			}
		}
	})
}

// recorder lets a download set its deadline.
type recorder struct{ *httptest.ResponseRecorder }

func (recorder) SetWriteDeadline(time.Time) error { return nil }

// Each line of a script is a request: its method, its target, and a header or a body, in which a tab ends a line. A new user
// sends them, with USER standing for their name. The hub must never blame itself, nor show what another user keeps private.
// The method COOKIE adds a cookie to the later requests, which then come from the stock client.
func FuzzRequests(f *testing.F) {
	const model, repo, private = "/USER/model", "/api/models/USER/model", "only ann may read this"
	rig, users, weights := ingesttest.New(f), 0, ingesttest.Noise(1, 20_000)
	auth, xet, ann := &api.Auth{Cluster: rig.Cluster}, xetapitest.New(rig), rig.User("ann")
	browser{rig, nil}.write(ann, "main", "README.md", private)
	own, anns := rig.Push(ann, weights), rig.Push(ann, append([]byte(private), weights...))
	const pull = "GET /api/pull/model/USER/model/"
	for _, file := range []files.Located{own, anns} {
		f.Add(fmt.Sprintf(pull+"recipes?held=false&outline=false&files=%[1]s\n"+pull+"frames/%[1]s/%[2]x?runs=0-20000\n"+pull+"marks/%[1]s/%[2]x?runs=0-20000\n"+
			pull+"patch/1/%[3]s?bases=%[1]s&segments=0-100-2-0-1-4,100-50-1-0-0-0\nGET "+model+"/info/lfs/objects/%[1]s Range:bytes=0-99\n"+
			"POST "+repo+`/lfs-files/batch {"deletions":{"sha":["%[1]s"],"rewriteHistory":true}}`, file.SHA256, file.Refs[0].Hash[:16], own.SHA256))
		f.Add(fmt.Sprintf(`POST /api/pull/model/USER/model/plans {"wanted":[{"sha256":"%[2]s","path":"a.bin"}],"held":[{"sha256":"%[1]s","path":"a.bin","layout":"a"}]}`+
			"\n"+pull+"recipes?files=%[1]s&passes=%.12[1]s.1.ffffffff.a", file.SHA256, own.SHA256))
	}
	const sender, summary = `{"step":"s","part":0,"sender":"AQEBAQEBAQEBAQEBAQEBAQ=="`, `{"key":"header","value":{"summary":"Upload folder using huggingface_hub"}}` + "\t"
	const partHeader = sender + `,"parts":2,"delete":["a/*"],"indexes":{"model.safetensors.index.json":["a"]}}` + "\t"
	const added = `{"key":"file","value":{"path":"model.safetensors.index.json","encoding":"base64","content":"YQ=="}}`
	for _, script := range []string{
		"GET /ann/model/raw/main/README.md\nGET /?q=only+%22may%22&tag=a&from=1\nGET /api/models?search=a&sort=lastModified&limit=1&cursor=1,2&expand=cardData",
		"GET " + repo + "/tree/main/a?recursive=1&expand=1&limit=1&cursor=YQ\nGET " + repo + "/commits/main?p=1&limit=1\nGET " + repo + "?blobs=1&expand=config&expand=safetensors",
		"POST " + repo + `/commit/main?create_pr=1 {"key":"header","value":{"summary":"s","parentCommit":""}}` + "\t" +
			`{"key":"file","value":{"path":"a/c","encoding":"base64","content":"YQ=="}}` +
			"\nPOST " + repo + `/discussions/1/comment {"comment":"*a*"}` + "\nGET " + model + "/discussions/1\nGET " + repo + "/discussions/1?diff=1\nPOST " + repo + "/discussions/1/merge {}",
		"POST " + repo + `/branch/a%2Fb {"startingPoint":"main"}` + "\nPOST " + repo + `/tag/main {"tag":"v1"}` + "\nDELETE " + repo + "/tag/v1\nGET " + model + "/info/refs?service=git-upload-pack",
		"POST " + repo + "/paths-info/main paths=a&paths=a%2Fb&expand=true\nPOST " + repo + `/preupload/main {"files":[{"path":"a","size":1,"sample":"YQ=="}],"gitIgnore":"[a]"}`,
		"GET " + model + "/resolve/main/a/b Range:bytes=1-2\nGET " + model + "/blob/main/README.md\nGET " + model + "/commit/main\nGET " + model + "/commits/main?from=1\nGET " + model + "/tree/main/a",
		"POST " + repo + `/super-squash/main {"message":"m"}` + "\nGET " + repo + "/lfs-files?limit=1\nPOST " + repo + `/duplicate {"repository":"USER/copy"}` + "\nPUT " + repo + `/settings {"private":false}`,
		`POST /api/repos/move {"fromRepo":"USER/model","toRepo":"USER/b"}` + "\n" + `DELETE /api/repos/delete {"organization":"USER","name":"b"}` + "\nPOST /api/granary/undo/list {}\n" + `POST /api/granary/undo/apply {"id":1,"as":"USER/c"}`,
		`POST /api/granary/tokens/create-scoped {"user":"USER","name":"n","lifetime_ns":9000000000000000000,"scope":["USER/model"]}` + "\n" + `POST /api/granary/tokens/list "USER"` + "\nGET /settings/tokens\nGET /settings/audit?from=1",
		`POST /api/granary/protections/set {"type":"model","repo":"USER/model","pattern":"m[a-z]*"}` + "\n" + `POST /api/granary/retain {"owner":"USER","dry_run":true,"rule":{"last":2,"within_ns":9000000000}}` + "\n" + `POST /api/granary/audit {"user":"USER","since":"2030-01-01T00:00:00Z"}`,
		"POST " + model + `/info/lfs/objects/batch {"operation":"upload","transfers":["basic","multipart"],"objects":[{"oid":"` + strings.Repeat("a", 64) + `","size":99999999999}]}`,
		`POST /api/validate-yaml {"content":"---\na: [b]\n---\n","repoType":"model"}` + "\nPOST /oauth/token grant_type=a&device_code=b\nPOST /settings/tokens name=a&days=1&scope=USER\nGET /login?next=/a",
		fmt.Sprint("POST ", repo, "/part/main?header=", len(partHeader), " ", partHeader, summary, added, "\nPOST ", repo, "/part-withdraw/main ", sender, "}"),
		`POST /api/release/model/USER/model {"tag":"v","revision":"main","request":1,"prepare":false}` + "\nGET /api/release/model/USER/model?tag=v&counts=1\n" +
			`POST /api/release/model/USER/model {"tag":"v","back":true,"request":2,"seen_serial":1,"seen_commit":"` + strings.Repeat("a", 40) + `"}`,
		`POST /api/buckets/USER/b {"private":true}` + "\n" + `POST /api/buckets/USER/b/batch {"type":"addFile","path":"a/b","xetHash":"` + strings.Repeat("0", 64) + `"}` +
			"\nGET /api/buckets/USER/b/tree/a?recursive=false&limit=1\n" + `POST /api/buckets/USER/b/paths-info {"paths":["a/b"]}` + "\nGET /buckets/USER/b/resolve/a/b\nGET /buckets/USER/b",
		"COOKIE gr_looked=__8\nCOOKIE gr_paths_0=gr_up_2_1.AAAA\nCOOKIE gr_up_1_1=heard\nCOOKIE gr_up_2_1=a.AAAA\nPOST " + repo + "/paths-info/main paths=a%2Fb\nPOST " + repo + "/commit/main?seen=1&seen=2 " + summary + added,
	} {
		f.Add(script)
	}
	hubAPI, operators := hub.New(hub.Config{Auth: auth, Files: rig.Store, Reader: rig.Reader, Hasher: rig.Hasher, Xet: xet, LFS: lfs.New(lfs.Config{Cluster: rig.Cluster, Secret: rig.Secret, Uploads: rig.Store, Xet: xet})}), admin.New(auth)
	hubAPI.Fallback = New(Config{Auth: auth, Files: rig.Store, Reader: rig.Reader, Operators: operators, SearchMemory: searchMemory})
	mux := api.NewMux()
	oauth.Register(mux, rig.Cluster)
	pulls := pullapi.New(auth, rig.Cache, rig.Reader, rig.Dedup, 1<<20)
	pulls.CodePlanes(8 << 20)
	pulls.GivePasses(rig.Secret)
	pulls.Register(mux)
	pulls.Release(mux, rollout.New(rig.Cluster, "gateway-0", "", 0))
	pulls.ServePatches(mux, rig.Secret, pushedblocks.New(rig.Cluster, rig.Reader, 1<<20))
	mux.Handle(admin.Prefix, operators)
	mux.Handle("/", hubAPI)
	f.Fuzz(func(t *testing.T, script string) {
		users++
		b, user := browser{new(*rig), nil}, fmt.Sprint("user-", users)
		b.T = t
		to := b.User(user)
		b.write(to, "main", "README.md", "# Card", "a/b", "text")
		b.Push(to, weights)
		cookies, agent := api.SessionCookie+"="+user, ""
		for _, line := range strings.SplitN(strings.ReplaceAll(script, "USER", user), "\n", 10) {
			parts := append(strings.SplitN(line, " ", 3), "", "")
			if parts[0] == "COOKIE" {
				cookies, agent = cookies+"; "+parts[1], "hf_hub/1.0"
				continue
			}
			r, err := http.NewRequestWithContext(t.Context(), parts[0], "http://hub.test"+parts[1], strings.NewReader(strings.ReplaceAll(parts[2], "\t", "\n")))
			if err != nil || strings.Contains(script, private) {
				continue
			}
			r.Header.Set("Authorization", "Bearer "+user)
			r.Header.Set("Cookie", cookies)
			r.Header.Set("User-Agent", agent)
			if r.Method == http.MethodGet {
				name, value, _ := strings.Cut(parts[2], ":")
				r.Header.Set(name, value)
			} else if !strings.HasPrefix(parts[2], "{") {
				r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
			}
			w := recorder{httptest.NewRecorder()}
			mux.ServeHTTP(w, r)
			t.Log(w.Code, line)
			if w.Code >= 500 && w.Code != http.StatusNotImplemented || strings.Contains(w.Body.String(), private) {
				t.Fatal(w.Body)
			}
		}
	})
}
