package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
)

const (
	lifecycleTenant      = "/tenants/lifecycle-tenant"
	lifecycleCollections = lifecycleTenant + "/databases/main/collections"
	// distantExpiryTime is in the year 2200.
	distantExpiryTime = 7_258_118_400
	// pendingExpiryDelay outlasts the writing of a fixture, so that no log entry of it removes those records.
	pendingExpiryDelay = time.Minute
)

// lifecycleExpectation describes the state that 7af6b8b added: expiry, forks, the recycle bin, restricted API keys and idempotency keys.
type lifecycleExpectation struct {
	// Stages names the calls of writeStage. The backup lacks the last.
	Stages []lifecycleStage
}

type lifecycleStage struct {
	Name                             string
	SourcePath, ForkPath, RecycledID string
	ReadOnlyKey, RevokedKey          string
	IssueTime                        string
}

func createRecord(id string, metadata nodetest.Object) nodetest.Object {
	return nodetest.Object{"ids": []string{id}, "embeddings": [][]float32{{1, 2}}, "metadatas": []any{metadata}}
}

// writeStage needs the admin key. Its state reaches segments, a checkpoint or only the WAL, by the time of the call.
func (e *lifecycleExpectation) writeStage(t *testing.T, api nodetest.API, name string) {
	sendPost := func(path string, body nodetest.Object) (result struct {
		ID, Key   string
		IssueTime string `json:"issue_time"`
	},
	) {
		api.RequireSuccess(t, http.MethodPost, path, body, &result)
		return result
	}
	if len(e.Stages) == 0 {
		sendPost("/tenants", nodetest.Object{"name": "lifecycle-tenant"})
		sendPost(lifecycleTenant+"/databases", nodetest.Object{"name": "main"})
	}
	stage := lifecycleStage{Name: name}
	source := sendPost(lifecycleCollections, nodetest.Object{"name": name, "metadata": nodetest.Object{"logvec:ttl_seconds": 1e9}})
	stage.SourcePath = lifecycleCollections + "/" + source.ID
	now := time.Now()
	for index, expiryTime := range []any{nil, distantExpiryTime, now.Unix() - 1, now.Add(pendingExpiryDelay).Unix()} {
		sendPost(stage.SourcePath+"/add", createRecord([]string{"permanent", "distant", "past", "pending"}[index], nodetest.Object{"logvec:expires_at": expiryTime}))
	}
	stage.ForkPath = lifecycleCollections + "/" + sendPost(stage.SourcePath+"/fork", nodetest.Object{"new_name": name + "-fork"}).ID
	sendPost(stage.ForkPath+"/delete", nodetest.Object{"ids": []string{"distant"}})
	stage.RecycledID = sendPost(stage.SourcePath+"/fork", nodetest.Object{"new_name": name + "-recycled"}).ID
	api.RequireSuccess(t, http.MethodDelete, lifecycleCollections+"/"+name+"-recycled", nil, nil)

	stage.IssueTime = sendPost(stage.SourcePath+"/issue_time", nil).IssueTime
	stage.sendKeyedWrite(t, api)
	sendPost(stage.SourcePath+"/delete", nodetest.Object{"ids": []string{"keyed"}})

	stage.ReadOnlyKey = sendPost(lifecycleTenant+"/keys", nodetest.Object{"read_only": true, "database": "main", "collection": name}).Key
	revoked := sendPost(lifecycleTenant+"/keys", nodetest.Object{})
	api.RequireSuccess(t, http.MethodDelete, lifecycleTenant+"/keys/"+revoked.ID, nil, nil)
	stage.RevokedKey = revoked.Key
	e.Stages = append(e.Stages, stage)
}

func (s *lifecycleStage) sendKeyedWrite(t *testing.T, api nodetest.API) {
	api.IdempotencyKey, api.IssueTime = "key-of-"+s.Name, s.IssueTime
	api.RequireSuccess(t, http.MethodPost, s.SourcePath+"/add", createRecord("keyed", nil), nil)
}

// requireStages needs the admin key. It changes the collections, so it runs once for each cluster.
func (e *lifecycleExpectation) requireStages(t *testing.T, api nodetest.API, isRestored bool) {
	for index, stage := range e.Stages {
		if isRestored && index == len(e.Stages)-1 {
			return
		} else if !isRestored {
			stage.sendKeyedWrite(t, api)
		}
		var undeleted struct{ ID string }
		api.RequireSuccess(t, http.MethodPost, lifecycleTenant+"/databases/main/deleted_collections/"+stage.RecycledID+"/restore", nodetest.Object{}, &undeleted)
		for path, expectedIDs := range map[string][]string{
			stage.SourcePath: {"permanent", "distant"}, stage.ForkPath: {"permanent"}, lifecycleCollections + "/" + undeleted.ID: {"permanent", "distant"},
		} {
			if ids := api.GetIDs(t, path); !slices.Equal(ids, expectedIDs) {
				t.Errorf("stage=%s path=%s: ids=%v, expected %v", stage.Name, path, ids, expectedIDs)
			}
		}
		api.RequireSuccess(t, http.MethodPost, stage.SourcePath+"/add", createRecord("later", nil), nil)
		var expiring struct{ IDs []string }
		api.RequireSuccess(t, http.MethodPost, stage.SourcePath+"/get", nodetest.Object{"where": nodetest.Object{"logvec:expires_at": nodetest.Object{"$gt": 0}}}, &expiring)
		if !slices.Equal(expiring.IDs, []string{"distant", "later"}) {
			t.Errorf("stage=%s: ids=%v have an expiry time, expected distant and later", stage.Name, expiring.IDs)
		}
		var statuses []int
		for _, request := range [][2]string{
			{stage.ReadOnlyKey, stage.SourcePath + "/get"}, {stage.ReadOnlyKey, stage.SourcePath + "/delete"},
			{stage.ReadOnlyKey, stage.ForkPath + "/get"}, {stage.RevokedKey, stage.SourcePath + "/get"},
		} {
			status, _ := newAPI(api.Endpoint, request[0]).SendRequest(t.Context(), http.MethodPost, request[1], nodetest.Object{"ids": []string{"absent"}}, nil)
			statuses = append(statuses, status)
		}
		if expected := "[200 403 403 401]"; fmt.Sprint(statuses) != expected {
			t.Errorf("stage=%s: the API keys get statuses=%v, expected %s", stage.Name, statuses, expected)
		}
	}
}
