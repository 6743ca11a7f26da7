package admin

import (
	"net/http"
	"net/url"

	"granary/internal/catalog/repos/webhooks"
	"granary/internal/gateway/api"
)

// The routes of webhooks. Only operators may make the hub call an address.
const (
	AddWebhookRoute    Route[NewWebhook, uint64]          = "webhooks/add" // answers with its id
	RemoveWebhookRoute Route[WebhookID, struct{}]         = "webhooks/remove"
	ListWebhooksRoute  Route[struct{}, []webhooks.Listed] = "webhooks/list"
)

// NewWebhook asks for a scope's events to be sent to a URL.
type NewWebhook struct {
	Scope
	URL    string `json:"url"`
	Secret string `json:"secret"`
}

// WebhookID names a webhook.
type WebhookID struct {
	ID uint64 `json:"id"`
}

func (s *Server) registerWebhooks() {
	AddWebhookRoute.handle(s, operator, s.addWebhook)
	RemoveWebhookRoute.handle(s, operator, func(r *http.Request, c api.Caller, in WebhookID) (none struct{}, err error) {
		for more := true; more && err == nil; {
			more, err = api.Do(s.lookup(r), webhooks.Remove{By: c.ID, ID: in.ID})
		}
		return none, err
	})
	ListWebhooksRoute.handle(s, observer, func(r *http.Request, _ api.Caller, _ struct{}) ([]webhooks.Listed, error) {
		all, err := api.Read(s.lookup(r), webhooks.List{})
		return append([]webhooks.Listed{}, all...), err
	})
}

func (s *Server) addWebhook(r *http.Request, c api.Caller, in NewWebhook) (uint64, error) {
	to, err := url.Parse(in.URL)
	if err != nil || to.Scheme != "http" && to.Scheme != "https" || to.Hostname() == "" {
		return 0, api.Invalid("a webhook's address must be a URL that starts with http:// or https://")
	}
	l := s.lookup(r)
	repo, owner, err := s.findScope(&l, c, in.Scope, true)
	if err != nil {
		return 0, err
	}
	return api.Do(l, webhooks.Add{By: c.ID, Repo: repo, Owner: owner,
		Target: webhooks.Target{URL: in.URL, Secret: in.Secret, Host: to.Host, Hub: api.BaseURL(r)}})
}
