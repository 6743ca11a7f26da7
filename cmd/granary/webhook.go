package main

import (
	"context"
	"crypto/rand"

	"granary/internal/client/admincall"
	"granary/internal/gateway/admin"
)

func init() {
	addCommand(operating, "webhook", "Have the hub call an address on each commit, tag and release.", &struct {
		Add    webhookAdd    `cmd:"" help:"Add a webhook, or give one a new secret."`
		Remove webhookRemove `cmd:"" help:"Remove a webhook, and the events that wait for it."`
		List   webhookList   `cmd:"" help:"List the webhooks."`
	}{})
}

type webhookAdd struct {
	admincall.Client
	scope
	URL    string `arg:"" name:"url" help:"The receiver, which the control nodes must be able to reach."`
	Secret string `env:"WEBHOOK_SECRET" help:"What the receiver expects in X-Webhook-Secret. By default one is made up and printed."`
}

func (c *webhookAdd) Run(ctx context.Context) error {
	hook, madeUp := admin.NewWebhook{Scope: c.named(), URL: c.URL, Secret: c.Secret}, ""
	if hook.Secret == "" {
		hook.Secret = rand.Text()
		madeUp = " Its secret, which is shown only now: " + hook.Secret
	}
	id, err := admincall.Call(ctx, c.Client, admin.AddWebhookRoute, hook)
	return confirm(err, "Webhook %d watches %s.%s", id, c.Name, madeUp)
}

type webhookRemove struct {
	admincall.Client
	ID uint64 `arg:"" help:"As in 'granary webhook list'."`
}

func (c *webhookRemove) Run(ctx context.Context) error {
	_, err := admincall.Call(ctx, c.Client, admin.RemoveWebhookRoute, admin.WebhookID{ID: c.ID})
	return confirm(err, "Removed webhook %d.", c.ID)
}

type webhookList struct{ report }

func (c *webhookList) Run(ctx context.Context) error {
	all, err := admincall.Call(ctx, c.Client, admin.ListWebhooksRoute, struct{}{})
	return c.print(all, err, func(t *table) {
		t.row("ID", "WATCHES", "RECEIVER", "EVENTS", "WAITING", "DROPPED")
		for _, h := range all {
			t.row(h.ID, h.Watches, h.Host, h.Events, h.Waiting, h.Dropped)
		}
	})
}
