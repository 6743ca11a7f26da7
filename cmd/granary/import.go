package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog/repos"
	"granary/internal/client/hubcall"
	"granary/internal/client/importer"
	"granary/internal/parallel"
)

func init() {
	addCommand(operating, "import", "Copy a repository, or all of an owner's, from another hub.", &importCmd{})
}

type importCmd struct {
	Source string   `arg:"" help:"Such as lab/model, datasets/lab/corpus, or lab for all its models and datasets."`
	From   *url.URL `required:"" placeholder:"URL" help:"The other hub. Its token, if it needs one, is read from GRANARY_SOURCE_TOKEN."`
	To     string   `placeholder:"OWNER[/NAME]" help:"The name here (default: the same). The owner must exist."`
	repoType
	Revision []string `placeholder:"REV" sep:"none" help:"A branch, tag or commit id to bring besides main. May be repeated."`
	Tags     bool     `default:"true" negatable:"" help:"Bring every tag."`
	Parallel int64    `default:"8" help:"How many transfers to run at once. Each holds about 64 MiB."`
	JSON     bool     `help:"Print a list in JSON."`
}

func (*importCmd) Help() string {
	return "Every file is checked against the source's hash, and the source's commit ids work here too. " +
		"Run it again to resume, or to bring what is new. It never moves a tag, or a branch that has commits of its own."
}

// reposAtOnce is how many repositories are imported side by side, so that transfers go on while some of them commit.
const reposAtOnce = 4

func (c *importCmd) Run(ctx context.Context) error {
	jobs, err := c.jobs(ctx)
	if err != nil {
		return err
	}
	results, failed := make([]importer.Result, len(jobs)), 0
	if err := parallel.For(ctx, len(jobs), reposAtOnce, func(ctx context.Context, i int) (err error) {
		if results[i], err = jobs[i].Run(ctx); err != nil {
			results[i].Error = err.Error()
		}
		return ctx.Err()
	}); err != nil {
		return fmt.Errorf("%w: run it again to resume", err)
	}
	for _, r := range results {
		if r.Error != "" {
			failed++
			fmt.Fprintf(os.Stderr, "%s: %s\n", printable(r.Repo), printable(strings.ReplaceAll(r.Error, "\n", "; ")))
		}
	}
	err = report{JSON: c.JSON}.print(results, nil, func(t *table) {
		t.row("REPOSITORY", "REVISIONS", "TAGS", "COPIED", "RESULT")
		for _, r := range results {
			t.row(r.Repo, fmt.Sprint(len(r.Commits)), fmt.Sprint(r.Tags), size(r.CopiedBytes), map[bool]string{true: "done", false: "failed"}[r.Error == ""])
		}
	})
	if err == nil && failed > 0 {
		err = fmt.Errorf("%d of %d could not be imported in full", failed, len(results))
	}
	return err
}

func (c *importCmd) jobs(ctx context.Context) (jobs []*importer.Job, _ error) {
	kind, source := c.split(c.Source)
	owner, name, single := strings.Cut(source, "/")
	newOwner, newName, renamed := strings.Cut(cmp.Or(strings.TrimPrefix(c.To, "datasets/"), owner), "/")
	switch {
	case kind == repos.Bucket:
		return nil, errors.New("a bucket has no history to import: copy it with `hf sync`")
	case c.From.Host == "" || c.From.Scheme != "http" && c.From.Scheme != "https" || c.From.User != nil:
		return nil, errors.New("--from needs a hub's address, such as https://old-hub.example.com, with no password in it")
	case !single && (renamed || len(c.Revision) > 0):
		return nil, errors.New("a whole owner takes no --revision, and only an owner in --to")
	case c.Parallel < 1:
		return nil, errors.New("--parallel must be at least 1")
	}
	here, _, err := hubcall.FromEnvironment("", "")
	if err != nil {
		return nil, err
	}
	there := &hubcall.Client{Endpoint: strings.TrimRight(c.From.String(), "/"), HTTP: here.HTTP,
		Token:       func() string { return strings.TrimSpace(os.Getenv("GRANARY_SOURCE_TOKEN")) },
		TokenAdvice: "an import reads the source's token from GRANARY_SOURCE_TOKEN, not HF_TOKEN"}
	transfers := semaphore.NewWeighted(c.Parallel)
	add := func(kind repos.RepoType, name, newName string) {
		jobs = append(jobs, &importer.Job{From: there.About(string(kind), owner+"/"+name), To: here.About(string(kind), newOwner+"/"+newName),
			Tags: c.Tags, Revisions: c.Revision, Transfers: transfers, Say: func(message string) { fmt.Fprintln(os.Stderr, printable(message)) }})
	}
	if single {
		add(kind, name, cmp.Or(newName, name))
		return jobs, nil
	}
	for _, kind := range []repos.RepoType{repos.Model, repos.Dataset} {
		names, err := there.About(string(kind), "").ReposOf(ctx, owner)
		if err != nil {
			return nil, fmt.Errorf("listing the %ss of %s at %s: %s", kind, owner, c.From, printable(err.Error()))
		}
		for _, name := range names {
			add(kind, name, name)
		}
	}
	if len(jobs) == 0 {
		return nil, fmt.Errorf("%s shows no repository of %s; private ones need GRANARY_SOURCE_TOKEN", c.From, owner)
	}
	return jobs, nil
}
