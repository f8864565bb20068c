package main

import "testing"

func TestQueryRoleAdvertisesAnAddressThatReachesIt(t *testing.T) {
	for _, test := range []struct{ listen, advertise, queryListen, expectedListen, expectedAdvertised string }{
		{"10.0.0.1:7000", "", ":7001", "10.0.0.1:7001", "10.0.0.1:7001"},
		{"10.0.0.1:7000", "", "10.0.1.1:7001", "10.0.1.1:7001", "10.0.1.1:7001"},
		{"10.0.0.1:7000", "", "0.0.0.0:7001", "0.0.0.0:7001", "10.0.0.1:7001"},
		{":7000", "server:7000", ":7002", ":7002", "server:7002"},
		{"10.0.0.1:7000", "server:7000", "10.0.1.1:7001", "10.0.1.1:7001", "server:7001"},
	} {
		advertised, listen, err := resolveQueryAddresses(&memberFlags{listenAddress: test.listen, advertisedAddress: test.advertise}, test.queryListen)
		if err != nil || listen != test.expectedListen || advertised != test.expectedAdvertised {
			t.Errorf("%+v: listen=%q, advertised=%q, error=%v", test, listen, advertised, err)
		}
	}
}
