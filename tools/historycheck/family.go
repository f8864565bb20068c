package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// In the family workload, concurrent clients fork, swap, delete, restore and purge the collections of one database,
// which is Operation.Key. Collection IDs are numbered from 1. Generation is the addressed ID, Sent has two name indexes,
// and each returned Row has a name in Index and an ID in Vector.
const familyNameCount = 4

type family struct {
	path string
	// ids has every ID that a response has contained.
	ids []string
}

type familySet struct {
	mutex    sync.Mutex
	families []*family
}

var familyKinds = []string{
	"create", "fork", "fork", "swap", "swap", "drop", "drop", "drop_permanently", "restore", "restore", "restore", "purge",
	"list", "list_bin", "upsert", "upsert", "upsert", "upsert", "get", "get", "get", "get",
}

func (w *workload) addFamily() {
	name := fmt.Sprint(w.prefix, "family-", len(w.familySet.families))
	w.sendSetupRequest("POST", "/api/v2/tenants/default_tenant/databases", object{"name": name}, nil)
	w.familySet.mutex.Lock()
	defer w.familySet.mutex.Unlock()
	w.familySet.families = append(w.familySet.families, &family{path: "/api/v2/tenants/default_tenant/databases/" + name})
}

// rotateFamilies bounds the linearizability search of one database.
func (w *workload) rotateFamilies(ctx context.Context) {
	for ctx.Err() == nil {
		time.Sleep(3 * time.Second)
		w.addFamily()
	}
}

func (w *workload) accessFamily(endpoint int) *Operation {
	w.familySet.mutex.Lock()
	key := len(w.familySet.families) - 1
	idCount := len(w.familySet.families[key].ids)
	w.familySet.mutex.Unlock()
	if idCount == 0 {
		return w.sendFamilyRequest(endpoint, key, "create", 0)
	}
	return w.sendFamilyRequest(endpoint, key, familyKinds[rand.IntN(len(familyKinds))], idCount-rand.IntN(min(idCount, 5)))
}

func (w *workload) sendFamilyRequest(endpoint, key int, kind string, idNumber int) *Operation {
	o := w.createOperation("family", "family", key, kind, endpoint)
	indexes := rand.Perm(familyNameCount)
	o.Generation, o.Sent = int64(idNumber), []Row{{Index: indexes[0]}, {Index: indexes[1]}}
	w.familySet.mutex.Lock()
	f, id := w.familySet.families[key], ""
	if idNumber > 0 {
		id = f.ids[idNumber-1]
	}
	w.familySet.mutex.Unlock()
	name, collectionPath, binPath := fmt.Sprint("name", indexes[0]), f.path+"/collections/"+id, f.path+"/deleted_collections"
	returned := make([]collectionResponse, 1)
	switch kind {
	case "create":
		w.sendRequest(o, "POST", f.path+"/collections", object{"name": name}, &returned[0])
	case "fork":
		w.sendRequest(o, "POST", collectionPath+"/fork", object{"new_name": name}, &returned[0])
	case "restore":
		w.sendRequest(o, "POST", binPath+"/"+id+"/restore", object{"name": name}, &returned[0])
	case "purge":
		w.sendRequest(o, "POST", binPath+"/"+id+"/purge", object{}, nil)
	case "swap":
		w.sendRequest(o, "POST", f.path+"/swap_collections", object{"names": []string{name, fmt.Sprint("name", indexes[1])}}, nil)
	case "drop", "drop_permanently":
		if kind == "drop_permanently" {
			o.headers = permanentDeletionHeaders
		}
		w.sendRequest(o, "DELETE", f.path+"/collections/"+name, nil, nil)
	case "list":
		w.sendRequest(o, "GET", f.path+"/collections", nil, &returned)
	case "list_bin":
		w.sendRequest(o, "GET", binPath, nil, &returned)
	case "upsert":
		body := object{"ids": []string{"only"}, "embeddings": [][]int{{1, 2}}, "metadatas": []object{{"version": o.ID}}}
		w.sendRequest(o, "POST", collectionPath+"/upsert", body, nil)
	case "get":
		var response getResponse
		w.sendRequest(o, "POST", collectionPath+"/get", object{}, &response)
		for _, metadata := range response.Metadatas {
			o.Versions = append(o.Versions, metadata["version"])
		}
	}
	w.familySet.mutex.Lock()
	defer w.familySet.mutex.Unlock()
	for _, described := range returned {
		if described.ID == "" {
			continue
		}
		if !slices.Contains(f.ids, described.ID) {
			f.ids = append(f.ids, described.ID)
		}
		nameIndex := int(described.Name[len(described.Name)-1] - '0')
		o.Returned = append(o.Returned, Row{Index: nameIndex, Vector: int64(slices.Index(f.ids, described.ID) + 1)})
	}
	return o
}

func (w *workload) auditFamilies(deadline time.Time) {
	for key, f := range w.familySet.families {
		sendRead := func(kind string, idNumber int) {
			var o *Operation
			if !retryUntil(deadline, func() bool {
				o = w.sendFamilyRequest(rand.IntN(len(w.endpoints)), key, kind, idNumber)
				return isCatalogResult(o)
			}) {
				o.setViolation("audit_incomplete", "final read failed")
			}
			o.IsAudit = true
			w.recordOperation(o)
		}
		sendRead("list", 0)
		sendRead("list_bin", 0)
		for index := range f.ids {
			sendRead("get", index+1)
		}
	}
}
