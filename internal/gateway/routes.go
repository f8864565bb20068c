package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement/routetable"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/tenant"
)

const (
	apiPath           = "/api/v2"
	tenantPath        = apiPath + "/tenants/{tenant}"
	databasePath      = tenantPath + "/databases/{database}"
	collectionPath    = databasePath + "/collections/{collection_id}"
	tenantBinPath     = apiPath + "/deleted_tenants"
	databaseBinPath   = tenantPath + "/deleted_databases"
	collectionBinPath = databasePath + "/deleted_collections"
	// anyMethod as a route's method matches every method, and every path that starts with its pattern.
	anyMethod = "*"
	// maxSegmentCount exceeds the segments of every pattern.
	maxSegmentCount = 12
)

type handlerFunc func(ctx context.Context, e *exchange) error

type route struct {
	method, pattern string
	// name labels metrics and logs.
	name          string
	access        access
	handleRequest handlerFunc

	segments                                         []string
	hasTenant, hasDatabase, hasCollectionID, hasBody bool
	narrowestScope                                   tenant.Scope
	// parameterNames are the valid query parameters.
	parameterNames []string
	// isAudited says that each request that succeeds or has an unknown outcome is logged.
	isAudited bool
	metrics   routeMetrics
}

// createRoutes returns the routes in matching order, which starts with the most frequent.
func (g *Gateway) createRoutes() []route {
	var routes []route
	addRoute := func(method, pattern, name string, required access, handleRequest handlerFunc) {
		routes = append(routes, route{
			method: method, pattern: pattern, name: name, access: required, handleRequest: handleRequest,
			segments:  strings.Split(pattern[1:], "/"),
			hasTenant: strings.HasPrefix(pattern, tenantPath), hasCollectionID: strings.Contains(pattern, "{collection_id}"),
			hasDatabase: strings.HasPrefix(pattern, databasePath), narrowestScope: findNarrowestScope(pattern, name),
			hasBody: method == http.MethodPost || method == http.MethodPut || method == http.MethodPatch,
			isAudited: method == http.MethodDelete || strings.Contains(pattern, "{deleted_id}") ||
				((required == accessAdmin || pattern == tenantPath) && method != http.MethodGet),
			metrics: g.metrics.createRouteMetrics(name), parameterNames: parameterNamesByRoute[name],
		})
	}
	addRoute("POST", collectionPath+"/query", "query", accessRead, g.queryRecords)
	addRoute("POST", collectionPath+"/upsert", "upsert", accessWrite, g.createWriteHandler(record.OperationUpsert, http.StatusOK))
	addRoute("POST", collectionPath+"/add", "add", accessWrite, g.createWriteHandler(record.OperationAdd, http.StatusCreated))
	addRoute("POST", collectionPath+"/update", "update", accessWrite, g.createWriteHandler(record.OperationUpdate, http.StatusOK))
	addRoute("POST", collectionPath+"/delete", "delete", accessWrite, g.deleteRecords)
	addRoute("POST", collectionPath+"/get", "get", accessRead, g.getRecords)
	addRoute("POST", collectionPath+"/search", "search", accessRead, g.searchRecords)
	addRoute("GET", collectionPath+"/count", "count", accessRead, g.countRecords)
	addRoute("POST", collectionPath+"/count", "count_matches", accessRead, g.countMatches)
	addRoute("POST", collectionPath+"/changes", "changes", accessRead, g.readChanges)
	addRoute("POST", collectionPath+"/patch", "patch", accessWrite, g.patchRecords)
	addRoute("POST", collectionPath+"/conditional/get", snapshotGetRoute, accessRead, g.getSnapshotRecords)
	addRoute("POST", collectionPath+"/conditional/commit", commitRoute, accessWrite, g.commitTransaction)
	addRoute("GET", collectionPath+"/indexing_status", "indexing_status", accessRead, g.getIndexingStatus)
	addRoute("POST", collectionPath+"/issue_time", "issue_time", accessWrite, g.createIssueTime)
	addRoute("POST", collectionPath+"/cancel", "cancel", accessWrite, g.cancelWrite)
	addRoute("POST", databasePath+"/query", "query_collections", accessRead, g.queryCollections)

	addRoute("POST", databasePath+"/collections", "create_collection", accessReadOrCreate, g.createCollection)
	addRoute("GET", databasePath+"/collections", "list_collections", accessRead, g.listCollections)
	addRoute("GET", databasePath+"/collections_count", "count_collections", accessRead, g.countCollections)
	addRoute("GET", databasePath+"/collections/{name}", "get_collection", accessRead, g.getCollection)
	addRoute("GET", databasePath+"/collections/by-id/{collection_id}", "get_collection_by_id", accessRead, g.getCollectionByID)
	addRoute("PUT", collectionPath, "update_collection", accessWrite, g.updateCollection)
	addRoute("DELETE", databasePath+"/collections/{name}", "delete_collection", accessWrite, g.deleteCollection)
	addRoute("POST", databasePath+"/swap_collections", "swap_collections", accessWrite, g.swapCollections)
	addRoute("POST", collectionPath+"/fork", "fork", accessWrite, g.forkCollection)
	addRoute("GET", collectionPath+"/fork_count", "fork_count", accessRead, g.countForks)

	addRoute("GET", databasePath, "get_database", accessRead, g.getDatabase)
	addRoute("DELETE", databasePath, "delete_database", accessWrite, g.deleteDatabase)
	addRoute("POST", tenantPath+"/databases", "create_database", accessWrite, g.createDatabase)
	addRoute("GET", tenantPath+"/databases", "list_databases", accessRead, g.listDatabases)

	addRoute("GET", apiPath+"/auth/identity", "identity", accessRead, g.getIdentity)
	addRoute("GET", tenantPath, "get_tenant", accessRead, g.getTenant)
	addRoute("PATCH", tenantPath, "update_tenant", accessWrite, g.updateTenant)
	addRoute("DELETE", tenantPath, "delete_tenant", accessAdmin, g.deleteTenant)
	addRoute("POST", apiPath+"/tenants", "create_tenant", accessAdmin, g.createTenant)
	addRoute("GET", apiPath+"/tenants", "list_tenants", accessAdmin, g.listTenants)
	addRoute("POST", tenantPath+"/suspend", "suspend_tenant", accessAdmin, g.createSuspensionHandler(true))
	addRoute("POST", tenantPath+"/resume", "resume_tenant", accessAdmin, g.createSuspensionHandler(false))
	addRoute("POST", tenantPath+"/keys", "create_key", accessAdmin, g.createKey)
	addRoute("GET", tenantPath+"/keys", "list_keys", accessAdmin, g.listKeys)
	addRoute("POST", tenantPath+"/keys/{key_id}/rotate", "rotate_key", accessAdmin, g.rotateKey)
	addRoute("DELETE", tenantPath+"/keys/{key_id}", "revoke_key", accessAdmin, g.revokeKey)
	addRoute("GET", tenantPath+"/quota", "get_quota", accessRead, g.getQuota)
	addRoute("PUT", tenantPath+"/quota", "set_quota", accessAdmin, g.setQuota)
	addRoute("PATCH", tenantPath+"/quota", "update_quota", accessAdmin, g.updateQuota)
	addRoute("GET", tenantPath+"/usage", "get_usage", accessRead, g.getUsage)
	addRoute("GET", apiPath+"/usage", "list_usage", accessAdmin, g.listUsage)

	addRoute("GET", collectionBinPath, "list_deleted_collections", accessRead, g.listDeletedCollections)
	addRoute("POST", collectionBinPath+"/{deleted_id}/restore", "restore_collection", accessWrite, g.restoreCollection)
	addRoute("POST", collectionBinPath+"/{deleted_id}/purge", "purge_collection", accessWrite, g.purgeCollection)
	addRoute("GET", databaseBinPath, "list_deleted_databases", accessRead, g.listDeletedDatabases)
	addRoute("POST", databaseBinPath+"/{deleted_id}/restore", "restore_database", accessWrite, g.restoreDatabase)
	addRoute("POST", databaseBinPath+"/{deleted_id}/purge", "purge_database", accessWrite, g.purgeDatabase)
	addRoute("GET", tenantBinPath, "list_deleted_tenants", accessAdmin, g.listDeletedTenants)
	addRoute("POST", tenantBinPath+"/{deleted_id}/restore", "restore_tenant", accessAdmin, g.restoreTenant)
	addRoute("POST", tenantBinPath+"/{deleted_id}/purge", "purge_tenant", accessAdmin, g.purgeTenant)

	addRoute("GET", apiPath+"/heartbeat", "heartbeat", accessPublic, getHeartbeat)
	addRoute("GET", apiPath, "heartbeat", accessPublic, getHeartbeat)
	addRoute("GET", apiPath+"/version", "version", accessPublic, getVersion)
	addRoute("GET", apiPath+"/pre-flight-checks", "pre_flight_checks", accessPublic, getPreFlightChecks)
	addRoute("GET", apiPath+"/healthcheck", "readiness", accessPublic, g.checkReadiness)
	addRoute("GET", "/readyz", "readiness", accessPublic, g.checkReadiness)
	addRoute("GET", "/healthz", "heartbeat", accessPublic, getHeartbeat)
	addRoute("GET", routetable.Path, "routes", accessAdmin, g.getRouteTable)
	addRoute("POST", apiPath+"/reset", "reset", accessAdmin, g.resetCluster)

	for _, operation := range []string{"functions", "attached_functions"} {
		addRoute(anyMethod, collectionPath+"/"+operation, "not_implemented", accessRead, rejectCloudRoute)
	}
	addRoute(anyMethod, apiPath+"/collections/{name}", "not_implemented", accessRead, rejectCloudRoute)
	addRoute(anyMethod, "/api/v1", "api_v1", accessPublic, rejectVersion1)
	return routes
}

// matchRoute sets the route and the path parameters of e. It returns the collection ID as text, which
// is validated after authentication.
func (g *Gateway) matchRoute(e *exchange) (collectionID string, err error) {
	var segmentStorage [maxSegmentCount]string
	segments := segmentStorage[:0]
	for segment := range strings.SplitSeq(strings.TrimSuffix(strings.TrimPrefix(e.path, "/"), "/"), "/") {
		if strings.Contains(segment, "%") {
			if segment, err = url.PathUnescape(segment); err != nil {
				return "", errcode.Errorf(errcode.InvalidArgument, "path %.200q: %v", e.path, err)
			}
		}
		if len(segments) < maxSegmentCount {
			segments = append(segments, segment)
		}
	}
	isPathKnown, method := false, e.method
	if method == http.MethodHead { // The server omits the body.
		method = http.MethodGet
	}
	for index := range g.routes {
		if candidate := &g.routes[index]; candidate.matchPath(segments) {
			if isPathKnown = true; candidate.method == method || candidate.method == anyMethod {
				e.route = candidate
				return e.bindParameters(segments), nil
			}
		}
	}
	if isPathKnown {
		return "", &statusError{http.StatusMethodNotAllowed, fmt.Sprintf("path %.200q does not support the method %.20s", e.path, e.method)}
	}
	return "", errcode.Errorf(errcode.NotFound, "no route matches the path %.200q", e.path)
}

func (r *route) isWrite() bool { return r.access > accessRead && r.method != http.MethodGet }

func (r *route) matchPath(segments []string) bool {
	if len(segments) < len(r.segments) || (len(segments) > len(r.segments) && r.method != anyMethod) {
		return false
	}
	for index := len(r.segments) - 1; index >= 0; index-- {
		if expected := r.segments[index]; expected[0] != '{' && expected != segments[index] {
			return false
		}
	}
	return true
}

func (e *exchange) bindParameters(segments []string) (collectionID string) {
	for index, pattern := range e.route.segments {
		switch pattern {
		case "{tenant}":
			e.reference.Tenant = segments[index]
		case "{database}":
			e.reference.Database = segments[index]
		case "{collection_id}":
			collectionID = segments[index]
		case "{name}", "{key_id}", "{deleted_id}":
			e.resourceName = segments[index]
		}
	}
	return collectionID
}

// validateTarget refuses names that no resource can have, which would otherwise be logged and quoted in recorded results.
//
// It also refuses a deletion whose path a client has shortened to that of the parent. Chroma's clients resolve the
// name "..", which leaves a trailing slash except in Python, and the Rust client does not escape "?".
func (e *exchange) validateTarget() error {
	for _, name := range [...]string{e.reference.Tenant, e.reference.Database, e.resourceName} {
		if err := payload.ValidatePathName(name); err != nil {
			return err
		}
	}
	switch {
	case e.route.method != http.MethodDelete:
	case strings.HasSuffix(e.path, "/"):
		return errcode.Errorf(errcode.NotFound, `no DELETE route matches the path %.200q, which ends with a slash; a name must not be ".."`, e.path)
	case e.hasQuery:
		return errcode.Errorf(errcode.InvalidArgument, `a DELETE takes no query, but has query=%.200q; escape "?" in a name as %%3F`, e.rawQuery)
	}
	return nil
}

func parseCollectionID(text string) (collection.ID, error) {
	id, err := uuid.Parse(text)
	if err != nil {
		return collection.ID{}, errcode.Errorf(errcode.InvalidArgument, "collection ID %.60q is not a valid UUID", text)
	}
	return collection.ID(id), nil
}
