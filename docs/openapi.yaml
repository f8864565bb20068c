openapi: 3.1.0
info:
  title: logvec
  version: "2"
  description: >-
    The Chroma v2 HTTP API, plus tenant administration. api.md has the semantics and the limits.
    x-access is the least access that a route needs. A null request field equals an absent one.
    Every route accepts the traceparent header, and then responds with Server-Timing. They are listed for the routes of records.
servers:
  - url: http://127.0.0.1:8000
security:
  - chromaToken: []
  - bearer: []
paths:
  /healthz:
    get:
      operationId: checkLiveness
      summary: Liveness probe
      x-access: public
      security: []
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Heartbeat"}}}}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Readiness probe; 503 during startup, and on open connections during shutdown
      x-access: public
      security: []
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/heartbeat:
    get:
      operationId: getHeartbeat
      summary: Server time
      x-access: public
      security: []
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Heartbeat"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2:
    get:
      operationId: getRootHeartbeat
      summary: Server time, at the path that the asynchronous Python client uses
      x-access: public
      security: []
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Heartbeat"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/healthcheck:
    get:
      operationId: checkHealth
      summary: The same as /readyz
      x-access: public
      security: []
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/version:
    get:
      operationId: getVersion
      summary: Version of the Chroma API
      x-access: public
      security: []
      responses:
        "200": {description: Success, content: {application/json: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/pre-flight-checks:
    get:
      operationId: getPreFlightChecks
      summary: Batch size and encodings for clients
      x-access: public
      security: []
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/PreFlightChecks"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/auth/identity:
    get:
      operationId: getIdentity
      summary: Scope of the API key
      x-access: read
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Identity"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/routes:
    get:
      operationId: getRouteTable
      summary: The routing table for load balancers; docs/operations/routing.md has its format
      x-access: admin
      parameters:
        - {name: version, in: query, schema: {type: integer}}
      responses:
        "200": {description: Success, content: {text/plain: {schema: {type: string}}}}
        "204": {description: The table still has that version}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/reset:
    post:
      operationId: resetCluster
      summary: Delete all data; needs --allow-reset
      x-access: admin
      responses:
        "200": {description: Success, content: {application/json: {schema: {type: boolean}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants:
    post:
      operationId: createTenant
      summary: Create a tenant, without a database
      x-access: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Name"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listTenants
      summary: List tenants by name
      x-access: admin
      parameters:
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: Success, content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Tenant"}}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}:
    parameters:
      - $ref: "#/components/parameters/tenant"
    get:
      operationId: getTenant
      summary: Get a tenant
      x-access: read
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Tenant"}}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateTenant
      summary: Set the resource name
      x-access: write
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/UpdateTenant"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteTenant
      summary: Delete a tenant with its keys and data
      x-access: admin
      parameters:
        - $ref: "#/components/parameters/permanent"
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/suspend:
    parameters:
      - $ref: "#/components/parameters/tenant"
    post:
      operationId: suspendTenant
      summary: Refuse all keys of a tenant
      x-access: admin
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/resume:
    parameters:
      - $ref: "#/components/parameters/tenant"
    post:
      operationId: resumeTenant
      summary: End a suspension
      x-access: admin
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/keys:
    parameters:
      - $ref: "#/components/parameters/tenant"
    post:
      operationId: createKey
      summary: Create an API key
      x-access: admin
      requestBody: {required: false, content: {application/json: {schema: {$ref: "#/components/schemas/CreateKey"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Key"}}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listKeys
      summary: List API keys by name, without their secrets
      x-access: admin
      parameters:
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: Success, content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Key"}}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/keys/{key_id}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/key_id"
    delete:
      operationId: revokeKey
      summary: Revoke an API key
      x-access: admin
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/keys/{key_id}/rotate:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/key_id"
    post:
      operationId: rotateKey
      summary: Replace the secret of an API key
      x-access: admin
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Key"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/quota:
    parameters:
      - $ref: "#/components/parameters/tenant"
    get:
      operationId: getQuota
      summary: Get the quota
      x-access: read
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Quota"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setQuota
      summary: Replace the quota
      x-access: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Quota"}}}}
      responses:
        "200":
          description: Success. removed_limits has the previous values of removed limits, and is absent without any
          content: {application/json: {schema: {type: object, properties: {removed_limits: {$ref: "#/components/schemas/Quota"}}}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateQuota
      summary: Change the named limits, and keep the others
      x-access: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Quota"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Quota"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/usage:
    parameters:
      - $ref: "#/components/parameters/tenant"
    get:
      operationId: getUsage
      summary: Get the present totals of a tenant
      x-access: read
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Usage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases:
    parameters:
      - $ref: "#/components/parameters/tenant"
    post:
      operationId: createDatabase
      summary: Create a database
      x-access: write
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Name"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listDatabases
      summary: List databases by name
      x-access: read
      parameters:
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: Success, content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Database"}}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
    get:
      operationId: getDatabase
      summary: Get a database
      x-access: read
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Database"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteDatabase
      summary: Delete a database with its collections
      x-access: write
      parameters:
        - $ref: "#/components/parameters/permanent"
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
    post:
      operationId: createCollection
      summary: Create a collection, or get it with get_or_create
      description: A read-only key may use get_or_create on a collection that exists.
      x-access: write
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CreateCollection"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Collection"}}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listCollections
      summary: List collections by name
      x-access: read
      parameters:
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: Success, content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Collection"}}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections_count:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
    get:
      operationId: countCollections
      summary: Count collections
      x-access: read
      responses:
        "200": {description: Success, content: {application/json: {schema: {type: integer}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection"
    get:
      operationId: getCollection
      summary: Get a collection by name
      x-access: read
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Collection"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: updateCollection
      summary: Modify a collection by UUID
      x-access: write
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/UpdateCollection"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteCollection
      summary: Delete a collection by name
      x-access: write
      parameters:
        - $ref: "#/components/parameters/permanent"
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/by-id/{collection_id}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    get:
      operationId: getCollectionByID
      summary: Get a collection by UUID
      x-access: read
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Collection"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/add:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: addRecords
      summary: Insert records, skipping present IDs
      x-access: write
      parameters: [{$ref: "#/components/parameters/idempotency_key"}, {$ref: "#/components/parameters/issue_time"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Insert"}}}}
      responses:
        "201": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/upsert:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: upsertRecords
      summary: Insert records, merging into present IDs
      x-access: write
      parameters: [{$ref: "#/components/parameters/idempotency_key"}, {$ref: "#/components/parameters/issue_time"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Insert"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/update:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: updateRecords
      summary: Merge into records, skipping absent IDs
      x-access: write
      parameters: [{$ref: "#/components/parameters/idempotency_key"}, {$ref: "#/components/parameters/issue_time"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Write"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/delete:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: deleteRecords
      summary: Delete the records that match every selector
      x-access: write
      parameters: [{$ref: "#/components/parameters/idempotency_key"}, {$ref: "#/components/parameters/issue_time"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Delete"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Deleted"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/patch:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: patchRecords
      summary: Merge metadata into the selected records, and increment numbers
      x-access: write
      parameters: [{$ref: "#/components/parameters/idempotency_key"}, {$ref: "#/components/parameters/issue_time"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Patch"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Patched"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/conditional/get:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: getSnapshotRecords
      summary: Get records in a transaction's snapshot
      x-access: read
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotGet"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotResult"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/conditional/commit:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: commitTransaction
      summary: Apply operations atomically, unless their records changed after the snapshot
      x-access: write
      parameters: [{$ref: "#/components/parameters/idempotency_key"}, {$ref: "#/components/parameters/issue_time"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Commit"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Committed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/issue_time:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: createIssueTime
      summary: Get an issue time for keyed writes
      x-access: write
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/IssueTime"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/cancel:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: cancelWrite
      summary: Cancel the write with an idempotency key, unless it was applied
      x-access: write
      parameters:
        - {name: Idempotency-Key, in: header, required: true, schema: {type: string, minLength: 1, maxLength: 128}}
        - $ref: "#/components/parameters/issue_time"
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Cancellation"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/get:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: getRecords
      summary: Get a page of records
      x-access: read
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Get"}}}}
      responses:
        "200":
          description: Success
          headers: {x-logvec-cache: {$ref: "#/components/headers/CacheTier"}, Server-Timing: {$ref: "#/components/headers/ServerTiming"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/GetResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/changes:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: getChanges
      summary: Get the records that were written or deleted after a cursor
      x-access: read
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}}
      responses:
        "200":
          description: Success
          headers: {x-logvec-cache: {$ref: "#/components/headers/CacheTier"}, Server-Timing: {$ref: "#/components/headers/ServerTiming"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/ChangesResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/query:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: queryRecords
      summary: Find the nearest records for each vector
      x-access: read
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}}
      responses:
        "200":
          description: Success
          headers: {x-logvec-cache: {$ref: "#/components/headers/CacheTier"}, Server-Timing: {$ref: "#/components/headers/ServerTiming"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/QueryResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/search:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: searchRecords
      summary: Rank records by vectors, keywords and metadata
      x-access: read
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Searches"}}}}
      responses:
        "200":
          description: Success
          headers: {x-logvec-cache: {$ref: "#/components/headers/CacheTier"}, Server-Timing: {$ref: "#/components/headers/ServerTiming"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/SearchResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/count:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    get:
      operationId: countRecords
      summary: Count records exactly
      x-access: read
      parameters:
        - $ref: "#/components/parameters/read_level"
      responses:
        "200":
          description: Success
          headers: {x-logvec-cache: {$ref: "#/components/headers/CacheTier"}, Server-Timing: {$ref: "#/components/headers/ServerTiming"}}
          content: {application/json: {schema: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: countMatches
      summary: Count the records that match a filter, optionally by a metadata value
      x-access: read
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                ids: {type: array, items: {type: string}}
                where: {type: object, description: See "Filters" in api.md}
                where_document: {type: object, description: See "Filters" in api.md}
                group_by: {type: string, minLength: 1, description: A metadata key}
      responses:
        "200":
          description: Success
          headers: {x-logvec-cache: {$ref: "#/components/headers/CacheTier"}, Server-Timing: {$ref: "#/components/headers/ServerTiming"}}
          content:
            application/json:
              schema:
                type: object
                required: [count]
                properties:
                  count: {type: integer}
                  groups:
                    type: array
                    description: Only with group_by
                    items:
                      type: object
                      required: [value, count]
                      properties: {value: {description: A scalar or null}, count: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/indexing_status:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    get:
      operationId: getIndexingStatus
      summary: Get the unindexed backlog
      x-access: read
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/IndexingStatus"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/fork:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: forkCollection
      summary: Create a collection with the settings and records of this one
      x-access: write
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Fork"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Collection"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/collections/{collection_id}/fork_count:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/collection_id"
      - $ref: "#/components/parameters/traceparent"
    get:
      operationId: countForks
      summary: Count the forks ever made in the tree of this collection
      x-access: read
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/ForkCount"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/deleted_collections:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
    get:
      operationId: listDeletedCollections
      summary: List the collections in the recycle bin, newest first
      x-access: read
      parameters:
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/BinEntries"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/deleted_collections/{deleted_id}/restore:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/deleted_id"
    post:
      operationId: restoreCollection
      summary: Restore a deleted collection; collections get new IDs
      x-access: write
      requestBody: {required: false, content: {application/json: {schema: {$ref: "#/components/schemas/Restore"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Collection"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/deleted_collections/{deleted_id}/purge:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
      - $ref: "#/components/parameters/deleted_id"
    post:
      operationId: purgeCollection
      summary: Remove a collection from the recycle bin permanently
      x-access: write
      requestBody: {required: false, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/deleted_databases:
    parameters:
      - $ref: "#/components/parameters/tenant"
    get:
      operationId: listDeletedDatabases
      summary: List the databases in the recycle bin, newest first
      x-access: read
      parameters:
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/BinEntries"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/deleted_databases/{deleted_id}/restore:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/deleted_id"
    post:
      operationId: restoreDatabase
      summary: Restore a deleted database; collections get new IDs
      x-access: write
      requestBody: {required: false, content: {application/json: {schema: {$ref: "#/components/schemas/Restore"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Database"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/deleted_databases/{deleted_id}/purge:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/deleted_id"
    post:
      operationId: purgeDatabase
      summary: Remove a database from the recycle bin permanently
      x-access: write
      requestBody: {required: false, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/usage:
    get:
      operationId: listUsage
      summary: List the usage of all tenants by UTC day, for billing
      x-access: admin
      parameters:
        - {name: tenant, in: query, description: Only the present and deleted tenants with this name, schema: {type: string}}
        - {name: from, in: query, description: The first day, schema: {type: string, format: date}}
        - {name: to, in: query, description: The last day, schema: {type: string, format: date}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: cursor, in: query, description: The next_cursor of the previous page, schema: {type: string}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/UsagePage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/deleted_tenants:
    get:
      operationId: listDeletedTenants
      summary: List the tenants in the recycle bin, newest first
      x-access: admin
      parameters:
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/BinEntries"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/deleted_tenants/{deleted_id}/restore:
    parameters:
      - $ref: "#/components/parameters/deleted_id"
    post:
      operationId: restoreTenant
      summary: Restore a deleted tenant; collections get new IDs
      x-access: admin
      requestBody: {required: false, content: {application/json: {schema: {$ref: "#/components/schemas/RestoreTenant"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Tenant"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/deleted_tenants/{deleted_id}/purge:
    parameters:
      - $ref: "#/components/parameters/deleted_id"
    post:
      operationId: purgeTenant
      summary: Remove a tenant from the recycle bin permanently
      x-access: admin
      requestBody: {required: false, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/query:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
    post:
      operationId: queryCollections
      summary: Find the nearest records of several collections for each vector
      x-access: read
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CollectionsQuery"}}}}
      responses:
        "200":
          description: Success
          headers: {x-logvec-cache: {$ref: "#/components/headers/CacheTier"}, Server-Timing: {$ref: "#/components/headers/ServerTiming"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/CollectionsQueryResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/tenants/{tenant}/databases/{database}/swap_collections:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/database"
    post:
      operationId: swapCollections
      summary: Exchange the names of two collections atomically
      x-access: write
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Swap"}}}}
      responses:
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    chromaToken: {type: apiKey, in: header, name: x-chroma-token}
    bearer: {type: http, scheme: bearer}
  parameters:
    tenant: {name: tenant, in: path, required: true, schema: {type: string}}
    database: {name: database, in: path, required: true, schema: {type: string}}
    collection: {name: collection, in: path, required: true, schema: {type: string}, description: The name for GET and DELETE; the UUID for PUT}
    collection_id: {name: collection_id, in: path, required: true, schema: {type: string, format: uuid}}
    key_id: {name: key_id, in: path, required: true, schema: {type: string}}
    idempotency_key:
      name: Idempotency-Key
      in: header
      description: A repetition returns the first response and applies nothing. Another request with the key gets 409
      schema: {type: string, minLength: 1, maxLength: 128}
    traceparent:
      name: traceparent
      in: header
      description: W3C trace context. Its trace ID becomes the chroma-trace-id. An invalid one is ignored
      schema: {type: string}
    issue_time:
      name: x-logvec-issue-time
      in: header
      description: From the issue_time route, and only with a key. Once it has expired, a new write gets 412
      schema: {type: string}
    deleted_id: {name: deleted_id, in: path, required: true, schema: {type: string}, description: The id that the recycle bin lists}
    permanent: {name: x-logvec-permanent, in: header, schema: {type: boolean, default: false}, description: Skip the recycle bin}
    offset: {name: offset, in: query, schema: {type: integer, minimum: 0}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 0}}
    read_level:
      name: read_level
      in: query
      description: Accepted and ignored, because every read is current
      schema: {enum: [index_and_wal, index_only, index_and_bounded_wal]}
  headers:
    ServerTiming:
      description: The metrics total, queue, log, load and compute in milliseconds; sent only for a valid traceparent
      schema: {type: string}
    CacheTier:
      description: The tier from which the read loaded its collection
      schema: {enum: [memory, disk, object-store]}
  responses:
    Error:
      description: 4xx and 503 mean that nothing was written. After 504 the outcome is unknown.
      headers:
        chroma-trace-id: {description: The request_id in the server log, schema: {type: string}}
        Server-Timing: {$ref: "#/components/headers/ServerTiming"}
        Retry-After: {description: Seconds; sent with 429 and 503, schema: {type: integer}}
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties: {error: {type: string}, message: {type: string}}
  schemas:
    Empty: {type: object, maxProperties: 0}
    IssueTime: {type: object, properties: {issue_time: {type: string, description: Opaque}}}
    Cancellation: {type: object, properties: {applied: {type: boolean}}}
    Heartbeat:
      type: object
      properties: {nanosecond heartbeat: {type: integer}}
    Health:
      type: object
      properties: {is_executor_ready: {type: boolean}, is_log_client_ready: {type: boolean}}
    PreFlightChecks:
      type: object
      properties: {max_batch_size: {type: integer}, supports_base64_encoding: {type: boolean}}
    Identity:
      type: object
      properties:
        user_id: {type: string}
        tenant: {type: string, description: '"*" for the admin key'}
        databases: {type: array, items: {type: string}}
    Name:
      type: object
      required: [name]
      properties: {name: {type: string, minLength: 3, maxLength: 512}}
    Tenant:
      type: object
      properties: {name: {type: string}, resource_name: {type: [string, "null"]}, suspended: {type: boolean, default: false}}
    BinEntries:
      type: array
      items:
        type: object
        properties:
          id: {type: string}
          name: {type: string}
          deleted_at: {type: integer, description: Unix seconds}
          expires_at: {type: integer, description: Unix seconds}
    Restore:
      type: object
      properties: {name: {type: string, minLength: 3, maxLength: 512}}
    RestoreTenant:
      type: object
      properties: {name: {type: string, minLength: 3, maxLength: 512}, restore_keys: {type: boolean, default: false}}
    Fork:
      type: object
      required: [new_name]
      properties: {new_name: {type: string, minLength: 3, maxLength: 512}}
    Swap:
      type: object
      required: [names]
      properties:
        names: {type: array, items: {type: string}, minItems: 2, maxItems: 2, uniqueItems: true}
        ids: {type: array, description: The ID that each name must have, items: {type: string, format: uuid}, minItems: 2, maxItems: 2}
    ForkCount:
      type: object
      properties: {count: {type: integer}}
    UpdateTenant:
      type: object
      required: [resource_name]
      properties: {resource_name: {type: string, maxLength: 512}}
    CreateKey:
      type: object
      additionalProperties: false
      properties:
        name: {type: string, maxLength: 128}
        read_only: {type: boolean, default: false}
        expires_at: {type: string, format: date-time}
        application: {type: boolean, default: false, description: "The key cannot delete a database, use the recycle bin of databases, or update the tenant"}
        database: {type: string, description: The only database of the key}
        collection: {type: string, description: The name of the only collection of the key; needs database}
    Key:
      type: object
      properties:
        id: {type: string}
        key: {type: string, description: The secret; returned only on creation and rotation}
        read_only: {type: boolean}
        name: {type: string}
        scope: {type: string, enum: [tenant, application, database, collection]}
        database: {type: string}
        collection_id: {type: string, format: uuid}
        expires_at: {type: string, format: date-time}
        created_at: {type: string, format: date-time}
    Quota:
      type: object
      description: Zero means unlimited, and so does an absent field in a PUT
      additionalProperties: false
      properties:
        requests_per_second: {type: integer, minimum: 0, description: Over all query nodes}
        max_collections: {type: integer, minimum: 0}
        max_stored_bytes: {type: integer, minimum: 0}
    Usage:
      type: object
      properties: {collection_count: {type: integer}, stored_bytes: {type: integer}, records_written: {type: integer}}
    UsagePage:
      type: object
      properties:
        next_cursor: {type: [string, "null"]}
        usage:
          type: array
          items:
            type: object
            properties:
              tenant: {type: [string, "null"], description: Null after the deletion}
              tenant_id: {type: string}
              tenant_hash: {type: string}
              deleted: {type: boolean}
              day: {type: string, format: date}
              reads: {type: integer}
              rows_scanned: {type: integer}
              writes: {type: integer}
              records_written: {type: integer}
              live_rows: {type: integer}
              live_bytes: {type: integer}
              unmerged_operations: {type: integer}
              peak_live_bytes: {type: integer}
    Database:
      type: object
      properties: {id: {type: string, format: uuid}, name: {type: string}, tenant: {type: string}}
    Scalar: {type: [string, number, boolean]}
    CollectionMetadata:
      type: [object, "null"]
      minProperties: 1
      additionalProperties: {$ref: "#/components/schemas/Scalar"}
    IndexSettings:
      type: [object, "null"]
      description: Only the space has an effect, and it cannot change
      properties: {space: {enum: [l2, cosine, ip]}}
    Configuration:
      type: object
      properties:
        hnsw: {$ref: "#/components/schemas/IndexSettings"}
        spann: {$ref: "#/components/schemas/IndexSettings"}
        embedding_function: {type: [object, "null"], description: Stored and returned}
    CreateCollection:
      allOf: [{$ref: "#/components/schemas/Name"}]
      properties:
        metadata: {$ref: "#/components/schemas/CollectionMetadata"}
        configuration: {$ref: "#/components/schemas/Configuration"}
        schema: {type: object, description: See "Sparse vectors" in hybrid-search.md}
        get_or_create: {type: boolean, default: false}
    UpdateCollection:
      type: object
      properties:
        new_name: {type: string}
        new_metadata: {$ref: "#/components/schemas/CollectionMetadata"}
        new_configuration: {$ref: "#/components/schemas/Configuration"}
    Collection:
      type: object
      properties:
        id: {type: string, format: uuid}
        name: {type: string}
        tenant: {type: string}
        database: {type: string}
        metadata: {$ref: "#/components/schemas/CollectionMetadata"}
        configuration_json: {$ref: "#/components/schemas/Configuration"}
        schema: {type: object, description: The schema of the creation with the built-in defaults}
        dimension: {type: [integer, "null"]}
        version: {const: 0}
        log_position: {const: 0}
    IDs: {type: array, items: {type: string, minLength: 1}}
    Vector: {type: array, minItems: 1, items: {type: number, format: float}}
    Embedding:
      oneOf:
        - {$ref: "#/components/schemas/Vector"}
        - {type: string, contentEncoding: base64, description: Little-endian float32 values}
    Vectors: {type: [array, "null"], items: {$ref: "#/components/schemas/Embedding"}}
    EmbeddingEncoding: {enum: [float, base64], default: float, description: The form of the response's embeddings}
    Texts: {type: [array, "null"], items: {type: [string, "null"]}}
    Metadatas:
      type: [array, "null"]
      items:
        type: [object, "null"]
        additionalProperties:
          oneOf:
            - {$ref: "#/components/schemas/Scalar"}
            - {type: array, minItems: 1, items: {$ref: "#/components/schemas/Scalar"}}
            - {$ref: "#/components/schemas/SparseVector"}
            - {type: "null", description: Removes the key in upsert and update}
    Write:
      type: object
      required: [ids]
      properties:
        ids: {$ref: "#/components/schemas/IDs"}
        embeddings: {type: array, items: {oneOf: [{$ref: "#/components/schemas/Embedding"}, {type: "null"}]}}
        documents: {$ref: "#/components/schemas/Texts"}
        uris: {$ref: "#/components/schemas/Texts"}
        metadatas: {$ref: "#/components/schemas/Metadatas"}
        if_versions: {$ref: "#/components/schemas/IfVersions"}
    IfVersions:
      type: array
      description: Per ID a version that was read, 0 for an absent record, or null. Not for an add, a filter or a transaction
      items: {type: [integer, "null"], minimum: 0}
    Versions: {type: array, description: Present only if included, items: {type: integer, minimum: 1}}
    Patch:
      allOf: [{$ref: "#/components/schemas/Selector"}]
      properties:
        metadata: {type: object, description: Merged as by an update}
        increment: {type: object, additionalProperties: {type: number}}
    Patched:
      type: object
      properties: {patched: {type: integer}}
    SnapshotGet:
      allOf: [{$ref: "#/components/schemas/Get"}]
      properties: {read_token: {type: [integer, "null"], minimum: 1}}
    SnapshotResult:
      allOf: [{$ref: "#/components/schemas/GetResult"}]
      properties:
        read_token: {type: integer, minimum: 1}
        write_count: {type: integer, description: "Only with limit 0 and no read_token in the request. The operations that clients have logged."}
    Commit:
      type: object
      required: [operations]
      properties:
        read_token: {type: [integer, "null"], minimum: 1}
        read_ids: {type: array, items: {type: string}}
        operations:
          type: array
          items:
            type: object
            required: [operation, payload]
            properties:
              operation: {enum: [add, upsert, update, delete]}
              payload: {$ref: "#/components/schemas/Write"}
    Committed:
      type: object
      properties: {record_count: {type: integer}, first_inserted_record_offset: {type: [integer, "null"]}}
    Insert:
      allOf: [{$ref: "#/components/schemas/Write"}]
      required: [embeddings]
      properties:
        embeddings: {type: array, items: {$ref: "#/components/schemas/Embedding"}}
    Selector:
      type: object
      properties:
        ids: {type: array, items: {type: string}}
        where: {type: object, minProperties: 1, maxProperties: 1, description: See "Filters" in api.md}
        where_document: {type: object, minProperties: 1, maxProperties: 1, description: See "Filters" in api.md}
    Include: {type: array, items: {enum: [documents, metadatas, embeddings, uris, distances, versions]}}
    Delete:
      allOf: [{$ref: "#/components/schemas/Selector"}]
      properties:
        limit: {type: integer, minimum: 0, description: Requires a filter}
        if_versions: {$ref: "#/components/schemas/IfVersions"}
    Deleted:
      type: object
      properties: {deleted: {type: integer}}
    Get:
      allOf: [{$ref: "#/components/schemas/Selector"}]
      properties:
        limit: {type: integer, minimum: 0}
        offset: {type: integer, minimum: 0}
        order_by:
          type: array
          minItems: 1
          maxItems: 8
          items:
            type: object
            required: [key]
            properties:
              key: {type: string, description: "A metadata key, #id, #inserted or #written"}
              direction: {enum: [asc, desc], default: asc}
        cursor: {type: string, description: "Empty for the first page, or a next_cursor. Requires limit"}
        include: {$ref: "#/components/schemas/Include"}
        embedding_encoding: {$ref: "#/components/schemas/EmbeddingEncoding"}
    Query:
      allOf: [{$ref: "#/components/schemas/Selector"}]
      required: [query_embeddings]
      properties:
        query_embeddings: {type: array, items: {$ref: "#/components/schemas/Embedding"}}
        n_results: {type: integer, minimum: 0, default: 10}
        include: {$ref: "#/components/schemas/Include"}
        embedding_encoding: {$ref: "#/components/schemas/EmbeddingEncoding"}
    GetResult:
      type: object
      description: A column that is not included is null
      properties:
        ids: {$ref: "#/components/schemas/IDs"}
        embeddings: {$ref: "#/components/schemas/Vectors"}
        documents: {$ref: "#/components/schemas/Texts"}
        uris: {$ref: "#/components/schemas/Texts"}
        metadatas: {$ref: "#/components/schemas/Metadatas"}
        versions: {$ref: "#/components/schemas/Versions"}
        next_cursor: {type: [string, "null"], description: Present if the request has a cursor}
        include: {$ref: "#/components/schemas/Include"}
    Changes:
      type: object
      properties:
        cursor: {type: string, description: "A next_cursor of this route. Without one, the feed starts with all records. An expired one gets 410"}
        limit: {type: integer, minimum: 1, maximum: 100000, default: 1000}
        include: {$ref: "#/components/schemas/Include"}
    ChangesResult:
      allOf: [{$ref: "#/components/schemas/GetResult"}]
      required: [deleted_ids, next_cursor, has_more]
      properties:
        deleted_ids: {$ref: "#/components/schemas/IDs"}
        literal_expiry_ids: {type: array, items: {type: string}, description: "The records whose logvec:expires_at is ordinary metadata. Absent if there are none"}
        next_cursor: {type: string}
        has_more: {type: boolean}
    QueryResult:
      type: object
      description: Each column has one list per query vector, in ascending distance
      properties:
        ids: {type: array, items: {$ref: "#/components/schemas/IDs"}}
        embeddings: {type: [array, "null"], items: {$ref: "#/components/schemas/Vectors"}}
        documents: {type: [array, "null"], items: {$ref: "#/components/schemas/Texts"}}
        uris: {type: [array, "null"], items: {$ref: "#/components/schemas/Texts"}}
        metadatas: {type: [array, "null"], items: {$ref: "#/components/schemas/Metadatas"}}
        versions: {type: array, items: {$ref: "#/components/schemas/Versions"}}
        distances: {type: [array, "null"], items: {type: array, items: {type: number}}}
        include: {$ref: "#/components/schemas/Include"}
    CollectionsQuery:
      allOf: [{$ref: "#/components/schemas/Query"}]
      required: [collections]
      properties:
        collections: {type: array, minItems: 1, maxItems: 64, uniqueItems: true, items: {type: string, format: uuid}, description: They have one space and one dimension}
    CollectionsQueryResult:
      allOf: [{$ref: "#/components/schemas/QueryResult"}]
      properties:
        collection_ids: {type: array, items: {type: array, items: {type: string, format: uuid}}}
    SparseVector:
      type: object
      required: [indices, values]
      properties:
        "#type": {const: sparse_vector}
        indices: {type: array, items: {type: integer, minimum: 0, maximum: 4294967295}, description: Strictly ascending}
        values: {type: array, items: {type: number, format: float}}
        tokens: {type: array, items: {type: string}}
    Searches:
      type: object
      description: See hybrid-search.md
      required: [searches]
      properties:
        read_level: {enum: [index_and_wal, index_only, index_and_bounded_wal], description: No effect}
        searches:
          type: array
          maxItems: 256
          items:
            type: object
            properties:
              filter: {type: object, maxProperties: 1}
              rank: {type: object, minProperties: 1, maxProperties: 1}
              group_by: {type: object, properties: {keys: {type: array, items: {type: string}}, aggregate: {type: object}}}
              limit: {type: object, properties: {offset: {type: integer, minimum: 0}, limit: {type: integer, minimum: 0}}}
              select: {type: object, properties: {keys: {type: array, items: {type: string}}}}
    SearchResult:
      type: object
      description: Each column has one element per search, which is null if that search does not select it
      properties:
        ids: {type: array, items: {$ref: "#/components/schemas/IDs"}}
        documents: {type: array, items: {$ref: "#/components/schemas/Texts"}}
        embeddings: {type: array, items: {$ref: "#/components/schemas/Vectors"}}
        metadatas: {type: array, items: {$ref: "#/components/schemas/Metadatas"}}
        scores: {type: array, items: {type: [array, "null"], items: {type: [number, "null"]}}}
        select: {type: array, items: {type: array, items: {type: string}}}
    IndexingStatus:
      type: object
      properties:
        num_indexed_ops: {type: integer}
        num_unindexed_ops: {type: integer}
        total_ops: {type: integer}
        op_indexing_progress: {type: number}
