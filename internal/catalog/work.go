package catalog

import "math"

// Work measures what a command or query does, in units of about one row read.
//
// Commands run one at a time, so a long one holds up every user. Each therefore
// has a budget, which the tables charge for every row that they read or write.
// A command that exceeds it is rolled back and refused, wherever it has got to, so
// no command has to count for itself and a new one cannot forget to.
//
// Every replica must stop at the same row. So a read costs the same whether it
// comes from the disk, from a prefetch or from the command's own earlier read,
// and a change to these prices or to what a command reads needs a new Version.
type Work int64

// The budgets. docs/limits.md says what fits in them.
const (
	// CommandBudget is enough for the largest file, of files.MaxFileBundles, in any command that handles it whole.
	CommandBudget Work = 3 << 19
	// QueryBudget also bounds an answer, since it is made of what the query has read.
	QueryBudget Work = 1 << 19
	// stepWork is the work after which a background step stops taking on more.
	stepWork Work = 1 << 14
)

// The meter counts in bytes. A read or a write costs its price below, plus the length of the row's key and value.
const (
	ReadPrice  = 512 // one unit of Work
	writePrice = 2 * ReadPrice
	// GlancePrice is for looking again at something that the request has already decoded.
	GlancePrice = ReadPrice / 8
)

const (
	// TooLarge refuses a request that needs more than the whole budget. Sending it again does not help.
	TooLarge Code = "TooLarge"
	// OverAllowance says that a request needs more than the part of the budget that the
	// leader gave it. It does not count as having run, and the leader runs it again with more.
	OverAllowance Code = "OverAllowance"
)

var (
	errTooLarge = Refuse(TooLarge, "this is more than the hub does in one step, and nothing was changed: "+
		"split it into parts with fewer files or paths. What was uploaded need not be sent again")
	errOverAllowance = Refuse(OverAllowance, "the request needs a larger allowance")
)

// meter counts a View's work, in bytes. The zero meter has no limit.
type meter struct{ used, limit int64 }

// outOfWork is the panic by which a meter stops a request.
type outOfWork struct{}

// Charge counts work, in bytes, and stops the request if that takes it over its budget.
func (m *meter) Charge(bytes int) {
	m.used += int64(bytes)
	if m.limit != 0 && m.used > m.limit {
		panic(outOfWork{})
	}
}

// WorkDone is what the request has cost so far.
func (m *meter) WorkDone() Work { return Work(m.used / ReadPrice) }

// Expect stops a request at once if it cannot afford the rows that it is about to read.
func (m *meter) Expect(rows int) {
	m.Charge(rows * ReadPrice)
	m.used -= int64(rows * ReadPrice)
}

// limited runs a request within its budget, or within the allowance if that is set and is less.
func (m *meter) limited(req Request, budget, allowance Work, run func() (any, error)) (value any, err error) {
	refusal := errTooLarge
	if allowance > 0 && allowance < budget {
		budget, refusal = allowance, errOverAllowance
	}
	*m = meter{limit: int64(budget) * ReadPrice}
	defer func() {
		m.limit = 0
		if p := recover(); p == (outOfWork{}) {
			value, err = nil, refusal
		} else if p != nil {
			panic(p)
		}
	}()
	m.Charge(len(req.Args))
	return run()
}

// run applies a command within its budget.
func (tx *Tx) run(e Entry, apply func(*Tx) (any, error)) (any, error) {
	budget := CommandBudget
	if !tx.Has(CommandsHaveBudgets) {
		budget = math.MaxInt64 / ReadPrice
	}
	return tx.limited(e.Request, budget, e.Allowance, func() (any, error) { return apply(tx) })
}

// StepWrites is how many rows a background step should change.
const StepWrites = 2048

// Spent reports whether a step has done its part of the work, so that its loop should stop and leave the rest to the next step.
// That point comes early enough that CommandBudget still covers the largest object that the loop can meet.
func (tx *Tx) Spent() bool {
	return len(tx.undo) >= StepWrites || tx.Has(CommandsHaveBudgets) && tx.WorkDone() >= stepWork
}

// SpentOnScattered is Spent for a loop over many bundles or samples. Their rows lie all over the disk, so a whole
// step's worth would hold up every commit for 40 ms or more.
func (tx *Tx) SpentOnScattered() bool {
	return tx.Spent() || tx.Has(ScatteredStepsAreShort) && tx.WorkDone() >= stepWork/8
}

// LeastWork is what the request costs before it has read anything.
func (r Request) LeastWork() Work { return Work(len(r.Args) / ReadPrice) }

// Payer says whose share of the leader's time a request uses. It is the
// id of the user that it names, or else of its repository. It is zero for the hub's own work.
func (r Request) Payer() uint64 {
	var named struct{ User, By, Repo any } // in some commands, User is a name and not an id
	_ = Unmarshal(r.Args, &named)          // malformed arguments are refused before they cost anything
	for _, field := range []any{named.User, named.By, named.Repo} {
		if id, _ := field.(uint64); id != 0 {
			return id
		}
	}
	return 0
}
