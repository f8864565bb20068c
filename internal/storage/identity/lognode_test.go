package identity

import "testing"

func TestOwnershipRefusalNeedsAReplyOfEveryOtherFounder(t *testing.T) {
	a := &acquisition{Config: &Config{NodeName: "log-0", IsFounder: true, Founders: []string{"log-1:1", "log-2:1"}}}
	for nodeNames, expectsRefusal := range map[[2]string]bool{
		{"log-1", "log-2"}: true, {"log-0", "log-0"}: false, {"log-0", "log-2"}: false, {"log-1", "log-1"}: false,
	} {
		var replies peerReplies
		for index, name := range nodeNames {
			replies = append(replies, peerReply{directoryRecord: directoryRecord{NodeName: name}, address: a.Founders[index]})
		}
		if err := a.createOwnershipError("cluster_id=other", replies); isRefusal(err) != expectsRefusal {
			t.Errorf("replies of node_names=%v: is_refusal=%t, expected %t", nodeNames, isRefusal(err), expectsRefusal)
		}
	}
}
