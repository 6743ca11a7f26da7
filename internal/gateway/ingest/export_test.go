package ingest

import "time"

func (s *Store) SetPlacementWait(d time.Duration) { s.placementWait = d }

func (s *Store) SetCacheWait(d time.Duration) { s.cacheWait = d }

func (s *Store) SetReturnWait(d time.Duration) { s.returnWait = d }

func (s *Store) SetRestageShare(share float64) { s.restageShare = share }
