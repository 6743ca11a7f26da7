package hashrelay

const LegPath = legPath

func (l Leg) Near() uint64 { return l.near }

func (l *Leg) SetNear(gen uint64) { l.near = gen }
