package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

// feedConsumer keeps a copy of a collection's groups from its change feed. A page without has_more makes the copy of
// a group a read in that group's history.
type feedConsumer struct {
	*Recorder
	name       *collectionName
	collection *incarnation
	cursor     string
	rows       map[string]row
	// changedGroups has the groups that the pages since the last recorded read have named.
	changedGroups map[int]struct{}
	// completeTime precedes the first page, or the latest one without has_more.
	completeTime time.Time
}

type feedAnswer struct {
	getAnswer
	DeletedIDs []string `json:"deleted_ids"`
	NextCursor string   `json:"next_cursor"`
	HasMore    bool     `json:"has_more"`
}

// followFeed reads the feed of the latest collection of name until ctx ends.
func (r *Recorder) followFeed(ctx context.Context, random *rand.Rand, name *collectionName) {
	consumer := &feedConsumer{}
	for hasMore := false; ctx.Err() == nil && (hasMore || clock.SleepFor(ctx, (retryDelay+r.config.ThinkTime)<<random.IntN(6))); {
		if latest := name.getLatestIncarnation(); latest != consumer.collection || consumer.cursor == "" {
			consumer = &feedConsumer{r, name, latest, "", map[string]row{}, map[int]struct{}{}, time.Now()}
		}
		hasMore = consumer.collection != nil && consumer.readPage(random)
	}
}

// readPage clears c.cursor if the copy must start again.
func (c *feedConsumer) readPage(random *rand.Rand) (hasMore bool) {
	var answer feedAnswer
	body := jsonObject{"cursor": c.cursor, "limit": 1 << random.IntN(11), "include": []string{"embeddings", "documents", "metadatas"}}
	startTime := c.getTime()
	_, err := c.sendRequest(c.selectEndpoint(random), http.MethodPost, c.collection.path+"/changes", body, &answer)
	endTime := c.getTime()
	if err == nil {
		err = c.applyPage(&answer)
	}
	c.mutex.Lock()
	c.result.FeedPages[formatOutcome(err)]++
	c.mutex.Unlock()
	switch {
	case errors.Is(err, errMalformedAnswer):
		c.reportViolation(c.collection.path+"/changes", err)
	case formatOutcome(err) == fmt.Sprint(http.StatusGone):
		c.checkRetention("the cursor of "+c.collection.path, c.completeTime, c.config.CursorAge)
		c.cursor = ""
	case err == nil && !answer.HasMore:
		c.completeTime = c.startTime.Add(time.Duration(startTime))
		c.recordReads(random, startTime, endTime)
	}
	return err == nil && answer.HasMore
}

// parseGroupIndex returns false for a filler record.
func parseGroupIndex(id string) (groupIndex int, isInGroup bool) {
	_, err := fmt.Sscanf(id, "g%d-", &groupIndex)
	return groupIndex, err == nil
}

func (c *feedConsumer) applyPage(page *feedAnswer) error {
	rowCount, pageIDs := len(page.IDs), slices.Sorted(slices.Values(slices.Concat(page.IDs, page.DeletedIDs)))
	if len(slices.Compact(pageIDs)) != len(pageIDs) || len(page.Embeddings) != rowCount || len(page.Documents) != rowCount || len(page.Metadatas) != rowCount {
		return fmt.Errorf("%w: repeated IDs or unequal columns in %+v", errMalformedAnswer, page)
	}
	for index, id := range slices.Concat(page.IDs, page.DeletedIDs) {
		groupIndex, isInGroup := parseGroupIndex(id)
		if delete(c.rows, id); isInGroup {
			c.changedGroups[groupIndex] = struct{}{}
		}
		if end := index + 1; isInGroup && index < rowCount {
			list, err := c.convertToRows(&getAnswer{[]string{id}, page.Embeddings[index:end], page.Documents[index:end], page.Metadatas[index:end]}, groupIndex)
			if err != nil {
				return err
			}
			c.rows[id] = list.rows[0]
		}
	}
	c.cursor = page.NextCursor
	return nil
}

// recordReads also records the newest group and a random one, because a page may have omitted their only change.
func (c *feedConsumer) recordReads(random *rand.Rand, startTime, endTime int64) {
	c.name.mutex.Lock()
	groups := c.collection.groups
	c.name.mutex.Unlock()
	sampledIndex := random.IntN(len(groups))
	for groupIndex, group := range groups {
		_, isChanged := c.changedGroups[groupIndex]
		if !isChanged && groupIndex != sampledIndex && groupIndex != len(groups)-1 || group.getLength() > 4*singleGroupOperationLimit {
			continue
		}
		read := &operation{kind: kindChanges, startTime: startTime, endTime: endTime}
		for _, id := range listRecordIDs(groupIndex, allMembers) {
			if copied, isPresent := c.rows[id]; isPresent {
				read.returned.addRow(copied)
			}
		}
		group.addOperation(read)
	}
	clear(c.changedGroups)
}
