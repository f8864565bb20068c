package index

// marginDeviationCount is a margin in standard deviations of an estimate's error. A row is refined if its 1-bit estimate is
// within it of the threshold, and reranked if its 4-bit estimate is. Similar rows and similar queries share their errors, which
// then average out neither over a result nor over a workload. So a miss must be rare for every single row.
const marginDeviationCount = 3.5

// SmallResultCount is the least result count for which a threshold is predicted. That of fewer rows varies too much.
const SmallResultCount = 5
