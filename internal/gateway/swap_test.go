package gateway

import (
	"fmt"
	"net/http"
	"path"
	"testing"
)

func TestSwapRefusesANameWithAnotherID(t *testing.T) {
	s := startServerOn(t, Config{}, listenOnLoopback(t), &http.Transport{})
	liveID, stagedID := path.Base(s.createFilledCollection("live")), path.Base(s.createFilledCollection("staged"))
	const swapPath = defaultDatabasePath + "/swap_collections"
	body := fmt.Sprintf(`{"names":["live","staged"],"ids":[%q,%q]}`, liveID, stagedID)
	s.requireResponse(testAdminKey, "POST", swapPath, `{"names":["live","staged"],"ids":["`+liveID+`"]}`, 400, "two collection IDs")
	s.requireResponse(testAdminKey, "POST", swapPath, body, 200)
	s.requireResponse(testAdminKey, "POST", swapPath, body, 409, "ConditionalWriteConflictError")
	s.requireResponse(testAdminKey, "GET", defaultDatabasePath+"/collections/live", "", 200, stagedID)
}
