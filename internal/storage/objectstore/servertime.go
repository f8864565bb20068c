package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// absentKey names no object.
const absentKey = "clock"

// ServerTime is a reading of the store's clock, made during the request.
type ServerTime struct {
	// UnixSeconds is rounded down.
	UnixSeconds int64
	// IsLocal says that the server runs on this machine, so that it has no clock of its own.
	IsLocal bool
}

// ReadTime uses the Date header, which a response has with any status, also if the server refuses the request's time.
func (s *s3Store) ReadTime(ctx context.Context) (ServerTime, error) {
	var isLocal atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		local, _ := info.Conn.LocalAddr().(*net.TCPAddr)
		remote, _ := info.Conn.RemoteAddr().(*net.TCPAddr)
		isLocal.Store(local == nil || remote == nil || remote.IP.IsLoopback() || remote.IP.Equal(local.IP))
	}})
	output, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.bucket, Key: aws.String(s.prefix + absentKey)})
	var response *smithyhttp.Response
	if err == nil {
		response, _ = awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response)
	} else if failure, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse {
		response = failure.Response
	}
	if response == nil || response.Response == nil || response.StatusCode == 0 {
		return ServerTime{}, fmt.Errorf("read the object store's time: %w", err)
	}
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil {
		return ServerTime{}, fmt.Errorf("parse the object store's Date header: %w", err)
	}
	return ServerTime{UnixSeconds: date.Unix(), IsLocal: isLocal.Load()}, nil
}
