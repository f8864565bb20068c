package gateway

import (
	"context"
	"strings"
	"testing"
	"time"
)

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isSatisfied(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func TestReadStopsWhenItsClientDisconnects(t *testing.T) {
	s := startServer(t, Config{})
	owner, scheduler := s.createTenant("acme"), s.gateway.scheduler
	s.requireResponse(owner.key, "POST", owner.collectionPath+"/upsert", `{"ids":["a"],"embeddings":[[1]],"documents":["`+strings.Repeat("e", 8<<20)+`"]}`, 200)
	ctx, disconnect := context.WithCancel(t.Context())
	defer disconnect()
	request := s.createRequest(owner.key, "POST", owner.collectionPath+"/get", strings.NewReader(`{"where_document":{"$regex":"e.{0,1000}\\d{4}"}}`))
	initialWork := scheduler.GetMeteredTime()
	go s.sendRequest(request.WithContext(ctx))
	waitUntil(t, "the read computes", func() bool { return scheduler.GetMeteredTime() > initialWork+100*time.Millisecond })
	disconnect()
	waitUntil(t, "the read has ended", func() bool { return scheduler.GetReservedBytes() == 0 })
	if work := scheduler.GetMeteredTime() - initialWork; work > s.gateway.config.RequestTimeout/2 {
		t.Errorf("the read used cpu_time=%v, expected it to stop long before its deadline", work)
	}
}
