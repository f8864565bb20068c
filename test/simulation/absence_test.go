package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
)

// writeDuringAbsence lets a log node miss more entries than a snapshot costs, while its leaders keep them. Two times in
// three, that node or a random one then crashes during the catch-up.
func (f *fault) writeDuringAbsence() {
	const absence, documentBytes, recordCount = 2 * time.Second, 4 << 10, 8
	var created struct{ ID string }
	request := jsonObject{"name": "absence", "get_or_create": true}
	if _, err := f.getAPI(f.random).SendRequest(f.ctx, http.MethodPost, nodetest.DefaultCollectionsPath, request, &created); err != nil {
		return
	}
	absent, returnTime := f.pickLogHost(), time.Now().Add(absence)
	if !absent.stopProcess(outage{unsyncedPercent: 50, duration: absence}) {
		return
	}
	f.recordFault("node", absent)
	var ids []string
	for index := range recordCount {
		ids = append(ids, fmt.Sprint(index))
	}
	body := jsonObject{
		"ids": ids, "embeddings": slices.Repeat([][]int{{1, 0}}, recordCount),
		"documents": slices.Repeat([]string{strings.Repeat("x", documentBytes)}, recordCount),
	}
	for byteCount := int64(0); byteCount < min(f.WALBytes/4, 512<<10) && time.Now().Before(returnTime); byteCount += recordCount * documentBytes {
		// The models check their own writes to the same shard, so these may fail.
		_, _ = f.getAPI(f.random).SendRequest(f.ctx, http.MethodPost, nodetest.DefaultCollectionsPath+"/"+created.ID+"/upsert", body, nil)
	}
	if clock.SleepFor(f.ctx, time.Until(returnTime)) && f.random.IntN(3) > 0 {
		f.crashAtStep(pickValue(f.random, []*host{absent}, f.pickHosts(membership.RoleLog, 1)), 100)
	}
}
