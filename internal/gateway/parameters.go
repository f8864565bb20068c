package gateway

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/platform/errcode"
)

var pageParameterNames = []string{"limit", "offset"}

// parameterNamesByRoute holds the valid query parameters by route name. Every other route has none.
var parameterNamesByRoute = map[string][]string{
	"count":                    {"read_level"},
	"list_collections":         pageParameterNames,
	"list_databases":           pageParameterNames,
	"list_keys":                pageParameterNames,
	"list_tenants":             pageParameterNames,
	"list_deleted_collections": pageParameterNames,
	"list_deleted_databases":   pageParameterNames,
	"list_deleted_tenants":     pageParameterNames,
	"list_usage":               {"tenant", "from", "to", "limit", "cursor"},
	"routes":                   {"version"},
	// Version 2 of the JavaScript client repeats n_results.
	"query": {"limit"},
	// The asynchronous Python client repeats the tenant of the path.
	"get_database": {"tenant"},
}

// validateQueryParameters refuses a parameter that the route would ignore: an unknown or a repeated one.
func (e *exchange) validateQueryParameters() error {
	if e.rawQuery == "" || e.route.method == anyMethod {
		return nil
	}
	var seenBits uint64
	for pair := range strings.SplitSeq(e.rawQuery, "&") {
		name, _, _ := strings.Cut(pair, "=")
		switch index := slices.Index(e.route.parameterNames, name); {
		case pair == "":
		case index < 0:
			return errcode.Errorf(errcode.InvalidArgument, "unknown query parameter %.40q; expected %s",
				name, payload.FormatAlternatives(e.route.parameterNames))
		case seenBits&(1<<index) != 0:
			return errcode.Errorf(errcode.InvalidArgument, "the query parameter %q occurs twice", name)
		default:
			seenBits |= 1 << index
		}
	}
	return nil
}

// getQueryParameter returns the first value of name in the query string, or "".
func (e *exchange) getQueryParameter(name string) string {
	for pair := range strings.SplitSeq(e.rawQuery, "&") {
		if key, value, _ := strings.Cut(pair, "="); key == name {
			return value
		}
	}
	return ""
}

// parsePage returns the offset and limit parameters of a listing. An absent limit is -1.
func (e *exchange) parsePage() (offset, limit int, err error) {
	values := [...]int{0, -1}
	for index, name := range [...]string{"offset", "limit"} {
		if text := e.getQueryParameter(name); text != "" {
			value, err := strconv.ParseUint(text, 10, 64)
			if err != nil {
				return 0, 0, errcode.Errorf(errcode.InvalidArgument, "%s: expected an integer that is not negative, got %.40q", name, text)
			}
			values[index] = int(min(value, math.MaxInt32))
		}
	}
	return values[0], values[1], nil
}
