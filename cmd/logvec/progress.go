package main

import (
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// progressLineInterval spaces the lines that replace the bar when the output is not a terminal.
const progressLineInterval = 5 * time.Second

// progressBar shows the progress of an import or an export. A failed write of it is ignored.
type progressBar struct {
	output     io.Writer
	isTerminal bool

	mutex sync.Mutex // guards the fields below
	// bar is created by the first report on a terminal.
	bar                 *progressbar.ProgressBar
	lineTime, retryTime time.Time
	notices             []string
}

func newProgressBar(output io.Writer) *progressBar {
	file, isFile := output.(*os.File)
	return &progressBar{output: output, isTerminal: isFile && term.IsTerminal(int(file.Fd())), lineTime: time.Now()}
}

func (p *progressBar) reportProgress(recordCount, position, total int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	description := fmt.Sprintf("%d records", recordCount)
	switch {
	case p.isTerminal && total != 0:
		if p.bar == nil {
			p.bar = progressbar.NewOptions64(total, progressbar.OptionSetWriter(p.output), progressbar.OptionThrottle(100*time.Millisecond),
				progressbar.OptionFullWidth(), progressbar.OptionClearOnFinish())
		}
		p.bar.Describe(description)
		_ = p.bar.Set64(position)
	case time.Since(p.lineTime) >= progressLineInterval:
		if p.lineTime = time.Now(); total > 0 {
			description += fmt.Sprintf(", %d%%", 100*position/total)
		}
		_, _ = fmt.Fprintln(p.output, description)
	}
}

func (p *progressBar) reportRetry(cause error, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.retryTime) >= progressLineInterval {
		if p.retryTime = time.Now(); p.bar != nil {
			_ = p.bar.Clear()
		}
		_, _ = fmt.Fprintf(p.output, "retrying in %s: %v\n", delay, cause)
	}
}

// reportNotice prints each distinct notice once, up to maxNoticeCount of them.
func (p *progressBar) reportNotice(notice string) {
	const maxNoticeCount = 100
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.notices) > maxNoticeCount || slices.Contains(p.notices, notice) {
		return
	}
	if p.notices = append(p.notices, notice); len(p.notices) > maxNoticeCount {
		notice = "Further notices are omitted."
	}
	if p.bar != nil {
		_ = p.bar.Clear()
	}
	_, _ = fmt.Fprintln(p.output, notice)
}

func (p *progressBar) finishBar() {
	if p.bar != nil {
		_ = p.bar.Finish()
	}
}
