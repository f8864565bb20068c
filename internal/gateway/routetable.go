package gateway

import (
	"context"
	"net/http"
	"strconv"

	"github.com/nerola/logvec/internal/placement/routetable"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func (g *Gateway) getRouteTable(_ context.Context, e *exchange) (err error) {
	if g.config.GetMap == nil || len(g.config.GetMap().Ranges) == 0 {
		return errcode.Errorf(errcode.Unavailable, "the node has not received the placement map")
	}
	placementMap := g.config.GetMap()
	e.hasRouteTable = true
	if e.getQueryParameter("version") == strconv.FormatUint(placementMap.Version, 10) {
		e.status = http.StatusNoContent
		return nil
	}
	e.responseBody, err = routetable.NewTable(placementMap).AppendText(e.responseBody[:0])
	return err
}
