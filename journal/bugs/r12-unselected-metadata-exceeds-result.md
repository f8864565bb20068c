# R12: unselected metadata exceeded the limit of a result

Found by an independent test of searches, by a model. An increment of 60,000 records with 5 KB of metadata each got 413, and so did a grouped search for 10 IDs.

Both read the whole metadata of their records in one result, although they need a few keys.

After a 413 they now read by ID in chunks, and keep only those keys. So does a search that selects keys. Sending the keys to the tables would transfer less, but needs a cluster version, and would not help before the finalization.
The cost is the refused first read, and the transfer of all the metadata.

Test: `query` `TestUnselectedMetadataDoesNotCountInTheResultLimit`.
