// Package chaos injects faults into real logvec processes under load, and checks the promises in
// docs/guide/guarantees.md from what clients send and receive. It has only tests, which need Linux.
//
// Invariants of the driver:
//
//  1. It signals only its own children, and connects only to listeners that it or they have opened.
//  2. A seed determines the sequence of faults, their targets and their durations, but not the processes' timing.
//  3. At most one log node has lost state at any time, because more is outside the fault model.
//  4. Only tests behind -chaos.measure assert a duration. Every other timeout exists to report a hang.
package chaos
