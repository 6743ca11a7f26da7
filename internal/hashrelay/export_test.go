package hashrelay

const LegPath = legPath
