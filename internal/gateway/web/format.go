package web

import (
	"fmt"
	"html/template"
	"math"
	"path"
	"regexp"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"granary/internal/clock"
	"granary/internal/format/gitobj"
)

var helpers = template.FuncMap{
	"size":    func(n int64) string { return humanize.Bytes(uint64(max(n, 0))) },
	"count":   humanize.Comma,
	"ago":     func(t time.Time) string { return humanize.RelTime(t, clock.Now(), "ago", "from now") },
	"exact":   func(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05 UTC") },
	"seconds": func(s float64) time.Duration { return time.Duration(s) * time.Second },
	"short":   func(id gitobj.Oid) string { return id.String()[:7] },
	"base":    path.Base,
	"percent": percent,
	"share":   share,
	"plus":    func(a, b int) int { return a + b },
	"minus":   func(a, b int64) int64 { return a - b },
}

// percent rounds down, so that 100% means all.
func percent(part, whole int64) string {
	return fmt.Sprintf("%.0f%%", math.Floor(100*float64(max(part, 0))/float64(max(whole, 1))))
}

// share rounds up, so that a bound stays one.
func share(part, whole int64) string {
	return fmt.Sprint(math.Ceil(1000*float64(part)/float64(whole))/10, "%")
}

var plainWord = regexp.MustCompile(`^[\w./@:+=-]+$`)

// shellWord quotes a name that a user chose, so that a shell takes it as one word.
func shellWord(s string) string {
	if plainWord.MatchString(s) {
		return s
	}
	return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'"
}
