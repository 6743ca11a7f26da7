package ingest

import "time"

func (s *Store) SetPlacementWait(d time.Duration) { s.placementWait = d }
