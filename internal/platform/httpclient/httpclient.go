// Package httpclient has what the commands need to tell a node's response from that of a proxy in front of it.
package httpclient

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
)

// SendRequest is client.Do that follows no redirect. net/http would repeat a write as a GET, whose status 200 says
// nothing about the write, and would send the API key to the host of the Location.
func SendRequest(client *http.Client, request *http.Request) (*http.Response, error) {
	direct := *client
	direct.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	response, err := direct.Do(request)
	if _, isUnknown := errors.AsType[x509.UnknownAuthorityError](err); isUnknown {
		err = fmt.Errorf("%w; for a private authority, set SSL_CERT_FILE to its certificate", err)
	}
	return response, err
}

// CheckOrigin returns an error for a redirect, and for a success whose body is not JSON. No route of the API answers
// with either, so the request's outcome is unknown.
func CheckOrigin(response *http.Response, body []byte) error {
	switch status := response.StatusCode; {
	case status/100 == 3:
		return fmt.Errorf("the endpoint redirects with status=%d to location=%.200q, and no redirect is followed", status, response.Header.Get("Location"))
	case status/100 == 2 && !json.Valid(body):
		return createForeignBodyError(body)
	}
	return nil
}

// CheckEmptyResult takes the body of a success on a route without a result.
func CheckEmptyResult(body []byte) error {
	if string(body) != "{}" {
		return createForeignBodyError(body)
	}
	return nil
}

// CheckResultField takes the body of a success on a route whose result has the field name.
func CheckResultField(body []byte, name string) error {
	var fields map[string]json.RawMessage
	if json.Unmarshal(body, &fields) != nil || fields[name] == nil {
		return createForeignBodyError(body)
	}
	return nil
}

func createForeignBodyError(body []byte) error {
	return fmt.Errorf("the response is not the API's answer, and may come from a proxy: body=%.200q", body)
}
