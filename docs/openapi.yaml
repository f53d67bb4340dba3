openapi: 3.1.0
info:
  title: edgetopk
  version: "1"
  description: >-
    The HTTP APIs of sites, coordinators and mirrors. An operation's tags name the servers that have it. A server without
    tokens needs none; an admin token has every scope. Clients should ignore fields that they do not know.
    A coordinator does not run an admin command whose client has closed, or half-closed, the connection, nor a site a `mirrors/skip`.
    For 5 s after a pause of its process of 2 s or more, it answers those commands with 503.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - {url: "http://127.0.0.1:7000", description: The first coordinator of `edgetopk cluster`}
  - {url: "http://127.0.0.1:7100", description: Its first site}
tags:
  - {name: site, description: Saves and counts events. See ingest-api.md.}
  - {name: coordinator, description: Any replica. See read-api.md.}
  - {name: mirror, description: Holds a copy of a site's log.}

paths:
  /v1/events:
    post:
      operationId: saveEvents
      tags: [site]
      summary: Save a batch of events, whole or not at all
      security: [{ingestToken: []}]
      parameters:
        - name: Producer-Id
          in: header
          description: With Producer-Sequence, makes a retried batch count once.
          schema: {type: string, minLength: 1, maxLength: 256}
        - name: Producer-Sequence
          in: header
          description: 1, 2, 3 and so on, one request at a time for each producer.
          schema: {type: integer, format: int64, minimum: 1}
        - name: Log-Id
          in: header
          description: The `log_id` of `/v1/status`. A site with another log saves nothing.
          schema: {type: string}
        - name: Stream-Id
          in: header
          description: With Stream-Range and instead of Producer-Id, makes the site hold the sender's position.
          schema: {type: string, pattern: "^[A-Za-z0-9_-]{1,128}$"}
        - name: Stream-Range
          in: header
          description: "`START-END`. The batch counts only if the stream is at START, and moves it to END."
          schema: {type: string, pattern: "^[0-9]{1,18}-[0-9]{1,18}$"}
        - name: Process-Id
          in: header
          description: The `process_id` of `/v1/positions`. A site that has restarted since saves nothing.
          schema: {type: string}
        - {name: Content-Encoding, in: header, schema: {enum: [gzip, zstd]}}
        - name: format
          in: query
          description: Without it, Content-Type decides, and plain text that is JSON or an access log is refused.
          schema: {enum: [keys, combined, common, json, nginx, w3c, csv, tsv, alb, s3, haproxy, squid]}
        - {name: log_format, in: query, description: The log_format string of nginx., schema: {type: string}}
        - {name: wrapper, in: query, description: What surrounds each line., schema: {enum: [syslog, cri, docker]}}
        - name: key_part
          in: query
          description: The part of an access-log line that is the key.
          schema: {enum: [target, path, host-path], default: target}
        - name: key_field
          in: query
          description: >-
            The fields that are joined into the key, with commas between them. In a JSON body with another `format` and
            no `line_field`, it stands for `line_field`.
          schema: {type: string, default: key}
        - {name: key_separator, in: query, description: The text between the key's fields., schema: {type: string}}
        - {name: time_field, in: query, description: The field with the event time., schema: {type: string}}
        - {name: time_zone, in: query, description: The zone of times without an offset., schema: {type: string}}
        - {name: line_field, in: query, description: The JSON field that holds a line of `format`., schema: {type: string}}
        - {name: header, in: query, description: The header line or Fields directive that precedes the body., schema: {type: string}}
        - name: open_streams
          in: query
          description: The container streams whose first line began before the body, and is rejected.
          schema: {enum: [stdout, stderr, "stdout,stderr"]}
        - {name: dry_run, in: query, description: Report `rankings` and save nothing., schema: {type: boolean}}
        - name: dedup
          in: query
          description: With `body`, a body that equals one of the last 10,000 counts once. `auto` does that for OTLP requests whose times identify them.
          schema: {enum: [auto, body, none], default: auto}
        - name: retry
          in: query
          description: With `always`, a wrong token or parameter and an internal error get 503, which every sender retries.
          schema: {enum: [auto, always], default: auto}
        - {name: origin, in: query, description: The body is a part of a file that the sender has checked., schema: {enum: [file]}}
        - {name: source_field, in: query, description: The JSON field that identifies a stream., schema: {type: string}}
        - {name: offset_field, in: query, description: The JSON field with the record's offset., schema: {type: string}}
        - {name: length_field, in: query, description: The JSON field with the record's length., schema: {type: string}}
      requestBody:
        required: true
        description: At most 32 MiB after decoding. A key is 1 to 8,192 bytes of UTF-8 without a line feed.
        content:
          text/plain:
            schema: {type: string, description: One record a line.}
            example: "/a\n/b\n/a\n"
          text/csv:
            schema: {type: string, description: A header line and then one record a line.}
            example: "key,bytes\n/a,512\n"
          application/x-ndjson:
            schema: {type: string, description: One JSON object a line.}
            example: "{\"key\": \"/a\"}\n{\"key\": \"/b\"}\n"
          application/json:
            schema: {type: [array, object], items: {type: object}}
            example: [{key: /a}, {key: /b}]
      responses:
        "200":
          description: The batch is on disk.
          content: {application/json: {schema: {$ref: "#/components/schemas/IngestAck"}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "408":
          description: "`upload_stalled`. Nothing is saved."
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "409":
          description: "`other_log`, `sequence_gap`, `sequence_conflict`, `sequence_too_old` or `offset_too_old`. Nothing is saved."
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "413":
          description: >-
            The body has more than 32 MiB, 1,000,000 events (250,000 with source offsets) or 64 MB of new keys in all
            rankings, or is too large for the site's heap.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "415":
          description: Another Content-Type, charset or Content-Encoding.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "500":
          description: "`outcome_unknown` for a batch without deduplication. It is counted when a mirror returns, so do not send it again."
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "503": {$ref: "#/components/responses/RetryLater"}

  /v1/positions:
    post:
      operationId: getPositions
      tags: [site]
      summary: Read how much of each stream the site's log has
      security: [{ingestToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [streams]
              properties:
                streams: {type: array, maxItems: 1000, items: {type: string, pattern: "^[A-Za-z0-9_-]{1,128}$"}}
            example: {streams: [file-1]}
      responses:
        "200":
          description: The durable positions.
          content:
            application/json:
              schema:
                type: object
                required: [site, log_id, process_id, clock_ms, kept_logs, positions]
                properties:
                  site: {type: string}
                  log_id: {type: string}
                  process_id: {type: string, description: New at each start. Only a start can move a position back.}
                  clock_ms: {type: integer, minimum: 0, description: "The monotonic clock of that process, for `/v1/senders/{id}`."}
                  kept_logs:
                    type: object
                    description: By the id of an ended log of any site, the watermark up to which it still counts.
                    additionalProperties: {$ref: "#/components/schemas/Count"}
                  kept_before_ms: {type: integer, format: int64, description: "After a reset or a merge: one of those logs can have had this site's input before this time."}
                  positions:
                    type: array
                    description: In the order of `streams`.
                    items:
                      type: object
                      properties:
                        offset: {$ref: "#/components/schemas/Count", description: 0 for an unknown stream.}
                        watermark: {$ref: "#/components/schemas/Count", description: After the stream's last batch.}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {description: The site accepts no events now., content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}

  /v1/senders:
    get:
      operationId: listSenders
      tags: [site]
      summary: List the logs that shippers follow, and how far behind each is
      security: [{readToken: []}, {ingestToken: []}]
      responses:
        "200":
          description: The logs that were reported in the last 24 hours.
          content:
            application/json:
              schema:
                type: object
                required: [lagging_senders, senders]
                properties:
                  lagging_senders: {$ref: "#/components/schemas/Count", description: Processes with a lagging log.}
                  senders:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        name: {type: string, description: The host and the path.}
                        lagging: {type: boolean, description: "`lag_ms` is above 10,000."}
                        lag_ms: {$ref: "#/components/schemas/Count", description: Since the log was shipped to its end.}
                        silent_ms: {$ref: "#/components/schemas/Count", description: Since the last report.}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "503": {description: The site has not opened its log yet., content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}

  /v1/senders/{id}:
    put:
      operationId: reportSender
      tags: [site]
      summary: Report how current a followed log is, at least every few seconds
      security: [{ingestToken: []}]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9_-]{1,128}$"}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, process]
              properties:
                name: {type: string}
                process: {type: string, description: The same for all logs of one running shipper.}
                lag_ms: {type: integer, minimum: 0, description: Absent until this process has reached the log's end.}
                clock_ms:
                  type: integer
                  minimum: 0
                  description: >-
                    From a reply of `/v1/positions` that arrived before `lag_ms` was measured. The lag is counted back from it.
                    Without it, a report that is delayed on its way can close a period early.
                incomplete: {type: boolean, description: Files of the log are held or missing.}
            example: {name: "edge7:/var/log/nginx/access.log", process: p1, lag_ms: 50}
      responses:
        "200": {description: The report is noted., content: {application/json: {schema: {type: object}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {description: The site cannot save a new sender or process now. A later report replaces this one., content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}
    delete:
      operationId: forgetSender
      tags: [site]
      summary: Forget a log whose shipper will not return
      security: [{ingestToken: []}]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: The log is forgotten., content: {application/json: {schema: {type: object}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {description: No such log., content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}
        "503": {description: The site cannot save the removal now., content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}

  /v1/logs:
    post:
      operationId: saveOtlpLogs
      tags: [site]
      summary: Save OpenTelemetry log records (OTLP/HTTP)
      description: Takes the query parameters and headers of /v1/events. Attributes and `body` are the fields.
      security: [{ingestToken: []}]
      requestBody:
        required: true
        content:
          application/x-protobuf:
            schema: {type: string, description: An ExportLogsServiceRequest.}
          application/json:
            schema: {type: object}
            example: {resourceLogs: [{scopeLogs: [{logRecords: [{attributes: [{key: key, value: {stringValue: /a}}]}]}]}]}
      responses:
        "200":
          description: The valid records are on disk. An ExportLogsServiceResponse in the encoding of the request.
          content: {application/json: {schema: {type: object}}, application/x-protobuf: {}}
        "400": {$ref: "#/components/responses/OtlpStatus"}
        "401": {$ref: "#/components/responses/OtlpStatus"}
        "403": {$ref: "#/components/responses/OtlpStatus"}
        "413": {$ref: "#/components/responses/OtlpStatus"}
        "429": {$ref: "#/components/responses/OtlpStatus"}
        "500": {$ref: "#/components/responses/OtlpStatus"}
        "503": {$ref: "#/components/responses/OtlpStatus"}

  /v1/rankings:
    get:
      operationId: listRankings
      tags: [coordinator]
      summary: List the rankings
      security: [{readToken: []}]
      responses:
        "200":
          description: In name order.
          content: {application/json: {schema: {$ref: "#/components/schemas/RankingList"}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /v1/sites:
    get:
      operationId: listSites
      tags: [coordinator]
      summary: List the registered sites, whether or not a ranking has them
      security: [{readToken: []}]
      responses:
        "200":
          description: In order of id.
          content:
            application/json:
              schema:
                type: object
                required: [sites]
                properties:
                  sites:
                    type: array
                    items:
                      type: object
                      required: [id, labels]
                      properties:
                        id: {type: string}
                        labels: {type: object, additionalProperties: {type: string}}
                        state: {type: string, enum: [active, log_lost, retired]}
                        reachable: {type: boolean}
                        revoked_before: {type: string, format: date-time, description: Its certificates that were issued earlier are refused.}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /v1/topk:
    get:
      operationId: getTopK
      tags: [coordinator, site]
      summary: Get the ranking default. Each resource under /v1/rankings/default also exists under /v1/topk
      security: [{readToken: []}]
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Sites"
      responses:
        "200": {$ref: "#/components/responses/Ranking"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /v1/rankings/{name}:
    get:
      operationId: getRanking
      tags: [coordinator, site]
      summary: Get a ranking
      description: A site answers with the exact ranking of its own events.
      security: [{readToken: []}]
      parameters:
        - $ref: "#/components/parameters/RankingName"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Sites"
      responses:
        "200": {$ref: "#/components/responses/Ranking"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /v1/rankings/{name}/current:
    get:
      operationId: getCurrentView
      tags: [coordinator, site]
      summary: Get the best exact answer that is fresh; scope says what it covers
      security: [{readToken: []}]
      parameters:
        - $ref: "#/components/parameters/RankingName"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Sites"
        - $ref: "#/components/parameters/Rates"
      responses:
        "200": {$ref: "#/components/responses/Ranking"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /v1/rankings/{name}/current/stream:
    get:
      operationId: streamCurrentView
      tags: [coordinator, site]
      summary: Stream new versions of the current view as server-sent events
      description: A site has no `changes`, and ignores `Last-Event-ID`.
      security: [{readToken: []}]
      parameters:
        - $ref: "#/components/parameters/RankingName"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Sites"
        - $ref: "#/components/parameters/Rates"
        - {name: changes, in: query, description: "Send a RankingChange whenever keys enter or leave, or the status or scope changes.", schema: {type: boolean, default: false}}
        - {name: Last-Event-ID, in: header, description: Only answers above this version are sent., schema: {type: integer, format: int64}}
      responses:
        "200":
          description: Each event has the version as its id, and a TopK or a RankingChange as its data. A comment comes every second.
          content: {text/event-stream: {schema: {type: string}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /v1/rankings/{name}/reachable:
    get:
      operationId: getReachableRanking
      tags: [coordinator]
      summary: Get a ranking over the reachable sites only
      security: [{readToken: []}]
      parameters:
        - $ref: "#/components/parameters/RankingName"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Sites"
      responses:
        "200": {$ref: "#/components/responses/Ranking"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /v1/rankings/{name}/prefix:
    get:
      operationId: getPrefix
      tags: [coordinator]
      summary: Get the leading ranks that are proved over all sites; k is their number
      security: [{readToken: []}]
      parameters:
        - $ref: "#/components/parameters/RankingName"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Sites"
      responses:
        "200": {$ref: "#/components/responses/Ranking"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /v1/rankings/{name}/count:
    get:
      operationId: countKey
      tags: [coordinator]
      summary: Get any key's count at each site
      security: [{readToken: []}]
      parameters:
        - $ref: "#/components/parameters/RankingName"
        - {name: key, in: query, required: true, schema: {type: string}, example: /a}
        - {name: group_by, in: query, description: A label of the sites., schema: {type: string}}
      responses:
        "200":
          description: Exact at each site that replies within 1.5 s, and certified bounds at the others.
          content: {application/json: {schema: {$ref: "#/components/schemas/KeyTotal"}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /v1/rankings/{name}/stream:
    get:
      operationId: streamRanking
      tags: [coordinator]
      summary: Stream new versions as server-sent events
      security: [{readToken: []}]
      parameters:
        - $ref: "#/components/parameters/RankingName"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Sites"
        - {name: changes, in: query, description: Send a RankingChange whenever keys enter or leave., schema: {type: boolean, default: false}}
        - {name: Last-Event-ID, in: header, description: Only answers above this version are sent., schema: {type: integer, format: int64}}
      responses:
        "200":
          description: Each event has the version as its id, and a TopK or a RankingChange as its data. A comment comes every second.
          content: {text/event-stream: {schema: {type: string}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /v1/rankings/{name}/history:
    get:
      operationId: getHistory
      tags: [coordinator]
      summary: Get a stored answer with at, a calendar period's answer with period, or a key's series with key
      security: [{readToken: []}]
      parameters:
        - $ref: "#/components/parameters/RankingName"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Sites"
        - {name: at, in: query, schema: {type: string, format: date-time}}
        - name: period
          in: query
          description: A time within the period of a calendar ranking, or `last` for the last one that has ended.
          schema: {type: string}
        - {name: key, in: query, schema: {type: string}, example: /a}
        - {name: from, in: query, description: By default 24 hours before to., schema: {type: string, format: date-time}}
        - {name: to, in: query, description: By default now., schema: {type: string, format: date-time}}
      responses:
        "200":
          description: The last answer stored at or before at; the period's answer; or the key in each stored answer and in the current view.
          content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/TopK"}, {$ref: "#/components/schemas/KeyHistory"}]}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /metrics/rankings:
    get:
      operationId: getKeyMetrics
      tags: [coordinator]
      summary: Get the ranks, counts and shares of the current views in the Prometheus text format
      security: [{readToken: []}]
      parameters:
        - $ref: "#/components/parameters/Limit"
        - {name: ranking, in: query, description: Names with commas between them. At least one must exist. By default all., schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Text"}
        "404": {$ref: "#/components/responses/NotFound"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /v1/status:
    get:
      operationId: getStatus
      tags: [site, coordinator, mirror]
      summary: Get the node's own view of its state
      description: A site also takes the ingest token.
      security: [{readToken: []}, {ingestToken: []}]
      responses:
        "200":
          description: The form depends on the kind of node.
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/SiteStatus"
                  - $ref: "#/components/schemas/CoordinatorStatus"
                  - $ref: "#/components/schemas/MirrorStatus"
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /v1/mirrors:
    get:
      operationId: listMirrors
      tags: [site]
      summary: List the site's mirrors
      security: [{readToken: []}]
      responses:
        "200":
          description: The list is empty for a site without mirrors.
          content: {application/json: {schema: {$ref: "#/components/schemas/MirrorList"}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}

  /v1/admin/init:
    post:
      operationId: initializeCluster
      tags: [coordinator]
      summary: Form a new cluster, or rebuild one that lost every coordinator disk
      security: [{adminToken: []}]
      requestBody:
        description: Absent for a new cluster.
        content:
          application/json:
            schema:
              type: object
              required: [cluster_id, sites]
              properties:
                cluster_id: {$ref: "#/components/schemas/HexId"}
                sites: {type: array, items: {type: string}, minItems: 1}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/admin/sites/{id}:
    get:
      operationId: getSiteRevision
      tags: [coordinator]
      summary: Read the revision of a site, for If-Match
      security: [{adminToken: []}]
      parameters: [{$ref: "#/components/parameters/SiteId"}]
      responses:
        "200": {$ref: "#/components/responses/Revision"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /v1/admin/sites/{id}/retire:
    post:
      operationId: retireSite
      tags: [coordinator]
      summary: Keep an unreachable site's counts, and stop treating it as a fault
      security: [{adminToken: []}]
      parameters: [{$ref: "#/components/parameters/SiteId"}, {$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IfNoneMatch"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/admin/sites/{id}/reset:
    post:
      operationId: resetSite
      tags: [coordinator]
      summary: Let a site whose log is lost start with another one
      description: >-
        If the next log is a new one, what the site has reported stays counted as the retired site `log-LOG_ID`.
        A restored backup of the same log replaces those reports.
      security: [{adminToken: []}]
      parameters:
        - {$ref: "#/components/parameters/SiteId"}
        - {$ref: "#/components/parameters/IfMatch"}
        - {$ref: "#/components/parameters/IfNoneMatch"}
        - {name: discard, in: query, schema: {type: boolean, default: false}, description: Removes the reported events from every ranking.}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/admin/sites/{id}/revoke:
    post:
      operationId: revokeSite
      tags: [coordinator]
      summary: Refuse every certificate that has been issued to a site so far
      description: The site need not be registered. A certificate that is issued later admits it again.
      security: [{adminToken: []}]
      parameters:
        - {$ref: "#/components/parameters/SiteId"}
        - {$ref: "#/components/parameters/IfMatch"}
        - {$ref: "#/components/parameters/IfNoneMatch"}
        - {name: discard, in: query, schema: {type: boolean, default: false}, description: Removes the reported events from every ranking.}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/admin/rankings/{name}/periods/{time}/skip:
    post:
      operationId: skipPeriod
      tags: [coordinator]
      summary: Give up the final answer of a period that cannot be proved, so that the later ones close
      description: 409 unless the time is in the ranking's oldest period that has passed its grace and is not closed.
      security: [{adminToken: []}]
      parameters:
        - {$ref: "#/components/parameters/RankingName"}
        - {name: time, in: path, required: true, schema: {type: string, format: date-time}, example: "2027-01-08T18:00:00Z"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/admin/rankings/{name}:
    get:
      operationId: getRankingRevision
      tags: [coordinator]
      summary: Read the revision of a ranking, for If-Match
      security: [{adminToken: []}]
      parameters: [{$ref: "#/components/parameters/RankingName"}]
      responses:
        "200": {$ref: "#/components/responses/Revision"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/RetryLater"}
    put:
      operationId: putRanking
      tags: [coordinator]
      summary: Create a ranking, or change its k, exact_counts, grace or ttl
      description: >-
        200 means that every reachable site counts it. Repeating the request is safe. Those four keep their values if
        they are omitted. A longer grace is 409 while a period has passed its grace and is not final. Any other difference from an existing
        ranking is 409. 504 with `not_adopted` means that it is defined, and a site has not adopted it within 15 s.
      security: [{adminToken: []}]
      parameters: [{$ref: "#/components/parameters/RankingName"}, {$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IfNoneMatch"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RankingSpec"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
    delete:
      operationId: deleteRanking
      tags: [coordinator]
      summary: Delete a ranking, and its data on every node
      security: [{adminToken: []}]
      parameters: [{$ref: "#/components/parameters/RankingName"}, {$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IfNoneMatch"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Refused"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/admin/records:
    get:
      operationId: getRecordRetention
      tags: [coordinator]
      summary: Read what the sites retain of their records
      description: 404 with `not_retained` means that they retain nothing.
      security: [{queryToken: []}]
      responses:
        "200":
          description: The settings.
          content: {application/json: {schema: {$ref: "#/components/schemas/RecordRetention"}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/RetryLater"}
    put:
      operationId: retainRecords
      tags: [coordinator]
      summary: Make every site retain fields of its records
      description: 200 means that every reachable site does, and its message names the others. An omitted setting keeps its value.
      security: [{adminToken: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RecordRetention"}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
    delete:
      operationId: purgeRecords
      tags: [coordinator]
      summary: Stop retaining, and erase the retained records and all queries
      description: 200 means that every reachable site has deleted its records, and its message names the others.
      security: [{adminToken: []}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/queries:
    post:
      operationId: startQuery
      tags: [coordinator]
      summary: Rank a past interval from the retained records
      description: >-
        The code `not_retained` names a field or a time that the sites do not retain (400), or means that they retain nothing (409).
        429 means that 10 queries are running.
      security: [{queryToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/QuerySpec"}
            example: {key: [client], match: [{key: [key], value: /login}], from: 10m, k: 20}
      responses:
        "200":
          description: The query has started.
          content: {application/json: {schema: {type: object, required: [id], properties: {id: {type: string}}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/queries/{id}:
    get:
      operationId: getQueryAnswer
      tags: [coordinator]
      summary: Read the progress or the answer of a query
      description: An answer is kept for 10 minutes, or less once later ones take 16 MiB.
      security: [{queryToken: []}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: Its present state.
          content: {application/json: {schema: {$ref: "#/components/schemas/QueryAnswer"}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/RetryLater"}
    delete:
      operationId: cancelQuery
      tags: [coordinator]
      summary: End a query and delete its answer, if it exists
      security: [{queryToken: []}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/admin/tokens:
    get:
      operationId: listTokens
      tags: [coordinator]
      summary: List the named tokens, without their secrets
      security: [{adminToken: []}]
      responses:
        "200":
          description: In order of name.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties:
                  tokens:
                    type: array
                    items:
                      type: object
                      required: [name, scope, created_at]
                      properties:
                        name: {type: string}
                        scope: {type: string, enum: [read, query, admin]}
                        rankings: {type: array, items: {type: string}, description: Absent unless the token is limited to these.}
                        created_at: {type: string, format: date-time}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/RetryLater"}
    post:
      operationId: createToken
      tags: [coordinator]
      summary: Create a named token for the coordinators
      description: >-
        A token with `rankings` may use the resources of those rankings. `/v1/rankings` and `/metrics/rankings` show it only those, and
        every other resource answers 403. 409 means that the name exists, or that the coordinator has no token of its own.
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"}
                scope: {type: string, enum: [read, query, admin], default: read}
                rankings: {type: array, minItems: 1, maxItems: 256, items: {type: string}, description: Only with the scope `read`.}
            example: {name: acme, scope: read, rankings: [acme]}
      responses:
        "200":
          description: The token, which cannot be read again.
          content: {application/json: {schema: {type: object, required: [token], properties: {token: {type: string}}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/admin/tokens/{name}:
    delete:
      operationId: revokeToken
      tags: [coordinator]
      summary: Refuse a named token from now on, and end its streams
      security: [{adminToken: []}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/admin/replicas:
    post:
      operationId: setReplicas
      tags: [coordinator]
      summary: Change the Raft membership
      description: A new address for an existing id gets 409. Repeat the request after 504, as while the history is copied.
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [replicas]
              properties:
                replicas:
                  type: object
                  description: The Raft HOST:PORT of every replica of the new membership, by id.
                  additionalProperties: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/admin/force-recovery:
    post:
      operationId: forceRecovery
      tags: [coordinator]
      summary: Let this replica vote without hearing from the peers that are down
      security: [{adminToken: []}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/admin/mirrors/skip:
    post:
      operationId: skipMirrors
      tags: [site]
      summary: Let a starting site go on without the mirrors that do not answer, or a running site use an unverified mirror
      security: [{adminToken: []}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/RetryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/admin/merge:
    post:
      operationId: saveMergeStep
      tags: [site]
      summary: Save one step of `edgetopk merge`. The body is private to that command, and can change between releases
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/cbor:
            schema: {type: object}
      responses:
        "200":
          description: The step is saved.
          content:
            application/json:
              schema:
                type: object
                properties:
                  was_merged: {type: boolean, description: An earlier attempt has merged this log.}
                  labels: {type: object, additionalProperties: {type: string}, description: The site's labels.}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/RetryLater"}

  /metrics:
    get:
      operationId: getMetrics
      tags: [site, coordinator, mirror]
      summary: Get the Prometheus metrics
      security: [{readToken: []}]
      responses:
        "200": {$ref: "#/components/responses/Text"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}

  /healthz:
    get:
      operationId: checkHealth
      tags: [site, coordinator, mirror]
      summary: Check that the process serves HTTP
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}

  /readyz:
    get:
      operationId: checkReadiness
      tags: [site, coordinator, mirror]
      summary: Check that the node can do its job
      description: A site waits for the leader to confirm its start, and a coordinator for its copy of the history.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}
        "503": {$ref: "#/components/responses/RetryLater"}

components:
  securitySchemes:
    ingestToken: {type: http, scheme: bearer}
    readToken: {type: http, scheme: bearer}
    queryToken: {type: http, scheme: bearer, description: It also has the read scope.}
    adminToken: {type: http, scheme: bearer}

  parameters:
    RankingName: {name: name, in: path, required: true, schema: {type: string}, example: default}
    Limit: {name: limit, in: query, description: Only the first keys., schema: {type: integer, minimum: 1}}
    Sites: {name: sites, in: query, description: "`summary` lists only the sites with a condition, and adds `site_count` and `site_summary`.", schema: {enum: [all, summary], default: all}}
    Rates: {name: rates, in: query, description: "Add rates, and raise count_min by earlier versions.", schema: {type: boolean, default: false}}
    IfMatch: {name: If-Match, in: header, description: Run the command only if its object still has this ETag., schema: {type: string}}
    IfNoneMatch: {name: If-None-Match, in: header, description: "With `*`, run the command only if its object does not exist.", schema: {type: string}}
    SiteId: {name: id, in: path, required: true, schema: {type: string}, example: s1}

  responses:
    Text:
      description: Success.
      content: {text/plain: {schema: {type: string}}}
    Ranking:
      description: The current version.
      content: {application/json: {schema: {$ref: "#/components/schemas/TopK"}}}
    Done:
      description: The command took effect.
      content: {application/json: {schema: {type: object, required: [message], properties: {message: {type: string}}}}}
    Refused:
      description: The command does not apply. Nothing changed.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Revision:
      description: An opaque value that every command on the object changes.
      headers:
        ETag: {description: The revision in double quotes., required: true, schema: {type: string}}
      content: {application/json: {schema: {type: object, required: [revision], properties: {revision: {type: string}}}}}
    PreconditionFailed:
      description: The object has another revision. Nothing changed.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    OutcomeUnknown:
      description: The command may or may not have taken effect.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    BadRequest:
      description: A parameter, a header or the body is invalid. Nothing changed.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    NotFound:
      description: There is no such ranking, site or query, or no answer was stored by that time.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Unauthorized:
      description: The token is missing or unknown.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Forbidden:
      description: The token has another scope.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    OtlpStatus:
      description: A google.rpc.Status in the encoding of the request. Its message starts with the error's code.
      content: {application/json: {schema: {type: object, properties: {message: {type: string}}}}, application/x-protobuf: {}}
    RetryLater:
      description: Send the same request again, to this site or to any coordinator.
      headers:
        Retry-After: {description: Seconds., required: true, schema: {type: integer}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    Count: {type: integer, format: int64, minimum: 0}
    Total: {type: integer, minimum: 0, description: "A sum over keys and sites, which can exceed 64 bits."}
    HexId: {type: string, pattern: "^[0-9a-f]{16}$"}

    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string, description: A stable identifier.}
        message: {type: string}
        rejected: {$ref: "#/components/schemas/Count"}
        errors: {$ref: "#/components/schemas/RecordErrors"}
        rejected_by_cause: {type: object, additionalProperties: {type: integer}}

    RecordErrors:
      type: array
      description: The first invalid records.
      items:
        type: object
        required: [line, cause]
        properties:
          line: {type: integer, minimum: 1}
          cause: {type: string}

    IngestAck:
      type: object
      description: The batch holds the positions first..watermark of the site's log.
      required: [site, first, watermark, duplicate, rejected]
      properties:
        site: {type: string}
        first: {$ref: "#/components/schemas/Count"}
        watermark: {$ref: "#/components/schemas/Count"}
        duplicate: {type: boolean, description: An earlier request saved this producer sequence.}
        cut_watermark: {$ref: "#/components/schemas/Count", description: "For a stream: the site has reported no later watermark to a coordinator."}
        time_ms: {type: integer, format: int64, description: "The time given to events without one, since the epoch."}
        rejected: {$ref: "#/components/schemas/Count", description: Invalid records.}
        repeated: {$ref: "#/components/schemas/Count", description: Records whose source offset was counted before.}
        untimed: {$ref: "#/components/schemas/Count", description: Records that lack the time that a window needs.}
        errors: {$ref: "#/components/schemas/RecordErrors"}
        rejected_by_cause: {type: object, additionalProperties: {type: integer}}
        rankings:
          type: object
          description: By ranking, in a dry run or if one has a problem with a valid record. Zeros are left out.
          additionalProperties:
            type: object
            properties:
              counted: {$ref: "#/components/schemas/Count"}
              filtered: {$ref: "#/components/schemas/Count", description: A condition is false.}
              skipped: {$ref: "#/components/schemas/Count", description: A field is missing.}
              invalid: {$ref: "#/components/schemas/Count", description: "A weight, a number or a time is unreadable."}
              too_old: {$ref: "#/components/schemas/Count"}
              untimed: {$ref: "#/components/schemas/Count", description: Counted at the site's time for lack of one.}
              future: {$ref: "#/components/schemas/Count", description: Over 10 minutes ahead and counted at the site's time.}
              over_limit: {$ref: "#/components/schemas/Count", description: The total at the site would pass 2^60.}

    TopK:
      type: object
      description: The exact, ordered top k over the events up to the sites' watermarks.
      required: [version, k, status, as_of, blocked_by, ranking, sites, excluded_sites]
      properties:
        version: {$ref: "#/components/schemas/Count", description: Only increases.}
        k: {type: integer, minimum: 0}
        status: {enum: [live, degraded, blocked]}
        scope: {enum: [all, reachable, prefix], description: "In the current view, in history and in each RankingChange."}
        as_of: {type: string, format: date-time}
        created_at: {type: string, format: date-time, description: The ranking counts from then or from `counted_from`. Absent if release 0.2 or 0.1 created it.}
        counted_from: {type: string, format: date-time, description: "Only with a backfill. Every event from then on is counted, unless its site has `gap_first`."}
        total:
          $ref: "#/components/schemas/Total"
          description: >-
            The sum of all keys' counts over the same events. Absent in an answer that release 0.2 proved, and in the
            prefix of a ranking that is blocked by `total_limit` or `merge_conflict`.
        event_rate: {$ref: "#/components/schemas/Rate", description: Records per second at the fresh sites.}
        final:
          type: boolean
          description: >-
            Only with `period`, like the next three. True if the counts are exact over the period's events that were
            saved until its grace ended.
        period_start: {type: string, format: date-time}
        period_end: {type: string, format: date-time, description: Exclusive.}
        awaited_sites:
          type: array
          items: {type: string}
          description: The sites that must still report. If there are none and `final` is false, it stays false.
        blocked_by: {type: array, items: {type: string}}
        remedy: {type: string, description: "If a retired site blocks the ranking, how an operator can end that."}
        blocked_reason: {enum: [unreachable_sites, resolving, state_limit, link_limit, total_limit, merge_conflict]}
        ranking:
          type: array
          description: By count descending, then by key in unsigned UTF-8 byte order.
          items: {$ref: "#/components/schemas/RankedKey"}
        sites:
          type: array
          items:
            type: object
            required: [id, generation, watermark, stale, reachable, state, lag_ms]
            properties:
              id: {type: string}
              generation: {type: integer, minimum: 1}
              watermark: {$ref: "#/components/schemas/Count"}
              stale: {type: boolean, description: The watermark may omit events acknowledged more than 2 s ago.}
              reachable: {type: boolean}
              state: {enum: [active, log_lost, retired]}
              lag_ms: {type: integer, format: int64, minimum: -1, description: -1 if it is unknown.}
              first: {type: integer, format: int64, minimum: 1, description: The position of the first event that is covered.}
              window_start: {type: string, format: date-time, description: Absent for a ranking over all time.}
              merged_into: {type: string, description: The site that has taken over this retired site's counts.}
              lost_before: {type: string, format: date-time, description: "The site was reset, so events that it saved before this time may be missing."}
              forked: {type: boolean, description: A second process of the site has acknowledged events that are not counted.}
              gap_first: {type: integer, format: int64, minimum: 1, description: "The site's events from this position to before `first` are not counted, and may belong to the ranking. It was unreachable at the creation, or its backfill is running or has found a gap. For a retired or merged site with `watermark` 0, that is all its events from this position on."}
              clock_offset_ms: {type: integer, format: int64, description: The site's clock minus the leader's. Absent unless they differ by over 0.25 s beyond what the round trip explains.}
              lagging_senders: {type: integer, minimum: 0, description: "`ship --follow` processes that have stopped, or are more than 10 s behind."}
        excluded_sites: {type: array, items: {type: string}, description: "Empty except in an answer of the reachable sites, and in that of a period."}
        site_count: {type: integer, minimum: 0, description: "Only with `sites=summary`: all sites of the ranking, with the excluded ones."}
        site_summary:
          type: object
          description: >-
            Only with `sites=summary`. Then `sites` has at most 50 of the sites that `counts` counts, an excluded one as
            stale at watermark 0, and `blocked_by` and `excluded_sites` name only those.
          required: [watermark_sum, max_first, counts, omitted_count]
          properties:
            watermark_sum: {$ref: "#/components/schemas/Count"}
            window_start: {type: string, format: date-time, description: The latest of any site.}
            max_first: {type: integer, format: int64, minimum: 1}
            counts:
              type: object
              description: >-
                The sites that are `blocking`, `excluded`, `stale`, stale and `unreachable`, or `retired`, and those with
                `forked`, `gap_first`, `clock_offset_ms`, `lagging_senders` or `lost_before`. A count of 0 is left out.
                A retired site does not count as stale, and an excluded one only as excluded or blocking.
              additionalProperties: {type: integer, minimum: 1}
            omitted_count: {type: integer, minimum: 0, description: The counted sites that are not listed.}

    RankedKey:
      type: object
      required: [rank, key, count_min, count_max]
      properties:
        rank: {type: integer, minimum: 1}
        key: {type: string, minLength: 1}
        count_min: {$ref: "#/components/schemas/Count"}
        count_max: {$ref: "#/components/schemas/Count"}
        rate: {$ref: "#/components/schemas/Rate", description: The count's increase at the fresh sites.}

    Rate:
      type: object
      description: Bounds on a mean per second, over at most 30 s. Only with `rates=true`, and absent while it is unknown.
      required: [min, max]
      properties:
        min: {type: number, minimum: 0}
        max: {type: number, minimum: 0}

    RankingChange:
      type: object
      description: Relative to the previous event of the same connection.
      required: [version, initial, status, scope, entered, exited]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        initial: {type: boolean, description: "The connection's first event, in which every key enters."}
        status: {$ref: "#/components/schemas/TopK/properties/status"}
        scope: {$ref: "#/components/schemas/TopK/properties/scope"}
        entered: {type: array, items: {$ref: "#/components/schemas/RankedKey"}}
        exited: {type: array, items: {type: string}}

    RankingSpec:
      type: object
      properties:
        key: {type: array, items: {type: string}, default: [key], description: "Field names. client/24 is the network of an address, /64 for IPv6; client/24/56 sets both."}
        separator: {type: string, default: ""}
        where: {type: array, items: {type: string}, description: "Conditions that must all hold, each a field, an operator and a value: = != < <= > >=, ^= for a prefix, $= for a suffix, *= for a substring, their negations !^= !$= !*=, and 'in' or 'not in' with a list of texts and networks."}
        weight: {type: string}
        window: {type: string, default: all, description: "all; a duration from 10s to 7d; or the calendar period hour, day, week (from Monday) or month."}
        step: {type: string}
        time_zone: {type: string}
        grace: {type: string, default: 1m, description: From 0s to 1d. How long after a calendar period its events still count in its final answer.}
        k: {type: integer, minimum: 1, maximum: 10000, default: 100}
        exact_counts: {type: boolean, default: false}
        sites: {type: object, additionalProperties: {type: string}, description: Only sites with all of these labels are ranked.}
        ttl: {type: string, default: none, description: "A duration such as 1h. The ranking is deleted this long after its creation."}
        backfill: {type: string, description: "A duration such as 10m, or none: how far before its creation the ranking counts from the retained records. By default all of a window, and none over all time. A duration is 409 unless the sites retain the fields for that long."}

    RecordRetention:
      type: object
      properties:
        fields: {type: array, items: {type: string}, minItems: 1, maxItems: 16, description: Required while nothing is retained.}
        retention: {type: string, default: 30m, description: From 1m to 7d.}
        max_size: {type: string, default: 20GiB, description: On each site's disk. At least 1MiB.}
        since: {type: string, format: date-time, readOnly: true, description: When the retention was turned on.}
        site_bytes: {type: object, readOnly: true, additionalProperties: {$ref: "#/components/schemas/Count"}, description: "By id, the size that each site last reported, rounded down by up to 3%."}

    QuerySpec:
      type: object
      properties:
        key: {$ref: "#/components/schemas/RankingSpec/properties/key"}
        separator: {$ref: "#/components/schemas/RankingSpec/properties/separator"}
        where: {$ref: "#/components/schemas/RankingSpec/properties/where"}
        weight: {$ref: "#/components/schemas/RankingSpec/properties/weight"}
        sites: {$ref: "#/components/schemas/RankingSpec/properties/sites"}
        match:
          type: array
          maxItems: 8
          description: A record counts only if its fields `key`, joined by `separator`, are exactly `value`.
          items:
            type: object
            required: [value]
            properties:
              key: {$ref: "#/components/schemas/RankingSpec/properties/key"}
              separator: {$ref: "#/components/schemas/RankingSpec/properties/separator"}
              value: {type: string, minLength: 1}
        from: {type: string, description: "An RFC 3339 time, or a duration before now such as 10m. By default 5 minutes before `to`."}
        to: {type: string, description: "Exclusive, in the same forms. The default, and the limit, is now."}
        k: {type: integer, minimum: 1, maximum: 1000, default: 100}

    QueryAnswer:
      type: object
      description: The exact, ordered top k of the interval's records at the sites' positions up to `watermark`, without `gaps`.
      required: [id, complete, progress, query, k, ranking, sites, excluded_sites]
      properties:
        id: {type: string}
        complete: {type: boolean, description: "The query has ended, and the answer no longer changes. Until then the lists are empty."}
        progress: {type: number, minimum: 0, maximum: 1, description: The mean share of their records that the reachable sites have scanned.}
        query: {$ref: "#/components/schemas/QuerySpec"}
        k: {type: integer, minimum: 1}
        status:
          enum: [live, degraded, blocked]
          description: "`degraded`: records are missing. `blocked`: `ranking` has only the leading ranks that could be proved."
        blocked_reason: {$ref: "#/components/schemas/TopK/properties/blocked_reason"}
        as_of: {type: string, format: date-time}
        ranking: {$ref: "#/components/schemas/TopK/properties/ranking"}
        total: {$ref: "#/components/schemas/Total"}
        sites:
          type: array
          items:
            type: object
            required: [id, generation, watermark, gaps, lagging_senders]
            properties:
              id: {type: string}
              generation: {type: integer, minimum: 1}
              watermark: {$ref: "#/components/schemas/Count"}
              gaps:
                type: array
                description: Positions that are not counted, and may have records of the interval. An empty range marks counted records whose times may be wrong.
                items:
                  type: object
                  required: [first, last]
                  properties:
                    first: {$ref: "#/components/schemas/Count"}
                    last: {$ref: "#/components/schemas/Count"}
                    until: {type: string, format: date-time, description: None of their records is later.}
              forked: {type: boolean, description: "As in TopK, like the next three."}
              lost_before: {type: string, format: date-time}
              clock_offset_ms: {type: integer, format: int64}
              lagging_senders: {type: integer, minimum: 0}
        excluded_sites: {type: array, items: {type: string}, description: "The sites that may have records of the interval, and are not counted."}

    RankingList:
      type: object
      required: [rankings]
      properties:
        rankings:
          type: array
          items:
            type: object
            required: [name, definition, counted, skipped, too_old]
            properties:
              name: {type: string}
              definition: {$ref: "#/components/schemas/RankingSpec"}
              status: {$ref: "#/components/schemas/TopK/properties/status"}
              blocked_reason: {$ref: "#/components/schemas/TopK/properties/blocked_reason"}
              scope: {$ref: "#/components/schemas/TopK/properties/scope"}
              created_at: {$ref: "#/components/schemas/TopK/properties/created_at"}
              backfill:
                type: object
                description: Absent if the ranking counts from its creation.
                required: [counted_from, progress, running_sites, incomplete_sites]
                properties:
                  counted_from: {$ref: "#/components/schemas/TopK/properties/counted_from"}
                  progress: {type: number, minimum: 0, maximum: 1, description: 1 once no site is running.}
                  running_sites: {type: integer, minimum: 0}
                  incomplete_sites: {type: integer, minimum: 0, description: "They lack a part of the interval, and are unreachable or have not retained it."}
              version: {$ref: "#/components/schemas/Count"}
              counted: {$ref: "#/components/schemas/Count"}
              skipped: {$ref: "#/components/schemas/Count", description: Events with a missing or invalid field.}
              too_old: {$ref: "#/components/schemas/Count"}

    KeyTotal:
      type: object
      required: [key, count_min, count_max, sites]
      properties:
        key: {type: string}
        total: {$ref: "#/components/schemas/Total", description: "The sum of all keys' counts. Here and below, a site that last reported with release 0.2 can leave it absent."}
        count_min: {$ref: "#/components/schemas/Count"}
        count_max: {$ref: "#/components/schemas/Count"}
        sites:
          type: array
          items:
            type: object
            description: A merged site has 0, because its events are in the count of its receiver.
            required: [id, count_min, count_max, watermark, labels]
            properties:
              id: {type: string}
              count_min: {$ref: "#/components/schemas/Count"}
              count_max: {$ref: "#/components/schemas/Count"}
              watermark: {$ref: "#/components/schemas/Count"}
              labels: {type: object, additionalProperties: {type: string}}
              total: {$ref: "#/components/schemas/Count"}
              stale: {type: boolean, description: "The site has not replied, so these are its last certified bounds."}
              merged_into: {type: string, description: The site whose count includes this one's events.}
        groups:
          type: array
          description: Only with group_by. Largest first. After a merge across groups, both have a range and no total.
          items:
            type: object
            required: [site_count, count_min, count_max]
            properties:
              value: {type: string, description: Absent for the sites without the label.}
              site_count: {type: integer}
              total: {$ref: "#/components/schemas/Total"}
              count_min: {$ref: "#/components/schemas/Count"}
              count_max: {$ref: "#/components/schemas/Count"}

    KeyHistory:
      type: object
      required: [key, points]
      properties:
        key: {type: string}
        points:
          type: array
          items:
            type: object
            description: It has no rank or counts if the key was not ranked then. A prefix without the key has no point.
            required: [time]
            properties:
              scope: {enum: [reachable, prefix], description: Absent if the answer was the whole ranking over all sites.}
              status: {enum: [degraded, blocked], description: Absent if the answer was live.}
              incomplete_sites: {type: integer, minimum: 1, description: "The number of sites that were stale or had incomplete input, if any."}
              time: {type: string, format: date-time}
              rank: {type: integer, minimum: 1}
              count_min: {$ref: "#/components/schemas/Count"}
              count_max: {$ref: "#/components/schemas/Count"}

    WanCounters:
      type: object
      description: Since the process started. Bytes include TLS.
      required: [messages_sent, messages_received, bytes_sent, bytes_received]
      properties:
        messages_sent: {$ref: "#/components/schemas/Count"}
        messages_received: {$ref: "#/components/schemas/Count"}
        bytes_sent: {$ref: "#/components/schemas/Count"}
        bytes_received: {$ref: "#/components/schemas/Count"}

    SiteStatus:
      type: object
      required: [site, log_id, watermark, ready, wan]
      properties:
        site: {type: string}
        log_id: {$ref: "#/components/schemas/HexId"}
        cluster_id: {$ref: "#/components/schemas/HexId"}
        watermark: {$ref: "#/components/schemas/Count"}
        ready: {type: boolean}
        not_ready_reason: {type: string}
        leader: {type: string}
        relayed: {type: boolean}
        path: {enum: [udp, tls], description: What carries the reports to the leader.}
        coordinator_refusal: {type: string}
        wan: {$ref: "#/components/schemas/WanCounters"}

    CoordinatorStatus:
      type: object
      required: [id, role, term, applied_index, wan, statistics, replicas]
      properties:
        id: {type: string}
        role: {enum: [leader, follower, recovering]}
        term: {type: integer, format: int64}
        leader: {type: string}
        cluster_id: {$ref: "#/components/schemas/HexId"}
        version: {$ref: "#/components/schemas/Count"}
        applied_index: {type: integer, format: int64}
        not_ready_reason: {type: string}
        wan: {$ref: "#/components/schemas/WanCounters"}
        statistics:
          type: object
          required: [tick_ms, tracked_entries, watched_keys, rounds, plans]
          properties:
            tick_ms: {$ref: "#/components/schemas/Count"}
            tracked_entries: {$ref: "#/components/schemas/Count"}
            watched_keys: {$ref: "#/components/schemas/Count"}
            rounds: {$ref: "#/components/schemas/Count"}
            plans: {$ref: "#/components/schemas/Count"}
        replicas:
          type: array
          items:
            type: object
            required: [id, address, role]
            properties:
              id: {type: string}
              address: {type: string, description: HOST:PORT of the Raft listener.}
              role: {enum: [leader, follower, recovering, unreachable]}
              term: {type: integer, format: int64}
              last_log_index: {type: integer, format: int64}
              http_port: {type: integer}
              site_links: {$ref: "#/components/schemas/Count"}
              wan: {$ref: "#/components/schemas/WanCounters"}

    MirrorStatus:
      type: object
      required: [mirror, site, watermark, connected, copying]
      properties:
        mirror: {type: string}
        site: {type: string}
        log_id: {$ref: "#/components/schemas/HexId"}
        watermark: {$ref: "#/components/schemas/Count"}
        connected: {type: boolean}
        copying: {type: boolean}

    MirrorList:
      type: object
      required: [mirrors]
      properties:
        mirrors:
          type: array
          items:
            type: object
            required: [address, state, lag_bytes]
            properties:
              address: {type: string}
              id: {type: string}
              state:
                enum: [disconnected, connected, consulted, restoring_site, unverified, copying, catching_up, in_sync, conflict, superseded]
              lag_bytes: {$ref: "#/components/schemas/Count"}
              problem: {type: string}
