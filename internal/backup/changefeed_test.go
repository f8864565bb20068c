package backup_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
)

func TestRestoredClusterRefusesTheCursorsOfItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, nil, backup.Policy{})
		path := c.api.GetOrCreateCollection(t, "notes") + "/changes"
		var page object
		c.api.RequireSuccess(t, http.MethodPost, path, object{}, &page)
		manifest := c.createBackup(time.Hour)
		c.writeRecords("notes", 0, 2, "lost")
		c.api.RequireSuccess(t, http.MethodPost, path, object{"cursor": page["next_cursor"]}, &page)
		restored := c.restoreBackup(manifest.ID)
		restored.writeRecords("notes", 2, 5, "at the same offsets")
		if status, err := restored.api.SendRequest(t.Context(), http.MethodPost, path, object{"cursor": page["next_cursor"]}, nil); status != http.StatusGone {
			t.Errorf("status=%d error=%v, expected 410", status, err)
		}
	})
}
