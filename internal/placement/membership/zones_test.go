package membership

import (
	"fmt"
	"strings"
	"testing"
)

// buildZonedStatus has the live, active nodes log-0, log-1 and so on, in the comma-separated zones.
func buildZonedStatus(replicationFactor int, zones string) *Status {
	status := &Status{ReplicationFactor: replicationFactor}
	for index, zone := range strings.Split(zones, ",") {
		node := NodeStatus{State: StateActive, IsLive: true}
		node.Node = Node{Name: fmt.Sprint("log-", index), Role: RoleLog, Zone: zone}
		status.Nodes = append(status.Nodes, node)
	}
	return status
}

func TestDrainIsRefusedIfOneZoneWouldGetAMajority(t *testing.T) {
	for _, test := range []struct {
		replicationFactor int
		zones             string
		isRefused         bool
	}{
		{3, "a,b,c,b", true}, {3, "a,b,c,a", false}, {3, "a,b,c,d", false}, {3, ",,,", false}, {3, "a,b,b,b", false},
		{3, "a,b,c", false}, {1, "a,b", false}, {5, "a,b,b,c,c,c", true}, {5, "a,a,b,b,c,c", false},
	} {
		status := buildZonedStatus(test.replicationFactor, test.zones)
		if err := status.CheckZonesAfterDrain("log-0"); (err != nil) != test.isRefused {
			t.Errorf("%+v: error=%v", test, err)
		}
		status.Nodes[0].IsLive = false
		if err := status.CheckZonesAfterDrain("log-0"); (err != nil) != test.isRefused {
			t.Errorf("%+v: error=%v for a stopped node that still has its replicas", test, err)
		}
		status.Nodes[0].State = StateDead
		if err := status.CheckZonesAfterDrain("log-0"); err != nil {
			t.Errorf("%+v: error=%v for a node that was replaced, expected none", test, err)
		}
	}
}

func TestDrainIsRefusedIfOneZoneWouldKeepAMajorityAfterTheReturnOfADeadNode(t *testing.T) {
	for zones, isRefused := range map[string]bool{"a,b,b,b,c": true, "a,a,b,b,c": false, "a,b,b,b,a": false} {
		status := buildZonedStatus(3, zones)
		status.Nodes[4].State = StateDead
		if err := status.CheckZonesAfterDrain("log-0"); (err != nil) != isRefused {
			t.Errorf("zones=%s: error=%v, expected is_refused=%t", zones, err, isRefused)
		}
	}
}

func TestStatusNamesZonesWithAMajority(t *testing.T) {
	for zones, expected := range map[string]string{"a,b,c": "", "a,a,a": "", ",,": "", "a,b,a": "1 of 1 shards have a majority of their replicas in one of zones=[a]"} {
		status := buildZonedStatus(3, zones)
		status.Shards = []ShardStatus{{Target: []string{"log-0", "log-1", "log-2"}}}
		if actual, _, _ := strings.Cut(status.DescribeZoneMajorities(), ","); actual != expected {
			t.Errorf("zones=%s: description=%q, expected %q", zones, actual, expected)
		}
	}
}
