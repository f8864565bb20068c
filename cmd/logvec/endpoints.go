package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/pflag"

	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

// endpointFlags locates a cluster for a command that calls its HTTP API.
type endpointFlags struct {
	flags                      *pflag.FlagSet
	dataDirectory              string
	endpoints, pluralEndpoints []string
}

func (e *endpointFlags) addFlags(flags *pflag.FlagSet) {
	e.flags = flags
	flags.StringVar(&e.dataDirectory, "data-dir", defaultDataDirectory, "directory of a running 'logvec up'; ignored with --endpoint")
	flags.StringSliceVar(&e.endpoints, "endpoint", nil, "URLs of query nodes or of the load balancer")
	markAlternatives(flags, "data-dir", "endpoint", "endpoints")
}

// addPluralFlag adds --endpoints as another name of --endpoint.
func (e *endpointFlags) addPluralFlag() {
	e.flags.StringSliceVar(&e.pluralEndpoints, "endpoints", nil, "the same as --endpoint")
	markAlternatives(e.flags, "endpoint", "endpoints")
}

// findEndpoints returns at least one URL, and the admin key if they are those of --data-dir.
func (e *endpointFlags) findEndpoints() (endpoints []string, localKey string, err error) {
	switch {
	case len(e.pluralEndpoints) > 0:
		return e.pluralEndpoints, "", nil
	case len(e.endpoints) > 0:
		return e.endpoints, "", nil
	case os.Getenv(credentials.FormatVariableName("seeds")) != "" && !e.flags.Changed("data-dir"):
		return nil, "", errors.New("LOGVEC_SEEDS selects a cluster, but this command calls its HTTP API: " +
			"set LOGVEC_ENDPOINT or --endpoint to its URL, or pass --data-dir for a local cluster")
	}
	description, err := localcluster.ReadRunningDescription(e.dataDirectory)
	if err != nil {
		return nil, "", fmt.Errorf("no cluster is running in --data-dir=%s, and --endpoint is not set: %w", e.dataDirectory, err)
	}
	return description.Endpoints, description.AdminKey, nil
}
