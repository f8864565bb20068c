// Package isolation tests that the work and the memory of one tenant's expensive requests are bounded, on a whole
// cluster. tools/isolation measures another tenant's latency beside the same requests at full size.
package isolation
