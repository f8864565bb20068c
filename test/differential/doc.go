// Package differential sends random requests to a whole cluster through the HTTP API, and compares every answer
// with an in-memory model of docs/guide/api.md. The model shares no code with the server.
package differential
