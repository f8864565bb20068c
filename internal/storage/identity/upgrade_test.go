package identity

import (
	"context"
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestEmptyDirectoryAdoptsTheUpgradedIDOnlyAsARegisteredAndListedMember(t *testing.T) {
	bucket := objectstore.NewMemory()
	registration, _ := wire.EncodeDocument(formatVersion, processRecord{ProcessID: "process", Location: "host=a address=log-0:1 directory=data"})
	for key, data := range map[string][]byte{registrationKeyPrefix + "log-0": registration, markerKeyPrefix + "log-0": {1}, markerKeyPrefix + "log-2": {1}} {
		if err := bucket.PutObject(t.Context(), key, data); err != nil {
			t.Fatal(err)
		}
	}
	for name, modifyInput := range map[string]func(*Config, *peerReply, *prefixRecord){
		"member":              func(*Config, *peerReply, *prefixRecord) {},
		"other address":       func(config *Config, _ *peerReply, _ *prefixRecord) { config.Address = "log-0:2" },
		"no registration":     func(config *Config, _ *peerReply, _ *prefixRecord) { config.NodeName = "log-2" },
		"not listed by peer":  func(_ *Config, reply *peerReply, _ *prefixRecord) { reply.address = "query-0:1" },
		"peer has empty disk": func(_ *Config, reply *peerReply, _ *prefixRecord) { reply.err = nil },
		"peer is unreachable": func(_ *Config, reply *peerReply, _ *prefixRecord) { reply.err = rpc.ErrNotSent },
		"prefix not upgraded": func(_ *Config, _ *peerReply, record *prefixRecord) { record.IsUpgraded = false },
	} {
		config := &Config{NodeName: "log-0", Address: "log-0:1", Store: bucket, IsListedBy: func(_ context.Context, address string) bool { return address == "log-1:1" }}
		reply := peerReply{address: "log-1:1", err: errcode.Errorf(errcode.Unavailable, "no handler")}
		record := prefixRecord{ClusterID: "upgraded", EndpointCount: 1, IsUpgraded: true}
		modifyInput(config, &reply, &record)
		id, err := (&acquisition{Config: config}).adoptUpgradedID(t.Context(), peerReplies{reply}, []prefixRecord{record})
		if expectsID := name == "member"; err != nil || (id == "upgraded") != expectsID {
			t.Errorf("%s: cluster_id=%q error=%v, expects_id=%t", name, id, err, expectsID)
		}
	}
}
