package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"

	"github.com/dustin/go-humanize"

	"granary/internal/client/admincall"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
)

// report is embedded by commands that print for people or, with --json, for scripts.
type report struct {
	admincall.Client
	JSON bool `help:"Print JSON."`
}

// print shows v, unless getting it failed.
func (r report) print(v any, err error, forPeople func(*table)) error {
	if err != nil {
		return err
	}
	if r.JSON {
		return printJSON(v)
	}
	t := newTable()
	forPeople(t)
	return t.Flush()
}

func printJSON(v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err == nil {
		_, err = fmt.Println(printableJSON(string(text)))
	}
	return err
}

// printableJSON is printable for JSON, and changes no value. It escapes the characters that package json leaves as they are.
func printableJSON(text string) string {
	var out strings.Builder
	for _, r := range text {
		if r == '\n' || unicode.IsGraphic(r) {
			out.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&out, `\u%04x`, unit)
		}
	}
	return out.String()
}

// printableError makes each line of an error printable, since a refusal may quote a name that another user chose.
type printableError struct{ error }

func (e printableError) Unwrap() error { return e.error }

func (e printableError) Error() string {
	lines := strings.Split(strings.ReplaceAll(e.error.Error(), "\t", " "), "\n")
	for i, line := range lines {
		lines[i] = printable(line)
	}
	return strings.Join(lines, "\n")
}

// confirm prints a line if there was no error.
func confirm(err error, format string, args ...any) error {
	if err == nil {
		_, err = fmt.Printf(format+"\n", args...)
	}
	return err
}

// table aligns columns. A row of one cell ends the columns above it.
type table struct{ *tabwriter.Writer }

func newTable() *table { return &table{tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)} }

func (t *table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = printable(fmt.Sprint(cell))
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

// printable keeps text chosen by a user or a host from steering the terminal.
func printable(s string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsGraphic(r) {
			return unicode.ReplacementChar
		}
		return r
	}, s)
}

func onTerminal() bool {
	info, err := os.Stderr.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

// waiting shows on a terminal that a long command is alive, until stop is called.
func waiting(what func() string) (stop func()) {
	if !onTerminal() {
		return func() {}
	}
	const clearLine = "\r\x1b[K"
	done, start := make(chan struct{}), time.Now()
	go func() {
		for tick := time.Tick(time.Second); ; {
			select {
			case <-tick:
				fmt.Fprintf(os.Stderr, "%s%s (%v)", clearLine, what(), time.Since(start).Round(time.Second))
			case <-done:
				return
			}
		}
	}()
	return func() {
		done <- struct{}{}
		fmt.Fprint(os.Stderr, clearLine)
	}
}

// showProgress shows how far a command has got: on one line of a terminal, or else as a new line now and then.
func showProgress(what func() string) (stop func()) {
	if onTerminal() {
		return waiting(what)
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for clock.Sleep(ctx, 10*time.Second) == nil {
			fmt.Fprintln(os.Stderr, what())
		}
	}()
	return stop
}

func size(n int64) string { return humanize.Bytes(uint64(max(n, 0))) }

// count is a number with its noun, such as "1 bundle" or "1,200 bundles".
func count[N int | int64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}

func seconds(s float64) time.Duration { return time.Duration(s) * time.Second }

func when(t time.Time) string {
	if t.IsZero() {
		return "never"
	}
	return t.Local().Format("2006-01-02 15:04")
}

func yesNo(b bool) string {
	if b {
		return "yes"
	}
	return "no"
}

// some lists the first few names.
func some(names []string) string { return leaderapi.Few(names) }

// share formats part as a percentage of whole, rounded down, or is empty if either is nothing.
func share(part, whole int64, format string) string {
	if part <= 0 || whole <= 0 {
		return ""
	}
	return fmt.Sprintf(format, math.Floor(100*float64(part)/float64(whole)))
}
