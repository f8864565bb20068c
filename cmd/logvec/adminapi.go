package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/platform/httpclient"
)

// adminRequestTimeout exceeds the gateway's own timeout.
const adminRequestTimeout = time.Minute

// adminAPI sends HTTP requests with the admin key, so that a gateway validates and logs each change. It never retries.
type adminAPI struct {
	cluster                             endpointFlags
	credentialsDirectory, endpoint, key string
}

// responseError is a response other than 200.
type responseError struct {
	status  int
	message string
}

func (e *responseError) Error() string { return fmt.Sprintf("%s (status %d)", e.message, e.status) }

// createCommandGroup returns a command with the flags that locate the cluster.
func (a *adminAPI) createCommandGroup(name, summary string) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary}
	flags := group.PersistentFlags()
	a.cluster.addFlags(flags)
	flags.StringVar(&a.credentialsDirectory, "credentials-dir", "", "directory written by 'logvec init'; --endpoint needs it or LOGVEC_ADMIN_KEY")
	return group
}

// addSubcommand adds a command whose arguments are the further words of usage. It prints a non-nil result of run as JSON.
func (a *adminAPI) addSubcommand(group *cobra.Command, usage, summary string, run func(ctx context.Context, arguments []string) (any, error)) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(strings.Count(usage, " "))}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := a.loadCredentials(); err != nil {
			return err
		}
		result, err := run(command.Context(), arguments)
		if err != nil || result == nil {
			return err
		}
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	group.AddCommand(command)
	return command
}

func (a *adminAPI) loadCredentials() error {
	endpoints, localKey, err := a.cluster.findEndpoints()
	if err != nil {
		return err
	}
	if a.endpoint, a.key = endpoints[0], localKey; localKey == "" {
		a.key, err = credentials.LoadSecret(a.credentialsDirectory, credentials.AdminKey)
	}
	return err
}

// sendRequest calls the route whose path is /api/v2/tenants and then segments. A nil body is omitted.
func (a *adminAPI) sendRequest(ctx context.Context, method string, body any, segments ...string) (json.RawMessage, error) {
	path := "/tenants"
	for _, segment := range segments {
		// A proxy may resolve these to the path of the parent.
		if segment == "" || segment == "." || segment == ".." {
			return nil, fmt.Errorf("argument %q is not a name or an ID", segment)
		}
		path += "/" + url.PathEscape(segment)
	}
	return a.callRoute(ctx, method, path, body)
}

// sendChange is sendRequest for a route without a result.
func (a *adminAPI) sendChange(ctx context.Context, method string, body any, segments ...string) error {
	text, err := a.sendRequest(ctx, method, body, segments...)
	if err != nil {
		return err
	}
	return httpclient.CheckEmptyResult(text)
}

// callRoute returns the body of a response with status 200. path follows /api/v2.
func (a *adminAPI) callRoute(ctx context.Context, method, path string, body any) (_ json.RawMessage, err error) {
	address := strings.TrimSuffix(a.endpoint, "/") + "/api/v2" + path
	var encodedBody []byte
	if body != nil {
		if encodedBody, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(encodedBody))
	if err != nil {
		return nil, err
	}
	request.Header.Set("X-Chroma-Token", a.key)
	response, err := httpclient.SendRequest(&http.Client{Timeout: adminRequestTimeout}, request)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	if err := httpclient.CheckOrigin(response, text); err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		var failure struct{ Message string }
		_ = json.Unmarshal(text, &failure) // A proxy's response is quoted instead.
		return nil, &responseError{response.StatusCode, cmp.Or(failure.Message, fmt.Sprintf("%.200q", text))}
	}
	return text, nil
}
