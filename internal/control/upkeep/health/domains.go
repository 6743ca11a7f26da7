package health

import (
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
)

// RespellDomains joins the failure domains that the first release stored under several spellings.
func (m *Monitor) RespellDomains() error {
	rename := storage.RenameDomains{To: map[string]string{}}
	for _, n := range m.Picture().Nodes {
		if n.Domain != n.Site {
			rename.To[n.Domain] = n.Site
		}
	}
	if len(rename.To) == 0 {
		return nil
	}
	_, err := remote.Do(m.tenure.Context(), m.tenure.Cluster, rename)
	return err
}
