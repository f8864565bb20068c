# J6: a front end's redirect or page counted as the object store's answer

**Found by** independent tests of the assumptions about outside services, by a model.

**Symptom.** With the store down behind HAProxy's `errorloc`, a flush was committed and the log was truncated behind it, so 100 acknowledged records were lost.
`backup list` printed an empty list.

**Cause.** The client given to the SDK had the default redirect policy of `net/http`, which repeats a PUT or a DELETE as a GET. The SDK takes any 2xx as a success,
and decodes any XML, or an empty body, as an empty listing. `ReadRange` called every unexpected length corruption.

**Fix.** One middleware checks each 2xx against the form of S3's answer to that operation (`objectstore/response.go`). Any other response, and any redirect, is retried and then `Unavailable`.
Only 307 and 308 are followed, as by the SDK's own client, and the session token does not go to another host. A range is judged by its `Content-Range`, so one without `Content-Length` is no longer damage.

**Rejected.** Refusing redirects alone passes the scripts, but not a page that is served with 200. An `ETag` alone is no evidence either, because static pages have one.
`x-amz-request-id` would be, but not every compatible store sends it, and no released stand-in does.

**Wrong guess.** The code `PermanentRedirect` seemed to identify S3's redirect to another region. The SDK also derives it from the status text of an empty 308.

**Other requests.** An imitated 204 leaves a deleted segment until the next sweep. A static page that is not HTML and has an `ETag` passes as an object, and then fails its checksum.

**Tests.** `TestResponseOfAFrontEndIsUnavailable` runs every method against nine front ends. `TestRequestIsRepeatedAfterTheResponseOfAFrontEnd`, `TestRangeIsCheckedByItsContentRange`,
`TestRedirectToAnotherHostOmitsTheSessionToken`. The contract tests pass against SeaweedFS.

**Cost.** A page of a listing is buffered before it is decoded. A store that answers a deletion with 200 instead of 204 is now refused at a node's start.

## An imitated upload

**Symptom.** A front end that answered a PUT with an empty 200 and an `ETag` still lost the segment.

**Fix.** The upload of a blob, so of a segment or a backup's checkpoint, needs an answer that depends on its content. S3 returns the CRC-32C that the upload has sent, and the stand-in now does too.
Without that checksum, the last 64 bytes of the object are read and compared. Mutable objects are not read back, because another writer may have replaced them.
A front end that copies the checksum header, or serves what it then drops, cannot be told from a store that loses data.

**Rejected.** Comparing the `ETag` with the MD5 of the content: it differs with KMS keys and in several compatible stores. Requiring the checksum would refuse the stores that omit it.

**Test.** `TestBlobUploadNeedsItsChecksumOrARead` fails without the fix. The script passed 3 of 3 runs, and the test has replaced it.

**Cost.** One small GET after each part, on a store that returns no checksum. Amazon S3's answer was taken from its API reference, and not observed.
