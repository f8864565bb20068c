package gateway

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func getHeartbeat(_ context.Context, e *exchange) error {
	return e.setJSONResponse(map[string]int64{"nanosecond heartbeat": time.Now().UnixNano()})
}

// getVersion reports the version of the Chroma API, not of logvec.
func getVersion(_ context.Context, e *exchange) error { return e.setJSONResponse("1.0.0") }

func getPreFlightChecks(_ context.Context, e *exchange) error {
	return e.setJSONResponse(map[string]any{"max_batch_size": payload.AdvertisedBatchSize, "supports_base64_encoding": true})
}

func (g *Gateway) checkReadiness(_ context.Context, e *exchange) error {
	if g.server.isDraining.Load() {
		return errcode.Errorf(errcode.Unavailable, "the node is shutting down")
	}
	if g.config.IsReady != nil && !g.config.IsReady() {
		return errcode.Errorf(errcode.Unavailable, "the node is not ready")
	}
	return e.setJSONResponse(map[string]bool{"is_executor_ready": true, "is_log_client_ready": true})
}

func (g *Gateway) resetCluster(ctx context.Context, e *exchange) error {
	if err := e.parser.ParseEmpty(e.requestBody); err != nil {
		return err
	}
	if !g.config.AllowReset {
		return errcode.Errorf(errcode.PermissionDenied, "reset is disabled; start the server with --allow-reset")
	}
	if err := g.config.Catalog.Reset(ctx, g.config.Tenants); err != nil {
		return err
	}
	return e.setJSONResponse(true)
}

func rejectCloudRoute(_ context.Context, e *exchange) error {
	alternative := "to react to writes, poll the collection's changes route"
	if !e.route.hasTenant {
		alternative = "look the collection up by its tenant, database and name"
	}
	return &statusError{http.StatusNotImplemented,
		fmt.Sprintf("path %.200q is a Chroma Cloud route, which logvec does not implement; %s", e.path, alternative)}
}

func rejectVersion1(context.Context, *exchange) error {
	return &statusError{http.StatusGone, "the v1 API does not exist; use " + apiPath}
}
