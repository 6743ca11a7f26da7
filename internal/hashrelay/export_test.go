package hashrelay

const LegPath = legPath

func (l Leg) Near() uint64 { return l.near }
