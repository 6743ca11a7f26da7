package trees

// This file adds an exception to the root .gitattributes for each regular file that a rule for large files
// also matches. Without one, git shows such a file as modified as soon as it is checked out.

import (
	"errors"

	lru "github.com/hashicorp/golang-lru/v2"

	"granary/internal/catalog"
	"granary/internal/format/gitrules"
	"granary/internal/must"
)

// maxRuleSteps bounds the work of matching paths against rules, so that no .gitattributes can make a commit too large for its
// budget. A commit gets this much twice: once for its large files, and once for its regular ones. From version 7
// it gets as much again for matching those without regard to case.
const maxRuleSteps = 1 << 27

var errRulesTooSlow = errors.New("the rules take too long")

// boundedSpend charges the work of matching to the command, and fails once that has taken maxRuleSteps.
func (e *editor) boundedSpend() gitrules.Spend {
	left := maxRuleSteps
	return func(steps int) error {
		if steps > left {
			return errRulesTooSlow
		}
		left -= steps
		e.v.Charge(steps)
		return nil
	}
}

// escapePrice is the work charged for each byte of a path that may be turned into a pattern.
const escapePrice = 3

func (e *editor) chargeEscaping(paths ...string) {
	if e.v.Has(catalog.EscapingIsCharged) {
		for _, path := range paths {
			e.v.Charge(escapePrice * len(path))
		}
	}
}

// coverExactly does what coverLarge does, and also brings the exceptions for regular files up to date. It goes through the
// parent's tree only if the rules for the files that the commit leaves alone may have changed, or have never been checked.
func (e *editor) coverExactly(root *pendingFolder, old, given string) (text string, covered bool) {
	exceptions, head := gitrules.Exceptions{}, e.Rules
	canWalk, unchanged := head.Count <= maxCoverWalk, given == old
	own, older := exceptions.Cut(given), exceptions.Cut(old)
	restCovered := head.Covered && unchanged
	if !canWalk && !unchanged {
		own = carryRules(own, older)
	}
	large := e.paths(nil, root, "", !restCovered && canWalk, isLarge)
	e.chargeEscaping(large...)
	e.v.Charge(parsePrice * len(own))
	text, err := gitrules.Cover(own, large, e.boundedSpend())
	if err != nil {
		return given, false
	}
	covered = restCovered || canWalk

	restExcepted := head.Excepted && unchanged && (text == own || !gitrules.Widened(own, text, large))
	walk := !restExcepted && canWalk
	if walk {
		clear(exceptions)
	}
	for _, path := range large {
		exceptions.Remove(path)
	}
	e.v.Charge(parsePrice * len(text))
	rules, spend := compiledRules(text), e.boundedSpend()
	regular := append(e.paths(nil, root, "", walk, isRegular), AttributesPath)
	for _, path := range regular {
		treatment, err := rules.Of(path, spend)
		if err != nil {
			return exceptions.AppendTo(text), covered
		}
		if treatment.IsLFS() {
			e.chargeEscaping(path)
			exceptions.Add(path)
		}
	}
	if e.v.Has(catalog.ExceptionsIgnoreCase) {
		e.exceptIgnoringCase(exceptions, text, regular)
	}
	e.coverage.Excepted = restExcepted || walk
	return exceptions.AppendTo(text), covered
}

// maxCaseExceptions is how many exceptions there may be before those that only some systems need are left out. That keeps room for the others.
const maxCaseExceptions = 1000

// exceptIgnoringCase adds the exceptions that git needs where it ignores case, as on macOS and Windows.
func (e *editor) exceptIgnoringCase(exceptions gitrules.Exceptions, text string, regular []string) {
	folded, spend := gitrules.FoldCase(text), e.boundedSpend()
	e.v.Charge(parsePrice * len(text))
	rules, hasCapitals := compiledRules(folded), folded != text
	for _, path := range regular {
		if lower := gitrules.FoldCase(path); hasCapitals || lower != path {
			treatment, err := rules.Of(lower, spend)
			if err != nil || len(exceptions) >= maxCaseExceptions {
				return
			} else if treatment.IsLFS() {
				e.chargeEscaping(path)
				exceptions.Add(path)
			}
		}
	}
}

// longestCached bounds the memory of compiledTexts at about 40 MB. The rules with which a repository starts have 1.5 KB.
const longestCached = 4 << 10

var compiledTexts = must.Get(lru.New[string, *gitrules.Attributes](32))

// compiledRules returns the rules of a root's .gitattributes. Most repositories have the same, and matching costs the same work
// whether or not they were cached.
func compiledRules(text string) *gitrules.Attributes {
	rules, isCached := compiledTexts.Get(text)
	if !isCached {
		rules = rules.Below("", text)
		if len(text) <= longestCached {
			compiledTexts.Add(text, rules)
		}
	}
	return rules
}

func isLarge(kind EntryKind) bool { return kind == Large }

func isRegular(kind EntryKind) bool { return kind == Inline || kind == Stored }
