package gateway

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
)

// errRequestRefused replaces the message of a client's error in the log, because that message quotes the request.
var errRequestRefused = errors.New("the request was refused; only its response has the cause")

// logExchange logs server errors as warnings, administrative changes and deletions as information, and all other requests at the debug level.
func (g *Gateway) logExchange(e *exchange, err error) {
	level := slog.LevelDebug
	if e.status == http.StatusInternalServerError {
		level = slog.LevelError
	} else if e.status > http.StatusNotImplemented && e.route.access != accessPublic {
		level = slog.LevelWarn
	} else if e.route.isAudited && err == nil {
		level = slog.LevelInfo
	}
	mayBeApplied := e.route.isAudited && e.status == http.StatusGatewayTimeout
	if !g.config.Logger.Enabled(context.Background(), level) || (level > slog.LevelInfo && !mayBeApplied && !g.logLimiter.Allow()) {
		return
	}
	if err != nil && (e.status < http.StatusInternalServerError || e.status == http.StatusNotImplemented) {
		err = errRequestRefused
	}
	g.config.Logger.LogAttrs(context.Background(), level, "request", append(g.describeExchange(e), slog.Any("error", err))...)
}

func (g *Gateway) describeExchange(e *exchange) []slog.Attr {
	return []slog.Attr{
		slog.String("request_id", string(e.requestID.getDigits())), slog.String("route", e.route.name),
		slog.String("path", g.formatLoggedPath(e)),
		slog.String("key_id", e.principal.KeyID), slog.Int("status", e.status), slog.Duration("duration", e.duration),
	}
}

// keyIDPattern excludes a secret that a client sent instead of its ID.
var keyIDPattern = regexp.MustCompile(`^[0-9a-f]{16}$`)

// formatLoggedPath returns the path of e with a hash for each name, because a log outlasts the deletion of a resource.
// It is empty if no route matches.
func (g *Gateway) formatLoggedPath(e *exchange) string {
	var path strings.Builder
	for _, segment := range e.route.segments {
		switch {
		case segment == "{tenant}":
			segment = g.hashName(e.reference.Tenant)
		case segment == "{database}":
			segment = g.hashName(e.reference.Database)
		case segment == "{name}":
			segment = g.hashName(e.resourceName)
		case segment == "{collection_id}":
			segment = e.reference.ID.String()
		case segment == "{key_id}" && keyIDPattern.MatchString(e.resourceName),
			segment == "{deleted_id}" && deletedIDPattern.MatchString(e.resourceName):
			segment = e.resourceName
		}
		path.WriteString("/" + segment)
	}
	return path.String()
}

// hashName uses the admin key, so that only an operator can test whether a log entry belongs to a given name.
func (g *Gateway) hashName(name string) string {
	const hashBytes = 8
	digest := hmac.New(sha256.New, []byte(g.config.AdminKey))
	digest.Write([]byte(name))
	return hex.EncodeToString(digest.Sum(nil)[:hashBytes])
}
