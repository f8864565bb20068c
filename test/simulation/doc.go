// Package simulation tests a whole cluster, from the HTTP API to the disks, in virtual time.
//
// The production roles run in a testing/synctest bubble on in-memory disks, network and object store. A
// seed selects the configuration, the clients' choices and the faults. After the faults the cluster must
// converge, and everything that the clients saw must be linearizable.
//
// A seed does not determine goroutine scheduling, select statements, map iteration or the random numbers
// of the production code, such as election timeouts and IDs. It repeats a scenario, not an execution, so a
// failure prints the events and logs of its run. docs/internals/testing.md lists the faults and the checks.
package simulation
