package pinning

// These are for the tests, which go through the Hub API and so cannot be inside this package.
const (
	MaxOffered, MaxRead, MaxListed = maxOffered, readSlots, maxListed
	MaxFirst                       = maxFirst
	JustReplaced                   = justReplaced
	SafetensorsProbe               = safetensorsProbe
	LongLists, ShortList           = longLists, shortList
)
