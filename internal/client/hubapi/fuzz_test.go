package hubapi

import (
	"strings"
	"testing"
)

func FuzzParseListing(f *testing.F) {
	sum, oid := strings.Repeat("a", 64), strings.Repeat("b", 40)
	f.Add(`[{"type":"directory","path":"d"},{"type":"file","path":"d/f","size":1,"oid":"` + oid + `","sha256":"` + sum + `"}]`)
	f.Add(`[{"type":"file","path":"f","size":1,"oid":"` + oid + `","lfs":{"oid":"` + sum + `"},"xetHash":"` + sum + `"}]`)
	f.Add(`[{"type":"file","oid":"` + oid[:18] + `/../` + oid[:18] + `","sha256":"` + sum + `"}]`)
	f.Fuzz(func(t *testing.T, body string) {
		files, _ := ParseFiles([]byte(body))
		for _, e := range files {
			if e.Size < 0 || e.ETag() == "" || strings.ContainsAny(e.SHA256+e.Oid, `./\`) {
				t.Fatalf("%+v was accepted", e)
			}
		}
	})
}
