package repos

// This file keeps the rules of the root .gitattributes off regular files, which git would otherwise show as modified.

import (
	"errors"

	"granary/internal/format/gitrules"
)

// maxRuleSteps bounds each of a commit's two rounds of matching, so that no rules can make it too large to commit.
const maxRuleSteps = 1 << 27

var errRulesTooSlow = errors.New("the rules take too long")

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

// coverExactly is coverLarge from version 3 on. It goes through the parent's tree only if the rules for
// files that the commit leaves alone may have changed, or were never looked at.
func (e *editor) coverExactly(root *pendingFolder, old, given string) (text string, covered bool) {
	exceptions, head := gitrules.Exceptions{}, e.cover.head
	canWalk, unchanged := head.Count <= maxCoverWalk, given == old
	own, older := exceptions.Cut(given), exceptions.Cut(old)
	restCovered := head.Covered && unchanged
	if !canWalk && !unchanged {
		own = carryRules(own, older)
	}
	large := e.paths(nil, root, "", !restCovered && canWalk, isLarge)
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
	rules, spend := (*gitrules.Attributes)(nil).Below("", text), e.boundedSpend()
	for _, path := range append(e.paths(nil, root, "", walk, isRegular), AttributesPath) {
		treatment, err := rules.Of(path, spend)
		if err != nil {
			return exceptions.AppendTo(text), covered
		}
		if treatment.IsLFS() {
			exceptions.Add(path)
		}
	}
	e.cover.excepted = restExcepted || walk
	return exceptions.AppendTo(text), covered
}

func isLarge(kind EntryKind) bool   { return kind == Large }
func isRegular(kind EntryKind) bool { return kind == Inline || kind == Stored }
