package hubapi

import (
	"net/http"
	"testing"
)

func TestTheNextPageIsFoundAmongOtherLinks(t *testing.T) {
	const other = `</static>; rel="preconnect"`
	for _, test := range []struct {
		links []string
		want  string
	}{
		{[]string{`<two>; rel="next"`}, "two"},
		{[]string{other, `<two>; rel="next"`}, "two"},
		{[]string{other + `, <two>; rel=next, ` + other}, "two"},
		{[]string{`<two>; title="more"; REL=Next`, other}, "two"},
		{[]string{`<two>; rel="prefetch next"`}, "two"},
		{[]string{other, `<two>; rel=next-archive`, `<one>; rel="prev"`}, ""},
		{nil, ""},
	} {
		if link, more := NextPage(&http.Response{Header: http.Header{"Link": test.links}}); link != test.want || more != (test.want != "") {
			t.Errorf("%q gives %q, %t", test.links, link, more)
		}
	}
}
