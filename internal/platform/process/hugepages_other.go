//go:build !linux || race

package process

func adviseHugePages(int64) {}

func allowHugePages(bool) {}
