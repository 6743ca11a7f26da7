package catalog

// AgendasAreStored keeps the checks that each host is due in the catalog, for the next leader: see storage/agenda.go.
const AgendasAreStored = V5
