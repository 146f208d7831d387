openapi: 3.1.0
info:
  title: Keyfall admin API
  version: "1"
  description: >
    Served over HTTPS by every key node. Any of them takes any request. An order may be repeated, on
    another key node too: requests with the same Idempotency-Key header take effect once, and one
    with another body is refused. Times are RFC 3339. Later releases may add fields.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
security: [{ token: [] }]

paths:
  /healthz:
    get:
      summary: The process is alive. Storage nodes serve this too
      security: []
      responses:
        "200": { description: Alive, content: { application/json: { schema: { $ref: "#/components/schemas/Health" } } } }
  /readyz:
    get:
      summary: The node has started and holds a lease. Storage nodes serve this too
      security: []
      responses:
        "200": { description: Ready, content: { text/plain: {} } }
        "503": { description: Why it is not ready, content: { text/plain: {} } }
  /former-key-nodes:
    get:
      summary: The ids of the key nodes that have left. Send no token to a host whose certificate names one
      security: []
      responses:
        "200": { description: The ids, content: { application/json: { schema: { type: array, items: { type: integer } } } } }
        "503": { description: The node is starting }
  /metrics:
    get:
      summary: Prometheus metrics. Storage nodes serve this too
      security: []
      responses:
        "200": { description: Metrics, content: { application/openmetrics-text: {} } }

  /v1/status:
    get:
      summary: The cluster at a glance
      responses:
        "200": { description: The cluster, content: { application/json: { schema: { $ref: "#/components/schemas/ClusterStatus" } } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/tenants:
    get:
      summary: List the tenants
      responses:
        "200": { description: All tenants, content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/TenantSummary" } } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Create tenants. For one that exists, returns its oldest credentials that have not expired, and prefers those without limits
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [names], properties: { names: { type: array, maxItems: 10000, items: { type: string } } } } } }
      responses:
        "200": { description: In the order asked for, content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Credentials" } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/tenants/{tenant}:
    parameters: [{ $ref: "#/components/parameters/Tenant" }]
    get:
      summary: The tenant's open job, or else its last
      responses:
        "200": { description: The job, content: { application/json: { schema: { $ref: "#/components/schemas/TenantStatus" } } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      summary: Delete the tenant with its data, and destroy all its keys on proof. Irreversible
      description: >
        Answers 409 while a version is held or retained. Poll the tenant until `deletion` is `emptied` and its phase
        is `done`, then get its certificate. If `deletion` turns null, a version was locked at the last moment.
      responses:
        "200": { description: The deletion has begun, content: { application/json: { schema: { $ref: "#/components/schemas/TenantStatus" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/tenants/{tenant}/access-keys:
    parameters: [{ $ref: "#/components/parameters/Tenant" }]
    get:
      summary: List the tenant's access keys, without their secrets
      responses:
        "200": { description: The access keys, content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/AccessKey" } } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Add an access key
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Rights" } } } }
      responses:
        "200": { description: The new credentials, content: { application/json: { schema: { $ref: "#/components/schemas/Credentials" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/tenants/{tenant}/access-keys/{access_key}:
    parameters:
      - { $ref: "#/components/parameters/Tenant" }
      - { name: access_key, in: path, required: true, schema: { type: string } }
    delete:
      summary: Revoke an access key. Returns once no node accepts it
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/s3-endpoints:
    get:
      summary: Where up to 32 healthy storage nodes serve S3
      responses:
        "200": { description: URLs, content: { application/json: { schema: { type: array, items: { type: string } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/access-keys/at-risk:
    get:
      summary: The access keys from before a revocation of every tenant's key that still work, and are not waived
      responses:
        "200":
          description: By tenant
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties: { tenant: { type: string }, access_key: { type: string }, label: { type: [string, "null"] } }
        default: { $ref: "#/components/responses/Error" }
  /v1/access-keys/rotate:
    post:
      summary: Give a successor with the same rights to each access key that has none. No overlap is ever lengthened
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [tenants, overlap_s]
              properties:
                tenants: { $ref: "#/components/schemas/Tenants" }
                overlap_s: { type: integer, description: The old keys end after this }
                tenant_fetches: { type: boolean, description: A responder's token for the tenant may fetch the successors }
      responses: { "200": { $ref: "#/components/responses/Successors" }, default: { $ref: "#/components/responses/Error" } }
  /v1/access-keys/successors:
    post:
      summary: Show the successors of the last rotation that this token may have, with their secrets. The audit records that
      requestBody: { $ref: "#/components/requestBodies/Tenants" }
      responses: { "200": { $ref: "#/components/responses/Successors" }, default: { $ref: "#/components/responses/Error" } }
  /v1/access-keys/overlaps:
    get:
      summary: The replaced access keys that still work, and whether clients use them. It has no secrets
      responses: { "200": { $ref: "#/components/responses/Successors" }, default: { $ref: "#/components/responses/Error" } }
  /v1/access-keys/waive:
    post:
      summary: Keep these tenants' access keys that are at risk. The audit names them, with the reason
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [tenants, reason]
              properties:
                tenants: { $ref: "#/components/schemas/Tenants" }
                reason: { type: string }
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/access-keys/confirm:
    post:
      summary: Accept the access keys of a restored backup that no disk could bring up to date
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/suspend:
    post:
      summary: Refuse every S3 request of these tenants, and pause their lifecycle rules. Returns once no node serves them
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody: { $ref: "#/components/requestBodies/Tenants" }
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/resume:
    post:
      summary: End a suspension
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody: { $ref: "#/components/requestBodies/Tenants" }
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/pause-rules:
    post:
      summary: Stop these tenants' lifecycle rules, also beyond a suspension. Returns once no rule removes anything
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody: { $ref: "#/components/requestBodies/Tenants" }
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/resume-rules:
    post:
      summary: Let the lifecycle rules act again
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody: { $ref: "#/components/requestBodies/Tenants" }
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/tenants/{tenant}/max-retention:
    parameters: [{ $ref: "#/components/parameters/Tenant" }]
    post:
      summary: Refuse new retentions that are longer. A cap of over a year is rounded up to whole days
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [max_retention_s], properties: { max_retention_s: { type: [integer, "null"] } } } } }
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/tenants/{tenant}/keys:
    parameters: [{ $ref: "#/components/parameters/Tenant" }]
    get:
      summary: List the tenant's key versions
      parameters: [{ name: bytes, in: query, description: Also ask the disks what is under each version, schema: { type: boolean } }]
      responses: { "200": { $ref: "#/components/responses/Keys" }, default: { $ref: "#/components/responses/Error" } }
  /v1/tenants/{tenant}/dry-run:
    parameters: [{ $ref: "#/components/parameters/Tenant" }]
    get:
      summary: What a re-protection would do
      responses:
        "200": { description: The estimate, content: { application/json: { schema: { $ref: "#/components/schemas/DryRun" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/tenants/{tenant}/write-off:
    parameters: [{ $ref: "#/components/parameters/Tenant" }]
    get:
      summary: Search every member's disk for up to 64 chunks that are reported lost. Changes nothing
      responses: { "200": { description: What can be written off, content: { application/json: { schema: { $ref: "#/components/schemas/WriteOffReport" } } } }, default: { $ref: "#/components/responses/Error" } }
    post:
      summary: Search again, and let proofs pass over these chunks
      requestBody: { required: true, content: { application/json: { schema: { type: object, required: [chunks], properties: { chunks: { type: array, maxItems: 64, items: { type: string } } } } } } }
      responses: { "200": { description: What this call wrote off, content: { application/json: { schema: { $ref: "#/components/schemas/WriteOffReport" } } } }, default: { $ref: "#/components/responses/Error" } }
  /v1/tenants/{tenant}/prune:
    parameters: [{ $ref: "#/components/parameters/Tenant" }]
    post:
      summary: Revoke those of these versions that are retired, to be destroyed on proof. Irreversible
      description: A tenant with an open job, or with none of these versions retired, is left as it is, and reported as `attached`
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [versions]
              properties:
                versions: { $ref: "#/components/schemas/Versions" }
      responses: { "200": { $ref: "#/components/responses/KeyChanges" }, default: { $ref: "#/components/responses/Error" } }
  /v1/tenants/{tenant}/destroy:
    parameters: [{ $ref: "#/components/parameters/Tenant" }]
    post:
      summary: Destroy revoked versions on proof. Without proof, `now` answers 409 with the blockers
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - name: delay
          in: query
          description: The time was reckoned from the `Date` header, and only the wait between the two is meant
          schema: { type: boolean, default: false }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                versions: { $ref: "#/components/schemas/Versions", description: Empty for every revoked version }
                when:
                  description: >-
                    A time schedules it, and `never` cancels an earlier order. Without `delay` and a `Date`
                    header, the wait is longer by earlier outages of control that no machine has measured
                  default: now
                  anyOf: [{ enum: [now, never] }, { $ref: "#/components/schemas/Time" }]
      responses: { "200": { $ref: "#/components/responses/Keys" }, default: { $ref: "#/components/responses/Error" } }
  /v1/tenants/{tenant}/certificate:
    parameters: [{ $ref: "#/components/parameters/Tenant" }, { $ref: "#/components/parameters/Serial" }]
    get:
      summary: A signed certificate of destruction
      responses:
        "200": { description: The certificate, content: { application/json: { schema: { $ref: "#/components/schemas/Certificate" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/tenants/{tenant}/addenda:
    parameters: [{ $ref: "#/components/parameters/Tenant" }, { name: serial, in: query, description: Only this certificate's, schema: { type: integer } }]
    get:
      summary: The signed addenda to the tenant's certificates, oldest first
      responses:
        "200": { description: The addenda, content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Addendum" } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/incidents:
    get:
      summary: The thefts that were reported, oldest first, each with its steps. A token that is limited to a tenant gets no advice
      responses:
        "200": { description: The incidents, content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Incident" } } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Begin the whole answer to a theft, or find the open incident that answers it. After a waiver of the first step, a report is a new theft
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [stolen, name]
              properties:
                stolen: { $ref: "#/components/schemas/Incident/properties/stolen" }
                name: { type: string, description: "A node's name, or a backup's place" }
                reason: { type: string }
                leaked_at: { $ref: "#/components/schemas/Time" }
      responses:
        "200": { description: The incident, content: { application/json: { schema: { $ref: "#/components/schemas/Incident" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/incidents/waive:
    post:
      summary: End steps of an incident undone. The audit records that, with the reason
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [incident, steps, reason]
              properties:
                incident: { type: integer }
                steps: { type: array, items: { $ref: "#/components/schemas/IncidentStep" } }
                reason: { type: string }
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/destroyed-disks:
    post:
      summary: Attest that an outstanding disk is destroyed. Each certificate that lists it, and has no addendum for it, gets one
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [tenants, node, statement]
              properties:
                tenants: { $ref: "#/components/schemas/Tenants" }
                serial: { type: integer, description: Only this certificate }
                stolen: { type: boolean, description: The disk was stolen instead }
                node: { type: string }
                former: { type: boolean, default: false, description: It is about every disk that the node ran on earlier }
                statement: { type: string, description: "How it was destroyed, in up to 256 bytes" }
                dry_run: { type: boolean, default: false }
      responses:
        "200": { description: The serials of the certificates that list the disk, content: { application/json: { schema: { type: array, items: { type: integer } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/tenants/{tenant}/exposure:
    parameters: [{ $ref: "#/components/parameters/Tenant" }, { $ref: "#/components/parameters/Serial" }, { name: job, in: query, schema: { type: integer } }, { name: cursor, in: query, schema: { type: string } }, { name: packed, in: query, schema: { type: boolean } }]
    delete:
      summary: Drop the list of a leak whose job the tenant's deletion has ended. Irreversible
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
    get:
      summary: The object versions that had a copy under a key that a job revoked. That is the newest job, unless `job` or `serial` names another. A routine job or a prune has a list only after the theft of a storage node, and otherwise gives 404
      responses:
        "200":
          description: A page, which may be empty. Ask again with `next` until that is null
          content:
            application/json:
              schema:
                type: object
                properties:
                  job: { type: integer }
                  packed: { type: [string, "null"], description: "With `packed=true`, in place of `versions`: a dense form that only the `keyfall` command reads" }
                  read_ids: { type: [string, "null"], description: "In base64, 16 bytes for each of `versions`: the id that `reads/logged` gives if it was read" }
                  lacks_marks: { type: boolean, description: "An old release ended the job, so a version may be late and not be marked" }
                  predates_restore: { type: boolean, description: "Control was restored since the job began, so the audit may have lost reads" }
                  since: { type: [string, "null"], format: date-time, description: "On the first page: the leak, or else the revocation" }
                  parts:
                    description: "On the first page: the list's hashes, if a certificate has them"
                    type: [array, "null"]
                    items: { $ref: "#/components/schemas/ListPart" }
                  storage_nodes: { type: integer, description: "Those that are up. The more there are, the more sections they can serve at once" }
                  sections:
                    description: "On the first page: cursors that can be followed at the same time, in place of `next`. Each leads up to where the following one begins"
                    type: array
                    items: { type: string }
                  next: { type: [string, "null"] }
                  versions:
                    type: array
                    items:
                      type: object
                      properties:
                        bucket: { type: string }
                        key: { type: string }
                        version_id: { type: string }
                        size: { type: integer }
                        held: { type: boolean }
                        modified: { $ref: "#/components/schemas/Time" }
                        deleted: { type: boolean }
                        certain: { type: boolean }
                        late: { type: boolean, description: "Its upload ended after the job's count, so the certificate leaves it out" }
                        chunks:
                          description: Ids, as in the audit's entries for reads. Null once collected, or above 65,536
                          type: [array, "null"]
                          items: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/tenants/{tenant}/reads/audited:
    parameters: [{ $ref: "#/components/parameters/Tenant" }, { name: since, in: query, schema: { $ref: "#/components/schemas/Time" } }, { name: cursor, in: query, schema: { type: string } }]
    get:
      summary: The ids of the chunks that the audit shows to have been read under a revoked key
      responses:
        "200":
          description: A page, which may be empty or repeat others. Ask again with `next` until that is null
          content: { application/json: { schema: { $ref: "#/components/schemas/ReadIds" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/tenants/{tenant}/reads/logged:
    parameters: [{ $ref: "#/components/parameters/Tenant" }, { name: since, in: query, schema: { $ref: "#/components/schemas/Time" } }, { name: cursor, in: query, schema: { type: string } }]
    get:
      summary: The object versions that the access log shows to have been read or copied
      description: "Each id is the first 16 bytes of the BLAKE3 of `length (4) | bucket | length (4) | key | length (4) | version_id | modified, in ms since 1970 (8)`, with integers in little-endian"
      responses:
        "200":
          description: A page, which may be empty or repeat others. Ask again with `next` until that is null
          content: { application/json: { schema: { $ref: "#/components/schemas/ReadIds" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/tenants/{tenant}/timeline:
    parameters: [{ $ref: "#/components/parameters/Tenant" }]
    get:
      summary: The sweep's rate and clients' p99 through the open job, or else the last
      responses:
        "200":
          description: Up to about 360 samples. The cluster has no figure for a time that none covers
          content:
            application/json:
              schema:
                type: object
                properties:
                  job: { type: [integer, "null"] }
                  from: { $ref: "#/components/schemas/TimeOrNull" }
                  until: { $ref: "#/components/schemas/TimeOrNull" }
                  latency: { $ref: "#/components/schemas/JobLatency" }
                  samples:
                    type: array
                    description: The oldest first. Each covers ten seconds, or more once samples are merged
                    items:
                      type: object
                      properties:
                        from: { $ref: "#/components/schemas/Time" }
                        until: { $ref: "#/components/schemas/Time" }
                        measured_ms: { type: integer }
                        bytes: { type: integer, description: What all nodes rewrote for this job in the measured time }
                        read_p99_us: { type: [integer, "null"], description: In the worst ten seconds. Null without reads }
                        write_p99_us: { type: [integer, "null"] }
        default: { $ref: "#/components/responses/Error" }
  /v1/tenants/{tenant}/usage:
    parameters: [{ $ref: "#/components/parameters/Tenant" }]
    get:
      summary: Count the tenant's bytes and object versions
      responses:
        "200":
          description: The counts, and the quota
          content:
            application/json:
              schema:
                type: object
                properties:
                  tenant: { type: string }
                  bytes: { type: integer }
                  record_bytes: { type: integer, description: "What the catalog takes for buckets, delete markers and unfinished uploads, and for small versions beyond their content. It counts for the quota beside `bytes`" }
                  objects: { type: integer }
                  quota: { type: object, properties: { bytes: { type: [integer, "null"] }, objects: { type: [integer, "null"] }, requests_per_s: { type: integer, x-absent-if-unset: true }, bytes_per_s: { type: integer, x-absent-if-unset: true } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/usage:
    get:
      summary: A page of the hourly figures to bill by, the running hour included
      parameters:
        - { name: tenant, in: query, description: "Without it, every tenant that the token may see", schema: { type: string } }
        - { name: since, in: query, description: "The first hour is the one that this is in, or else the running one", schema: { $ref: "#/components/schemas/Time" } }
        - { name: until, in: query, description: The last hour begins before this, schema: { $ref: "#/components/schemas/Time" } }
      responses:
        "200":
          description: The page
          content:
            application/json:
              schema:
                type: object
                properties:
                  next: { type: [string, "null"], description: The `since` of the next page }
                  tenants:
                    type: array
                    items:
                      type: object
                      properties:
                        tenant: { type: string }
                        hours:
                          type: array
                          items:
                            type: object
                            properties:
                              start: { $ref: "#/components/schemas/Time" }
                              byte_hours: { type: integer, description: "What was stored as the hour ended, times the part of the hour that has passed" }
                              bytes_in: { type: integer, description: Of objects and parts }
                              bytes_out: { type: integer }
                              requests: { type: integer, description: Those whose signature held }
                              requests_by_class: { type: object, properties: { read: { type: integer }, write: { type: integer }, list: { type: integer }, delete: { type: integer }, refused: { type: integer, description: Answered with 403 or a 5xx } } }
                              complete: { type: boolean, description: False if a failure may have left the figures too low }
                              closed: { type: boolean, description: "The hour has been summed up, so its figures are final" }
        default: { $ref: "#/components/responses/Error" }
  /v1/tenants/{tenant}/quota:
    parameters: [{ $ref: "#/components/parameters/Tenant" }]
    post:
      summary: Replace the tenant's quota. A limit that is left out is lifted
      requestBody: { required: true, content: { application/json: { schema: { type: object, properties: { bytes: { type: [integer, "null"] }, objects: { type: [integer, "null"] }, requests_per_s: { type: [integer, "null"], minimum: 1 }, bytes_per_s: { type: [integer, "null"], minimum: 1 } } } } } }
      responses: { "200": { description: Done, content: { application/json: { schema: { type: object, properties: {} } } } }, default: { $ref: "#/components/responses/Error" } }
  /v1/tenants/{tenant}/certificate.html:
    parameters: [{ $ref: "#/components/parameters/Tenant" }, { $ref: "#/components/parameters/Serial" }]
    get:
      summary: The same, as a page to print
      responses: { "200": { description: The page, content: { text/html: {} } }, default: { $ref: "#/components/responses/Error" } }

  /v1/rotate:
    post:
      summary: Make a new active version. Rewrites nothing
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [tenants], properties: { tenants: { $ref: "#/components/schemas/Tenants" } } } } }
      responses: { "200": { $ref: "#/components/responses/KeyChanges" }, default: { $ref: "#/components/responses/Error" } }
  /v1/schedule-rotation:
    post:
      summary: Rotate whenever the active version reaches an age
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [tenants]
              properties:
                tenants: { $ref: "#/components/schemas/Tenants" }
                every_s: { type: [integer, "null"], description: Null ends the schedule }
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/rekey:
    post:
      summary: Begin a routine job, which yields to others, and lists exposure only after the theft of a storage node. A tenant with an open job is left as it is
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody: { $ref: "#/components/requestBodies/Tenants" }
      responses: { "200": { $ref: "#/components/responses/KeyChanges" }, default: { $ref: "#/components/responses/Error" } }
  /v1/schedule-rekey:
    post:
      summary: Have routine jobs keep every version younger than an age
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [tenants, older_than_s]
              properties:
                tenants: { $ref: "#/components/schemas/Tenants" }
                older_than_s: { type: [integer, "null"], description: Null ends the standing order }
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/revoke:
    post:
      summary: Revoke versions and start the sweep. Returns once the fence holds. Irreversible
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [tenants]
              properties:
                tenants: { $ref: "#/components/schemas/Tenants" }
                versions: { $ref: "#/components/schemas/Versions", description: Empty for every version so far }
      responses: { "200": { $ref: "#/components/responses/KeyChanges" }, default: { $ref: "#/components/responses/Error" } }
  /v1/reprotect:
    post:
      summary: Revoke every version, to be destroyed on proof. Returns once the fence holds. Irreversible
      description: >
        Poll the tenant until its phase is `done`, then get its certificate. A tenant that has an open job needs
        `again` or `attach`. With neither, the other tenants' keys are revoked, and the answer is 409 with a
        `job-open` blocker for each tenant that was left as it is.
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [tenants]
              properties:
                tenants: { $ref: "#/components/schemas/Tenants" }
                again: { type: boolean, default: false, description: Revoke the current version even while a job is open }
                attach: { type: boolean, default: false, description: "Change nothing, and name each tenant's newest job" }
                reason: { type: string, maxLength: 256, description: Goes into the audit and the certificate }
                leaked_at: { type: string, format: date-time, description: "Likewise. Send your clock in the `Date` header, so that a cluster whose clocks are behind calls no later read unread" }
                deadline_s: { type: integer, minimum: 1, maximum: 31536000, description: "The jobs should end within this many seconds. They go before jobs with a later deadline, or with none of their own. Not for a token that is limited to one tenant" }
      responses: { "200": { $ref: "#/components/responses/KeyChanges" }, default: { $ref: "#/components/responses/Error" } }
  /v1/sweep:
    post:
      summary: Pause, resume or limit sweeps
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [tenants, action]
              properties:
                tenants: { $ref: "#/components/schemas/Tenants" }
                action: { enum: [pause, resume, limit, without-backup], description: "`without-backup` ends the open job's wait for a backup of its new key" }
                bytes_per_s: { type: [integer, "null"], description: "For `limit`, on each node. Null lifts the limit" }
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }

  /v1/certificates:
    get:
      summary: List certificates, newest first
      parameters: [{ $ref: "#/components/parameters/OfTenant" }]
      responses:
        "200": { description: The certificates, content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/CertificateSummary" } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/audit:
    get:
      summary: One page of the audit, oldest first
      parameters:
        - { $ref: "#/components/parameters/OfTenant" }
        - { $ref: "#/components/parameters/Limit" }
        - { name: cursor, in: query, description: The previous page's `next`, schema: { type: string } }
      responses: { "200": { $ref: "#/components/responses/AuditEntries" }, default: { $ref: "#/components/responses/Error" } }
  /v1/audit/newest:
    get:
      summary: The last entries of the audit, newest first, 500 at most
      parameters:
        - { $ref: "#/components/parameters/OfTenant" }
        - { $ref: "#/components/parameters/Limit" }
        - { name: orders, in: query, description: Leave out the uses of keys, schema: { type: boolean } }
        - { name: text, in: query, description: "Each word must be in the time, actor, action, key version or detail", schema: { type: string } }
        - { name: cursor, in: query, description: The previous page's `next`, schema: { type: string } }
      responses: { "200": { $ref: "#/components/responses/AuditEntries" }, default: { $ref: "#/components/responses/Error" } }
  /v1/tenants/{tenant}/access-log:
    parameters: [{ $ref: "#/components/parameters/Tenant" }]
    get:
      summary: A page of the tenant's S3 requests. Send the same filters with each page's cursor
      parameters: &access-log-search
        - { name: since, in: query, schema: { $ref: "#/components/schemas/Time" } }
        - { name: until, in: query, schema: { $ref: "#/components/schemas/Time" } }
        - { name: access_key, in: query, schema: { type: string } }
        - { name: bucket, in: query, schema: { type: string } }
        - { name: prefix, in: query, schema: { type: string } }
        - { name: cursor, in: query, schema: { type: string } }
      responses: &access-log-page
        "200": { description: The page, content: { application/json: { schema: { $ref: "#/components/schemas/AccessLogPage" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/access-log:
    get:
      summary: The same for the requests that name no access key of any tenant
      parameters: *access-log-search
      responses: *access-log-page
  /v1/evidence/receipts:
    post:
      summary: Audit and sign that the caller has exported a folder of evidence
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [tenants, sha256]
              properties: { tenants: { $ref: "#/components/schemas/Names" }, sha256: { type: string, description: Of its SHA256SUMS } }
      responses:
        "200":
          description: The receipt
          content:
            application/json:
              schema:
                type: object
                properties:
                  export:
                    type: object
                    properties: { at: { $ref: "#/components/schemas/Time" }, by: { type: string }, sha256: { type: string }, tenants: { $ref: "#/components/schemas/Names" } }
                  signature: { type: object, properties: { certificate: { type: string }, value: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/audit/verify:
    post:
      summary: Check every chain on every voter
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, properties: { repair: { type: boolean, default: false } } } } }
      responses:
        "200": { description: The audit is intact if `problems` is empty, content: { application/json: { schema: { $ref: "#/components/schemas/AuditReport" } } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/nodes:
    get:
      summary: List the nodes
      responses:
        "200": { description: The nodes, content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Node" } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/nodes/{node}/change:
    parameters: [{ $ref: "#/components/parameters/Node" }]
    post:
      summary: Begin or take back a drain or an eviction. Answers 409 if data would be at risk
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [action], properties: { action: { enum: [drain, evict, evict-sharing-names, resume] } } } } }
      responses:
        "200": { description: The node, content: { application/json: { schema: { $ref: "#/components/schemas/Node" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/nodes/withdraw:
    post:
      summary: Evict a node that has never started, so that its join tokens admit no host. It changes nothing for a node that has joined
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: The node, as `cluster.toml` has it
              required: [id, name, kind, address, zone]
              properties:
                id: { type: integer }
                name: { type: string }
                kind: { enum: [storage, key-voter, key-learner] }
                address: { type: string }
                zone: { type: string }
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/nodes/abandon:
    post:
      summary: Give up dead nodes for good. This can lose writes. Answers 409 if one is up, or if most key voters are not
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                nodes: { type: array, items: { type: string } }
                zones: { type: array, items: { type: string } }
                dry_run: { type: boolean }
      responses:
        "200":
          description: Without a leader only key voters are given up. Send `nodes_left` as a new order once there is one
          content:
            application/json:
              schema:
                type: object
                properties:
                  nodes: { type: array, items: { type: string } }
                  nodes_left: { type: array, items: { type: string } }
                  has_leader: { type: boolean }
                  may_be_lost: { type: array, items: { type: string } }
                  groups_with_one_copy: { type: integer }
                  groups_with_no_copy: { type: integer }
                  ranges: { $ref: "#/components/schemas/LostRanges" }
        default: { $ref: "#/components/responses/Error" }
  /v1/nodes/{node}/skip-recovery:
    parameters: [{ $ref: "#/components/parameters/Node" }]
    post:
      summary: Let a restarted node vote without hearing from the others. For a key node, send this to that node
      responses:
        "200": { description: How many Raft replicas were waiting, content: { application/json: { schema: { type: object, properties: { replicas: { type: integer } } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/confirm-clocks:
    post:
      summary: Say that the nodes' clocks are right, so that an earlier spell of slow ones delays no lifecycle rule
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/rebuild-ranges:
    post:
      summary: Rebuild each catalog range that has lost most of its voters' disks from its last replica. This can lose writes
      requestBody: { required: true, content: { application/json: { schema: { type: object, required: [dry_run], properties: { dry_run: { type: boolean } } } } } }
      responses:
        "200":
          description: The ranges, and what each may lose
          content:
            application/json:
              schema: { $ref: "#/components/schemas/LostRanges" }
        default: { $ref: "#/components/responses/Error" }
  /v1/rotate-root-keys:
    post:
      summary: Have every key node seal its key files under a new root key, and erase the old one
      responses:
        "200":
          description: One for each key node, with either `rotated` or `error`
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties:
                    node: { type: string }
                    rotated: { type: [object, "null"], properties: { fingerprint: { type: string }, key_files: { type: integer }, old_key_remains: { type: boolean } } }
                    error: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }
  /v1/root-keys/{fingerprint}:
    get:
      summary: Which key node has this root key, which is then no backup key
      parameters: [{ name: fingerprint, in: path, required: true, schema: { type: string } }]
      responses:
        "200": { description: "The node, or null", content: { application/json: { schema: { type: object, properties: { node: { type: [string, "null"] }, all_answered: { type: boolean } } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/backup:
    post:
      summary: Control's state, for `keyfall backup create`. It holds no key and no secret
      requestBody: { content: { application/json: { schema: { type: [object, "null"], properties: { place: { type: string, description: "NODE:FOLDER, to register the backup" }, key: { type: string, description: The fingerprint of its backup key } } } } } }
      responses:
        "200": { description: The state, content: { application/json: { schema: { type: object, properties: { control: { type: string, contentEncoding: base64 }, registered: { type: boolean } } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/backups:
    get:
      summary: The registered backups
      responses:
        "200": { description: One for each place, content: { application/json: { schema: { type: array, items: { type: object, properties: { place: { type: string }, finished_at: { type: [string, "null"] }, lacks_keys: { type: boolean }, holds_destroyed_keys: { type: boolean }, automatic: { type: boolean }, has_keeper: { type: boolean, description: False if it is made by hand } } } } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Record that a backup is finished, or with `null` forget it
      requestBody: { required: true, content: { application/json: { schema: { type: object, required: [place, finished_at_revision], properties: { place: { type: string }, finished_at_revision: { type: [integer, "null"] }, copy_on_write: { type: boolean }, lacks_lost_keys: { type: boolean } } } } } }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }
  /v1/keys/{fingerprint}:
    get:
      summary: The tenant and version of a key, destroyed or not
      parameters: [{ name: fingerprint, in: path, required: true, schema: { type: string } }]
      responses:
        "200": { description: The key, content: { application/json: { schema: { type: object, properties: { tenant: { type: string }, key: { $ref: "#/components/schemas/Key" } } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/unused-keys:
    get:
      summary: The retired versions that no storage node has data under, of tenants with no open job
      responses:
        "200": { description: By tenant, content: { application/json: { schema: { type: array, items: { type: object, properties: { tenant: { type: string }, versions: { type: array, items: { type: integer } } } } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/audit/close:
    post:
      summary: Have every key node begin a new chain, for `keyfall audit archive`
      responses:
        "200": { description: "The new chains, and the names of tenants and nodes by id", content: { application/json: { schema: { type: object, properties: { open_chains: { type: array, items: { type: string } }, names: { type: object, additionalProperties: { type: object, additionalProperties: { type: string } } } } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/audit/names:
    get:
      summary: The names that entries are shown with, for `keyfall audit verify --archive`
      responses:
        "200": { description: Of tenants and of nodes by id, content: { application/json: { schema: { type: object, additionalProperties: { type: object, additionalProperties: { type: string } } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/audit/archived:
    get:
      summary: How far each chain is archived
      responses:
        "200": { description: The heads, content: { application/json: { schema: { type: array, items: { type: object, properties: { chain: { type: string }, entries: { type: integer }, hash: { type: string } } } } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Record that chains are in an archive. The key nodes then erase them
      requestBody: { required: true, content: { application/json: { schema: { type: object, required: [place, heads], properties: { place: { type: string }, heads: { type: array, items: { type: object, properties: { chain: { type: string }, entries: { type: integer }, hash: { type: string }, file_sha256: { description: Of the archive's file of the chain as far as that entry. Without it nothing is archived, type: string } } } }, exports: { description: The hashes of the exports of evidence in the archive. The audit records them again, type: array, items: { type: string } } } } } } }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/settings:
    get:
      summary: The cluster's settings
      responses: { "200": { $ref: "#/components/responses/Settings" }, default: { $ref: "#/components/responses/Error" } }
    post:
      summary: Change the given settings. Only `lease` is fixed
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Settings" } } } }
      responses: { "200": { $ref: "#/components/responses/Settings" }, default: { $ref: "#/components/responses/Error" } }
  /v1/admin-tokens:
    get:
      summary: The names that have a token
      responses:
        "200": { description: The names, content: { application/json: { schema: { $ref: "#/components/schemas/Names" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Have every key node accept another token
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, sha256]
              properties:
                name: { type: string }
                sha256: { type: string, description: "Of the token, in hexadecimal" }
                role: { enum: [viewer, responder, admin], default: admin }
                tenant: { type: string, description: Limits a viewer or a responder }
                expires_at: { type: string, format: date-time }
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/admin-tokens/{name}:
    parameters: [{ name: name, in: path, required: true, schema: { type: string } }]
    get:
      summary: What a token may do
      responses:
        "200":
          description: Its limits
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: { type: string }
                  role: { enum: [viewer, responder, admin] }
                  tenant: { type: [string, "null"] }
                  expires_at: { type: [string, "null"], format: date-time }
        default: { $ref: "#/components/responses/Error" }
    delete:
      summary: Withdraw a token. Returns once no key node accepts it
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/webhook:
    get:
      summary: Where events are sent, and how that goes. Only for admins
      responses:
        "200":
          description: The webhook, without its secret
          content:
            application/json:
              schema:
                type: object
                properties:
                  url: { type: [string, "null"] }
                  waiting: { type: integer }
                  dropped: { type: integer, description: Events that were dropped since too many waited }
                  failure: { type: [string, "null"], description: Why the last attempt failed }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Send events to this address from now on, under a new secret
      parameters: [{ $ref: "#/components/parameters/IdempotencyKey" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [url]
              properties: { url: { type: string }, ca_pem: { type: [string, "null"], description: The only CAs to trust } }
      responses:
        "200":
          description: The secret, which is shown only now
          content:
            application/json:
              schema:
                type: object
                properties:
                  url: { type: string }
                  secret: { type: string }
        default: { $ref: "#/components/responses/Error" }
    delete:
      summary: Send no more events, and drop those that wait
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/webhook/test:
    post:
      summary: Queue a test event
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }
  /v1/pki-steps:
    post:
      summary: Put a step of `keyfall pki` in the audit
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [step, trust]
              properties: { step: { enum: [new-ca, renew, drop-old-ca] }, trust: { type: string, description: As in /healthz } }
      responses: { "200": { $ref: "#/components/responses/Done" }, default: { $ref: "#/components/responses/Error" } }

components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: The `token` in an admin.toml }

  parameters:
    Tenant: { name: tenant, in: path, required: true, schema: { type: string } }
    Node: { name: node, in: path, required: true, schema: { type: string } }
    OfTenant: { name: tenant, in: query, description: Only this tenant's, schema: { type: string } }
    Serial: { name: serial, in: query, description: The newest if left out, schema: { type: integer } }
    Limit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 5000 } }
    IdempotencyKey: { name: Idempotency-Key, in: header, description: Any text that is new for each order, schema: { type: string } }

  requestBodies:
    Tenants:
      required: true
      content: { application/json: { schema: { type: object, required: [tenants], properties: { tenants: { $ref: "#/components/schemas/Tenants" } } } } }

  responses:
    Settings: { description: The settings, content: { application/json: { schema: { $ref: "#/components/schemas/Settings" } } } }
    Done: { description: Done, content: { application/json: { schema: { type: object } } } }
    Error: { description: "400 invalid, 401 unauthorized, 403 forbidden, 404 not-found, 409 not-safe-yet, 503 unavailable", content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } } }
    Keys: { description: All of the tenant's versions, content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Key" } } } } }
    Successors:
      description: One for each key that is replaced
      content:
        application/json:
          schema:
            type: array
            items:
              type: object
              properties:
                tenant: { type: string }
                replaces: { type: string }
                access_key: { type: [string, "null"], description: "Null only among the overlaps, for an import's key or one whose successor is gone" }
                secret_key: { type: string, x-absent-if-unset: true }
                label: { type: [string, "null"] }
                ends_at: { $ref: "#/components/schemas/Time", description: The end of the overlap }
                in_use: { type: boolean, description: A client has used the old key since the rotation }
                last_used_at: { $ref: "#/components/schemas/TimeOrNull", description: "Of the old key, up to two minutes early" }
                revision: { type: integer }
    KeyChanges: { description: One for each tenant, content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/KeyChange" } } } } }
    AuditEntries:
      description: Entries
      content:
        application/json:
          schema:
            type: object
            properties:
              entries: { type: array, items: { $ref: "#/components/schemas/AuditEntry" } }
              was_restored: { type: boolean, description: "Control has gone back to an earlier state, so the audit may have lost entries" }
              has_archives: { type: boolean, description: "Some entries were moved to an archive, and are no longer listed" }
              next: { type: [string, "null"], description: Null after the last page }

  schemas:
    IncidentStep: { description: "`data-keys` is listed only to a client that sends a `User-Agent`. Others find it in the first step's advice", enum: [shut-out, backup-key, tenant-keys, admin-tokens, s3-ca, ca, access-keys, webhook, sealing-keys, data-keys] }
    Incident:
      type: object
      properties:
        number: { type: integer }
        stolen: { enum: [key-node, storage-node, backup] }
        name: { type: string }
        opened_at: { $ref: "#/components/schemas/Time" }
        opened_by: { type: string }
        reason: { type: [string, "null"] }
        leaked_at: { $ref: "#/components/schemas/TimeOrNull" }
        contained: { type: boolean, description: "The thief gets no new secret, and no new data goes under a stolen key" }
        closed: { type: boolean }
        closed_at: { $ref: "#/components/schemas/TimeOrNull" }
        missing_node: { type: [integer, "null"], description: "The stolen node's id, until it is resumed or its eviction is waived" }
        steps:
          type: array
          description: In the safe order
          items:
            type: object
            properties:
              name: { $ref: "#/components/schemas/IncidentStep" }
              state: { enum: [done, running, waiting, waived] }
              advice: { type: string }
              ended_at: { $ref: "#/components/schemas/TimeOrNull" }
              ended_by: { type: [string, "null"] }
    WriteOffReport:
      type: object
      properties:
        chunks: { type: array, items: { type: object, properties: { chunk: { type: string }, object: { type: string } } } }
        disks_outstanding: { $ref: "#/components/schemas/UnsearchedDisks" }
    UnsearchedDisks:
      type: array
      description: They were not searched, and may have a copy
      items: { type: object, properties: { node: { type: string }, kind: { type: string }, reason: { type: string } } }
    Time: { type: string, format: date-time }
    TimeOrNull: { type: [string, "null"], format: date-time }
    Names: { type: array, items: { type: string } }
    Versions: { type: array, items: { type: integer, minimum: 1 } }
    Tenants: { anyOf: [{ $ref: "#/components/schemas/Names" }, { const: all }] }
    Phase: { enum: [idle, sweeping, verifying, proven, erasing, done] }
    NodeKind: { enum: [storage, key-voter, key-learner] }
    Blockers:
      type: array
      items:
        type: object
        properties:
          kind: { type: string, examples: [node-down, paused, no-good-copy] }
          node: { type: [string, "null"] }
          object: { type: [string, "null"], description: bucket/key }
          advice: { type: string, description: "What to do, with the command that does it" }
    Error:
      type: object
      properties:
        code: { enum: [invalid, unauthorized, forbidden, not-found, not-safe-yet, unavailable] }
        message: { type: string }
        blockers: { $ref: "#/components/schemas/Blockers" }
    LostRanges:
      type: array
      items:
        type: object
        properties:
          from: { type: [string, "null"] }
          to: { type: [string, "null"] }
          rebuilt_from: { type: [string, "null"] }
          lost_disks: { type: array, items: { type: string } }
          undoes_merge: { type: boolean, description: The writes to the absorbed range since that merge are lost too }
          tenants: { type: array, items: { type: string } }
    Settings:
      type: object
      description: Times are such as `90s`, `30m` or `7days`
      properties:
        lease: { type: string, readOnly: true }
        evict_after: { type: string }
        job_deadline: { type: string }
        delete_grace: { type: string }
        compare_every: { type: string }
        scrub_every: { type: string }
        range_split_bytes: { type: integer }
        trust_syncs: { type: boolean }
        access_log_keep: { type: string }
        access_log_bytes: { type: integer }
        code:
          type: string
          enum: [copies, 3+3, 4+2]
          x-absent-if-unset: true
          description: How new large chunks are stored. An answer leaves `copies` out
    Health:
      type: object
      properties:
        name: { type: string }
        version: { type: string }
        ready: { type: boolean }
        evicted: { type: boolean }
        certificate_expires: { $ref: "#/components/schemas/Time" }
        trust: { type: string, description: Names the bundle of CAs that the node trusts }
        trouble: { type: [string, "null"], description: "Why it is not ready, and the next step" }
        format: { type: integer, description: "The cluster's format version, as far as this node knows" }
        leader_silent: { type: boolean, description: "Control's leader does not answer this node, so another may serve an order sooner" }
    ClusterStatus:
      type: object
      properties:
        time: { $ref: "#/components/schemas/Time" }
        leader: { type: string }
        storage_nodes: { type: integer }
        storage_nodes_up: { type: integer }
        key_nodes: { type: integer }
        key_nodes_up: { type: integer }
        groups: { type: integer }
        groups_moving: { type: integer }
        groups_degraded: { type: integer }
        ranges: { type: integer }
        tenants: { type: integer }
        jobs_open: { type: integer }
        jobs_past_deadline: { type: integer }
        bytes_left: { type: integer }
        sweep_bytes_per_s: { type: integer }
        foreground_p99_us: { type: integer, description: On the worst node }
        read_p99_us: { type: integer, description: "Of all nodes' clients, in the last ten seconds" }
        write_p99_us: { type: integer, description: "Of all nodes' clients, in the last ten seconds" }
        stall_us: { type: integer, description: "The longest that a node with clients has lately stood still. No p99 here includes it" }
        format: { type: integer, description: The cluster's format version }
        coding:
          type: object
          description: How large chunks are stored. The counts are of the running gateways, since each started
          properties:
            code: { type: string, enum: [copies, 3+3, 4+2], description: The setting }
            in_use: { type: string, enum: [copies, 3+3, 4+2], description: "That, or `copies` until the cluster has been large enough for it" }
            chunks_coded: { type: integer }
            chunks_fell_back: { type: integer, description: "They got three copies, since no coded group had enough members that answered in time" }
        problems: { $ref: "#/components/schemas/Blockers" }
        warnings: { $ref: "#/components/schemas/Blockers" }
    Credentials:
      type: object
      properties:
        tenant: { type: string }
        created: { type: boolean }
        access_key: { type: [string, "null"] }
        secret_key: { type: [string, "null"] }
    AccessLogPage:
      type: object
      properties:
        records:
          type: array
          items:
            type: object
            properties:
              time: { $ref: "#/components/schemas/Time" }
              request_id: { type: string }
              access_key: { type: [string, "null"] }
              address: { type: [string, "null"] }
              operation: { type: [string, "null"] }
              bucket: { type: [string, "null"] }
              key: { type: [string, "null"] }
              version_id: { type: [string, "null"] }
              status: { type: integer }
              bytes: { type: integer }
              modified: { type: [string, "null"], format: date-time }
              objects:
                type: array
                items: { type: object, properties: { bucket: { type: string }, key: { type: string }, version_id: { type: [string, "null"] }, status: { type: integer, x-absent-if-unset: true, description: This key's outcome in a bulk delete } } }
              continues: { type: string, x-absent-if-unset: true, format: date-time, description: "Only for a download that began before `since` and still ran at `time`. It was already running then" }
        gaps:
          type: array
          description: The log may lack requests that the node answered in this time. The last page has those that still go on
          items: { type: object, properties: { node: { type: string }, from: { $ref: "#/components/schemas/Time" }, to: { $ref: "#/components/schemas/Time" }, only_refusals: { type: boolean, description: The node served none of them } } }
        next: { type: [string, "null"] }
    Rights:
      type: object
      required: [write, release_locks]
      properties:
        write: { type: boolean }
        release_locks: { type: boolean, description: May lift legal holds and bypass GOVERNANCE retention }
        terms:
          type: [object, "null"]
          description: What narrows the key. A field that is null or left out narrows nothing
          properties:
            label: { type: [string, "null"] }
            imports: { type: boolean, description: "Widens the key: it may set versions' ids, dates and ETags, as `keyfall import` does" }
            scopes: { type: [array, "null"], items: { type: string }, description: Each is BUCKET or BUCKET/PREFIX }
            allow: { type: [array, "null"], items: { enum: [read, list, write, delete, delete-version, lock, configure] } }
            expires_at: { type: [string, "null"], format: date-time }
    AccessKey:
      type: object
      properties:
        access_key: { type: string }
        rights: { $ref: "#/components/schemas/Rights" }
        last_used_at: { type: [string, "null"], format: date-time, description: Up to an hour early }
        successor: { type: [string, "null"] }
        ends_at: { $ref: "#/components/schemas/TimeOrNull", description: The end of the overlap with its successor }
        uses_unknown_until: { type: [string, "null"], format: date-time, description: "Control was restored then, or a storage node failed, so a later use than `last_used_at` may be lost" }
        created_at: { $ref: "#/components/schemas/Time" }
        revision: { type: integer }
    Key:
      type: object
      properties:
        version: { type: integer }
        state: { enum: [active, retired, revoked, destroyed] }
        fingerprint: { type: string }
        created_at: { $ref: "#/components/schemas/Time" }
        revoked_at: { $ref: "#/components/schemas/TimeOrNull" }
        destroy_at: { $ref: "#/components/schemas/TimeOrNull", description: From this time on it is destroyed on proof }
        destroyed_at: { $ref: "#/components/schemas/TimeOrNull" }
        revoked_by: { type: [string, "null"] }
        bytes: { type: [integer, "null"], description: "If it was asked for: the files of all copies, with deleted data that awaits collection" }
        routine: { type: boolean, description: A routine job revoked it }
        disks_unknown: { type: integer, description: The disks that `bytes` lacks }
    KeyChange:
      type: object
      properties:
        tenant: { type: string }
        active_version: { type: integer }
        revoked_versions: { $ref: "#/components/schemas/Versions" }
        kept_versions:
          $ref: "#/components/schemas/Versions"
          description: The revoked versions whose destruction is scheduled, cancelled or not ordered
        job: { type: [integer, "null"] }
        attached: { type: boolean, description: The order made no new version }
        tenant_id: { type: [integer, "null"], description: "The tenant also answers to `NAME (deleted ID)`, which no later tenant takes over" }
        routine: { type: boolean, description: The open job answers no leak }
        needs_backup: { type: boolean, description: The sweep rewrites nothing until an operator brings the new key into a backup }
    TenantSummary:
      type: object
      properties:
        suspended: { type: boolean }
        tenant: { type: string }
        tenant_id: { type: [integer, "null"] }
        phase: { $ref: "#/components/schemas/Phase" }
        active_version: { type: integer }
        revoked_versions: { $ref: "#/components/schemas/Versions" }
        paused: { type: boolean }
        bytes_left: { type: integer }
        certificate: { type: [integer, "null"], description: The serial of the newest }
        nodes_unknown: { type: integer, description: Nodes whose share `bytes_left` lacks }
        deletion: { enum: [emptying, emptied, null], description: Once it is `emptied` the active version is 0 }
    WorstWindow:
      type: [object, "null"]
      description: The ten seconds with the highest estimate of p99. Null if there was no such request
      properties: { p99_us: { type: integer }, until: { $ref: "#/components/schemas/Time" } }
    JobLatency:
      type: object
      description: Of all tenants' requests of up to 1 MiB, from the job's revocation to its proof
      properties:
        worst_read: { $ref: "#/components/schemas/WorstWindow" }
        worst_write: { $ref: "#/components/schemas/WorstWindow" }
        measured_s: { type: integer }
        over_target_s: { type: integer, description: The time in which either p99 was over 50 ms }
        unmeasured_s: { type: integer, description: The time for which the cluster has no figure }
    TenantStatus:
      type: object
      properties:
        tenant: { type: string }
        lasting_name: { type: [string, "null"], description: "Once its deletion has begun, a name that no later tenant takes over" }
        phase: { $ref: "#/components/schemas/Phase" }
        job: { type: [integer, "null"] }
        active_version: { type: integer }
        revoked_versions: { $ref: "#/components/schemas/Versions" }
        steering: { type: object, properties: { paused: { type: boolean }, limit_bytes_per_s: { type: [integer, "null"] } } }
        rotate_every_s: { type: [integer, "null"] }
        started_at: { $ref: "#/components/schemas/TimeOrNull" }
        deadline: { $ref: "#/components/schemas/TimeOrNull" }
        destroy_at: { $ref: "#/components/schemas/TimeOrNull" }
        bytes_left: { type: integer }
        copies_left: { type: integer }
        bytes_done: { type: integer }
        copies_done: { type: integer }
        key_calls: { type: integer }
        bytes_per_s: { type: integer, description: Of all nodes together }
        seconds_left: { type: [integer, "null"], description: "Until the proof has ended, with the wait for dead nodes and the copying of their shares" }
        routine: { type: boolean, description: The open job answers no leak }
        rekey_after_s: { type: [integer, "null"] }
        suspended: { type: boolean }
        max_retention_s: { type: [integer, "null"] }
        urgent: { type: boolean, description: The open job has a deadline of its own }
        deadline_at_risk: { type: boolean }
        latency: { $ref: "#/components/schemas/JobLatency" }
        foreground_p99_us: { type: integer, description: On the worst node }
        nodes_clean: { type: integer }
        nodes_total: { type: integer }
        nodes:
          type: array
          description: The slowest first
          items:
            type: object
            properties:
              node: { type: string }
              clean: { type: boolean }
              bytes_left: { type: integer }
              bytes_done: { type: integer }
              bytes_per_s: { type: integer }
              seconds_left: { type: [integer, "null"] }
              unknown: { type: boolean, description: It has not said how much it has left }
        blockers: { $ref: "#/components/schemas/Blockers" }
        certificate: { type: [integer, "null"], description: The serial of the newest }
        nodes_unknown: { type: integer, description: Nodes whose share `bytes_left` lacks }
        deletion: { enum: [emptying, emptied, null], description: Once it is `emptied` the active version is 0 }
    Counts:
      type: object
      properties:
        chunks: { type: integer }
        bytes: { type: integer }
        versions: { type: integer }
        held_versions: { type: integer }
        held_bytes: { type: integer }
        exposed_versions: { type: integer }
        exposed_digest: { type: string }
        coded:
          x-absent-if-unset: true
          type: object
          description: Those of the chunks that are stored as shards. It is left out if there are none
          properties:
            chunks: { type: integer }
            bytes: { type: integer }
            shards: { type: integer }
            shard_bytes: { type: integer, description: With parity }
    DryRun:
      type: object
      properties:
        tenant: { type: string }
        versions: { $ref: "#/components/schemas/Versions" }
        data: { $ref: "#/components/schemas/Counts" }
        counted_all: { type: boolean, description: False if part of the catalog did not answer }
        bytes_to_rewrite: { type: integer }
        estimated_seconds: { type: integer }
        node_bytes_per_s: { type: integer }
        rate_measured: { type: boolean }
        bytes_deleted: { type: integer, description: The part of `bytes_to_rewrite` that no object refers to }
        nodes:
          type: array
          items:
            type: object
            properties:
              node: { type: string }
              milliseconds: { type: integer }
              holdings:
                type: object
                properties: { bytes: { type: integer }, copies: { type: integer }, free_bytes_needed: { type: integer }, free_bytes: { type: integer } }
        blockers: { $ref: "#/components/schemas/Blockers" }
    CertificateSummary:
      type: object
      properties:
        serial: { type: integer }
        tenant: { type: string }
        versions: { $ref: "#/components/schemas/Versions" }
        destroyed_at: { $ref: "#/components/schemas/Time" }
        disks_outstanding: { type: integer }
        disks_accounted_for: { type: integer, description: Those of them that have an addendum }
        disks_stolen: { type: integer, description: Those of them whose addenda tell of a theft }
        routine: { type: boolean, description: No leak of these key versions was reported }
        has_list: { type: boolean, description: Its job has an exposure list }
    ReadIds:
      type: object
      properties:
        ids: { type: string, description: "In base64: ids of 16 bytes, one after another" }
        has_gaps: { type: boolean, description: This page may lack some reads }
        only_doubtful: { type: [string, "null"], description: "Unless null, it can lack only these ids. They were read at a date before `since`, by a clock that may have been behind. Give an exposure list's own `since`, or only dates are compared" }
        next: { type: [string, "null"] }
    ListPart:
      description: Consecutive versions of a list of exposed objects, late ones aside
      type: object
      properties:
        versions: { type: integer }
        blake3: { type: string }
    Certificate:
      type: object
      properties:
        format: { type: integer }
        serial: { type: integer }
        cluster: { type: string }
        tenant: { type: string }
        job: { type: integer }
        versions:
          type: array
          items:
            type: object
            properties:
              version: { type: integer }
              fingerprint: { type: string }
              created_at: { $ref: "#/components/schemas/Time" }
              revoked_at: { $ref: "#/components/schemas/Time" }
              revoked_by: { type: string }
              destruction_ordered_at: { $ref: "#/components/schemas/Time" }
              destruction_ordered_by: { type: string }
        fenced_at: { $ref: "#/components/schemas/TimeOrNull" }
        swept_at: { $ref: "#/components/schemas/Time" }
        verified_at: { $ref: "#/components/schemas/Time" }
        destroyed_at: { $ref: "#/components/schemas/Time" }
        issued_at: { $ref: "#/components/schemas/Time" }
        active_version: { type: integer }
        rewritten: { type: object, properties: { bytes: { type: integer }, copies: { type: integer }, key_calls: { type: integer } } }
        verified: { $ref: "#/components/schemas/Counts" }
        exposure_list: { type: array, x-absent-if-unset: true, items: { $ref: "#/components/schemas/ListPart" } }
        routine: { type: boolean, x-absent-if-unset: true, description: No leak of these key versions was reported. An addendum says if a storage disk was stolen }
        ranges_scanned: { type: integer }
        nodes:
          type: array
          items:
            type: object
            properties:
              node: { type: string }
              incarnation: { type: integer }
              reported_at: { $ref: "#/components/schemas/Time" }
              bytes_rewritten: { type: integer }
              copies_rewritten: { type: integer }
              disks: { type: integer, x-absent-if-unset: true, description: Present if the report is the sum of this many disks of the node }
        key_nodes_erased: { $ref: "#/components/schemas/Names" }
        written_off:
          type: array
          x-absent-if-unset: true
          description: Absent unless an admin has written off lost chunks of the tenant
          items: { type: object, properties: { chunks: { type: array, items: { type: string } }, ordered_at: { type: string }, ordered_by: { type: string }, disks_outstanding: { $ref: "#/components/schemas/UnsearchedDisks" } } }
        disks_outstanding:
          type: array
          items: { type: object, properties: { node: { type: string }, kind: { $ref: "#/components/schemas/NodeKind" }, reason: { type: string } } }
        audit_heads:
          type: array
          items: { type: object, properties: { chain: { type: string }, entries: { type: integer }, hash: { type: string } } }
        not_scanned: { type: array, items: { type: string } }
        signature:
          type: object
          properties:
            certificate: { type: string, description: "The signing key node's, in PEM" }
            cosignatures: { type: array, items: { type: object, properties: { certificate: { type: string }, value: { type: string } } }, description: "Further voters' `certificate` and `value`, over the same bytes. After voters have left, a `voter_list` may stand beside this, with the ids of the `voters` that remain and their `signatures`" }
            value: { type: string, description: "ECDSA P-256, in hexadecimal" }
    Addendum:
      type: object
      properties:
        addendum: { type: integer, description: "Counts the certificate's addenda, from 1" }
        cluster: { type: string }
        tenant: { type: string }
        certificate_serial: { type: integer }
        certificate_digest: { type: string }
        disk: { $ref: "#/components/schemas/Certificate/properties/disks_outstanding/items" }
        recorded_at: { $ref: "#/components/schemas/Time" }
        outcome:
          anyOf:
            - const: erased
            - { type: object, properties: { stolen: { type: object, properties: { attested_by: { type: string }, statement: { type: string } } } } }
            - { type: object, properties: { destroyed: { type: object, properties: { attested_by: { type: string }, statement: { type: string } } } } }
        signature: { $ref: "#/components/schemas/Certificate/properties/signature" }
    AuditEntry:
      type: object
      properties:
        time: { $ref: "#/components/schemas/Time" }
        actor: { type: string }
        action: { type: string, examples: [revoke, custodian-unwrap, destroy] }
        tenant: { type: [string, "null"] }
        version: { type: [integer, "null"] }
        count: { type: integer }
        purpose: { enum: [read, sweep, repair, null] }
        chunks: { $ref: "#/components/schemas/Names" }
        digest: { type: [string, "null"] }
        detail: { type: string }
        chain: { type: string }
        entry: { type: integer }
    AuditProblems:
      type: array
      items:
        type: object
        properties:
          node: { type: string }
          chain: { type: string }
          entry: { type: integer }
          fault: { enum: [altered, missing, truncated, diverged, unreadable, bad-index] }
    AuditReport:
      type: object
      properties:
        chains: { type: integer }
        entries: { type: integer }
        checked: { $ref: "#/components/schemas/Names" }
        unreachable: { $ref: "#/components/schemas/Names" }
        problems: { $ref: "#/components/schemas/AuditProblems" }
        repaired: { $ref: "#/components/schemas/AuditProblems" }
    Node:
      type: object
      properties:
        id: { type: integer }
        name: { type: string }
        kind: { $ref: "#/components/schemas/NodeKind" }
        address: { type: string }
        zone: { type: string }
        state: { enum: [member, draining, drained, evicting, evicted] }
        up: { type: boolean }
        settled: { type: boolean, description: "Up, and shown to have its share of the copies, ranges, keys and audit" }
        troubles: { type: object, additionalProperties: { type: string }, description: "What it cannot do, and why" }
        copies_missing: { type: integer }
        disks: { type: array, items: { type: object }, description: "If it has several: one entry like this for each, named NODE/NUMBER. The other fields then sum them up" }
        silent_s: { type: integer }
        incarnation: { type: integer }
        groups: { type: integer }
        groups_unfilled: { type: integer }
        ranges: { type: integer }
        stored_bytes: { type: integer }
        free_bytes: { type: integer }
        foreground_p99_us: { type: integer }
        sweep_bytes_per_s: { type: integer }
        blockers: { $ref: "#/components/schemas/Blockers" }
