openapi: 3.1.0
info:
  title: Tidemark
  version: 0.6.0
  description: >-
    Exact indexes for live Parquet tables on object storage. Any server answers any request. The routes below /iceberg
    follow Iceberg's own description of the REST catalog.
  license: {name: Apache 2.0, identifier: Apache-2.0}
servers:
  - url: /
security:
  - token: []
  - {}
paths:
  /v1/tables:
    get:
      operationId: listTables
      summary: List the tables
      responses:
        "200":
          description: Their names
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [tables]
                properties:
                  tables: {$ref: "#/components/schemas/Texts"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createTable
      summary: Create a table
      parameters: [{$ref: "#/components/parameters/request"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name, columns]
              properties:
                name: {type: string}
                columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
                key: {$ref: "#/components/schemas/Texts"}
                latest_by: {type: string, description: "Of a key's rows, the one with the greatest value in this column is live"}
                retain_seconds: {type: integer, minimum: 0, default: 3600}
                request_seconds: {type: integer, minimum: 1, default: 86400}
                erase_seconds: {type: integer, minimum: 0, default: 864000}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/follows:
    post:
      operationId: follow
      summary: Make a table that follows an Iceberg table in its own catalog, or a Delta table
      parameters: [{$ref: "#/components/parameters/request"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [table]
              properties:
                table: {type: string}
                catalog: {type: string, description: One that the nodes were started with}
                source: {type: string, description: namespace.name}
                delta: {type: string, description: "The URI of a Delta table, in place of catalog and source"}
                zone: {type: string, description: "Its writers' time zone, if a partition's time names none. A table that follows that URI already can be given it once."}
                retain_seconds: {type: integer, minimum: 0, default: 3600}
                indexes: {$ref: "#/components/schemas/IndexDefinitions"}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/imports:
    post:
      operationId: importTable
      summary: Make a table of existing Parquet files or of an Iceberg table, with no copy
      parameters: [{$ref: "#/components/parameters/request"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [table, source]
              properties:
                table: {type: string}
                source:
                  description: The URIs of files and folders, or that of an Iceberg metadata file
                  oneOf: [{type: string}, {$ref: "#/components/schemas/Texts"}]
                format: {type: string, enum: [parquet, iceberg], description: By default iceberg if the source has a metadata file}
                properties: {type: object, additionalProperties: {type: string}, description: As when an Iceberg client creates a table}
                request_id: {type: string}
                upsert: {type: boolean, description: Keep only the last row of each key}
                indexes: {$ref: "#/components/schemas/IndexDefinitions"}
      responses:
        "200":
          description: The table exists, and the builds have begun
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [instant]
                properties:
                  instant: {$ref: "#/components/schemas/Long"}
                  repeated: {type: boolean}
                  unchecked_keys: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/plans/indexes:
    post:
      operationId: getIndexesOfSource
      summary: List the ready indexes of a table that an engine knows by its identity
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [source]
              properties:
                source: {$ref: "#/components/schemas/SourceId"}
      responses:
        "200":
          description: With a reason and a message if there are none
          content:
            application/json:
              schema:
                type: object
                required: [indexes]
                properties:
                  reason: {type: string}
                  message: {type: string}
                  indexes:
                    type: array
                    items:
                      type: object
                      properties:
                        table: {type: string}
                        name: {type: string}
                        layout: {type: string}
                        fields: {type: array, items: {type: object}, description: The id and the functions of each term}
                        covered: {type: array, items: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/plans/tables:
    post:
      operationId: getTablesOfSource
      summary: Name the tables that follow the very table that an engine knows
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [source]
              properties:
                source: {$ref: "#/components/schemas/SourceId"}
      responses:
        "200":
          description: Their names
          content:
            application/json:
              schema:
                type: object
                required: [tables]
                properties:
                  tables: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/plans/catalog:
    post:
      operationId: getCatalogOfSource
      summary: Name the catalog through which an engine's Iceberg table can be followed
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [source, name]
              properties:
                source: {$ref: "#/components/schemas/SourceId"}
                name: {type: string, description: namespace.name}
      responses:
        "200":
          description: The first that has this table under that name
          content:
            application/json:
              schema:
                type: object
                required: [catalog]
                properties:
                  catalog: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/plans:
    post:
      operationId: plan
      summary: Tell where the rows of a filter are in one snapshot. The reply has all live ones, and may have others.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [source, snapshot_id]
              properties:
                source: {$ref: "#/components/schemas/SourceId"}
                snapshot_id: {type: integer, format: int64}
                manifest_list: {type: [string, "null"], description: "That of an Iceberg snapshot. For Delta, SIZE:CRC32C of the version's commit file, in decimals."}
                name_mapping: {type: [string, "null"], description: "Iceberg's property, or empty text for none. It spares a look at the catalog."}
                maps_loosely: {type: boolean, description: "The engine rounds nanoseconds, and ignores the case of names in files with no field ids. It gets no value that this could change. Indexes cut nanoseconds off, so its filter must also admit the microsecond before a time."}
                filter: {$ref: "#/components/schemas/PlanFilter"}
                first:
                  type: object
                  description: In place of a filter, the first rows of the whole table in a column's order, with their ties
                  additionalProperties: false
                  required: [field, type, rows]
                  properties:
                    field: {type: integer}
                    type: {type: string}
                    rows: {type: integer, minimum: 1}
                    descending: {type: boolean}
                    nulls_first: {type: boolean}
                columns:
                  type: array
                  description: Asks for the rows themselves
                  items:
                    type: object
                    required: [field, type]
                    properties:
                      field: {type: integer}
                      type: {type: string, description: "A flat type, or nested"}
                estimate: {type: boolean, description: Asks only for counts}
                max_rows: {type: [integer, "null"], minimum: 0, description: "By default, as many as cost less than a scan"}
                wait_ms: {type: integer, minimum: 0, default: 1000, description: For a snapshot that is not indexed yet}
      responses:
        "200":
          description: Rows end with the columns _file and _pos, and have the headers Tidemark-Rows, Tidemark-Indexes and Tidemark-Exact-Paths
          content:
            application/vnd.apache.parquet: {}
            application/json:
              schema:
                type: object
                required: [help]
                properties:
                  help: {type: string, enum: [none, estimate, files]}
                  reason: {type: string, enum: [not_followed, snapshot_unknown, no_index, too_many, unavailable]}
                  message: {type: string}
                  table: {type: string}
                  indexes: {type: array, items: {type: string}}
                  row_count: {type: integer}
                  file_count: {type: integer}
                  exact_paths: {type: boolean, description: Each path is letter for letter that in Iceberg's manifests}
                  files:
                    type: array
                    items:
                      type: object
                      properties:
                        location: {type: string}
                        size: {type: integer, format: int64}
                        rows: {type: integer}
                        sequence: {type: integer, format: int64}
                        partition: {type: string}
                        constants: {type: object}
                        positions: {type: array, items: {type: integer}, description: "If absent, read the file whole, with its deletes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/follows/{table}:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: getFollowProgress
      summary: Tell how far a large take-in has come, also before the table has its name
      responses:
        "200":
          description: Both are 0 if this server knows of none
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [taken_files, expected_files]
                properties:
                  taken_files: {type: integer}
                  expected_files: {type: integer}
  /v1/imports/{table}:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: getImportProgress
      summary: Tell how many footers of a large import have been read, also before the table exists
      responses:
        "200":
          description: Both are 0 if there is none
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [taken_files, expected_files]
                properties:
                  taken_files: {type: integer}
                  expected_files: {type: integer}
  /v1/tables/{table}:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: getTable
      summary: Describe a table at its latest instant
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropTable
      summary: Drop a table
      parameters: [{$ref: "#/components/parameters/seen"}]
      responses:
        "200":
          description: It is dropped
          content:
            application/json:
              schema: {type: object, additionalProperties: false}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/columns:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: addColumn
      summary: Add a column, which is null in older rows
      parameters: [{$ref: "#/components/parameters/seen"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Column"}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/alter:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: alterTable
      summary: Change one thing about a table, with no rebuild
      description: It needs the header Tidemark-Seen.
      parameters: [{$ref: "#/components/parameters/seen"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              minProperties: 1
              maxProperties: 1
              properties:
                retain_seconds: {type: integer, format: int64, minimum: 0, description: No expired instant comes back}
                source: {type: string, description: "The new name of a followed Iceberg table, which must have the same UUID"}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/timeline:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: getTimeline
      summary: List the latest events, oldest first
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 0, default: 100}}
      responses:
        "200":
          description: The events
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [events]
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/compact:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: compact
      summary: Run one full round of settling and compaction
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                purge: {type: boolean, description: Rewrite every file that has a dead row}
      responses:
        "200": {$ref: "#/components/responses/Upkeep"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/map:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: map
      summary: Map the pages of all of other writers' files
      responses:
        "200":
          description: How many files have a map or need none
          content:
            application/json:
              schema:
                type: object
                required: [files]
                properties:
                  files: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/clean:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: clean
      summary: Run one full round of cleanup
      parameters: [{$ref: "#/components/parameters/seen"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                retain_seconds: {type: integer, minimum: 0, description: For this round only}
                purge: {type: boolean, description: Rewrite every run that has an entry of an expired file}
      responses:
        "200": {$ref: "#/components/responses/Upkeep"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/repair:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: repair
      summary: Accept files again that were restored or touched. If any stay unreadable, `damaged` names them.
      parameters: [{$ref: "#/components/parameters/seen"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                give_up: {type: array, items: {type: string}, description: "Unreadable files to remove, with their rows"}
                trust: {type: boolean, description: Accept files with their old size and footer and no other proof}
                digest: {type: boolean, description: Also read every file taken in place that has no digest yet}
                rewritten: {type: array, items: {type: string}, description: Imported files that you wrote again with their rows in another order}
      responses:
        "200":
          description: What was done
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [instant, oldest_instant, accepted, reindexed]
                properties:
                  instant: {$ref: "#/components/schemas/Long"}
                  oldest_instant: {$ref: "#/components/schemas/Long"}
                  accepted: {type: integer, description: Files that are the same as before}
                  reindexed: {type: integer, description: "Files that were taken in afresh, for lack of proof"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/unerased:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: listUnerased
      summary: List what still holds deleted or overwritten rows
      parameters:
        - {name: only, in: query, schema: {enum: [imported], type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 500000, default: 1000}}
      responses:
        "200": {$ref: "#/components/responses/Upkeep"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/parts:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: uploadPart
      summary: Upload rows, updates of some columns, or the keys of rows to delete, for a later commit
      parameters:
        - {name: kind, in: query, schema: {enum: [rows, updates, deletes], type: string, default: rows}}
        - {$ref: "#/components/parameters/seen"}
      requestBody:
        required: true
        content:
          application/vnd.apache.parquet: {}
          text/csv: {}
          application/x-ndjson: {}
      responses:
        "200":
          description: The part
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [part]
                properties:
                  part: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/commits:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: commit
      summary: Commit parts and files atomically
      description: After a 503 or no reply the outcome is unknown. Repeat the request with the same request_id.
        The table's sequencer marks its replies, here and to getSpec, with the header Tidemark-Sequencer.
      parameters: [{$ref: "#/components/parameters/seen"}, {$ref: "#/components/parameters/firstSeen"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [request_id]
              properties:
                request_id: {type: string}
                parts: {$ref: "#/components/schemas/Texts"}
                files: {$ref: "#/components/schemas/Texts"}
                upsert: {type: boolean, description: Never treat this commit as a keyed table's first import}
                import: {type: boolean, description: Compaction leaves the files in place until it is asked}
      responses:
        "200":
          description: The instant at which the request id committed
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [instant]
                properties:
                  instant: {type: integer}
                  repeated:
                    type: boolean
                    description: True if the id had already committed other parts or files, so these were left out
                  unchecked_keys:
                    type: boolean
                    description: True if this first import was too large to be checked for duplicate record keys
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/deletes:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: deleteWhere
      summary: Delete the rows whose column meets a condition, atomically
      description: Give exactly one of equals, in, prefix, from/to and is_null. A row that is written meanwhile stays.
        After a 503 or no reply the outcome is unknown. Repeat the request with the same request_id.
      parameters: [{$ref: "#/components/parameters/seen"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [request_id, column]
              properties:
                request_id: {type: string}
                column: {type: string}
                equals: {}
                in: {type: array, items: {}}
                prefix: {}
                from: {description: Inclusive}
                to: {description: Exclusive}
                is_null: {type: boolean, const: true}
      responses:
        "200":
          description: The instant from which the rows are gone
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [instant]
                properties:
                  instant: {type: integer}
                  repeated:
                    type: boolean
                    description: True if the id had already been used for another condition, so these rows stay
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/spec:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: getSpec
      summary: What the Java client needs to write parts straight to the store
      parameters:
        - {name: known, in: query, schema: {type: string}}
      responses:
        "200":
          description: The client's TableSpec
          content:
            application/json:
              schema: {type: object, required: [id, instant, schema, indexes]}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/input:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: changeInputRules
      summary: Say what the table's input means where it could mean two things
      parameters: [{$ref: "#/components/parameters/seen"}, {$ref: "#/components/parameters/firstSeen"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                guessed: {type: array, items: {type: string}, description: "All the columns whose types were taken from a file"}
                declare: {type: array, items: {type: string}, description: "Columns whose types are no guess any more"}
                missing_columns: {type: string, enum: [refuse, "null"]}
                ignored_folders: {type: array, items: {type: string}, description: "All the names of name=value folders that hold no value of the rows"}
      responses:
        "200":
          description: The table
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/input/check:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: checkMissingColumns
      summary: Refuse parts whose rows would replace one that has a value in a column that their input lacked
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                parts: {type: array, items: {type: string}}
                missing: {type: array, items: {type: string}}
      responses:
        "200":
          description: No value would be lost
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/missing-files:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: listMissingFiles
      summary: List the imported files of a folder that the table no longer reads, and whose absence stops imports
      parameters:
        - {name: place, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: Their URIs, or what a purge has left of those
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [files]
                properties:
                  files: {$ref: "#/components/schemas/Texts"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: acceptMissingFiles
      summary: Say for good that files of that list are gone on purpose
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                accept: {type: array, items: {type: string}}
      responses:
        "200":
          description: They no longer stop imports
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/durations:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: holdToDurationUnits
      summary: Check the units of a Parquet file's durations, and record those that the table does not have yet
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [units]
              properties:
                units:
                  type: object
                  additionalProperties: {type: string, enum: [seconds, milliseconds, microseconds, nanoseconds, time of day]}
                in_parts: {type: boolean, description: The parts name these units and their commit records them}
      responses:
        "200":
          description: The table has these units
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/estimates:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: estimateIndex
      summary: What an index would take, from a sample of the table
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/IndexDefinition"}
      responses:
        "200":
          description: Nothing has changed
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [rows, bytes, seconds, requests]
                properties:
                  rows: {type: integer, format: int64}
                  bytes: {type: integer, format: int64}
                  seconds: {type: number, description: On the workers that are there now}
                  requests: {type: integer, format: int64, description: To the store}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/index-use:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: getIndexUse
      summary: How often each index was used, on the servers that answer and since each of them started
      responses:
        "200":
          description: Times are milliseconds since 1970
          content:
            application/json:
              schema:
                type: object
                required: [since_ms, indexes]
                properties:
                  since_ms: {type: integer, format: int64, description: The latest start or loss of a server}
                  indexes:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        lookups: {type: integer, format: int64}
                        plans: {type: integer, format: int64}
                        last_ms: {type: [integer, "null"], format: int64}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/commit-latency:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: getCommitLatency
      summary: The p99 of recent commits through this server, over time and around each build
      responses:
        "200":
          description: Times are milliseconds since 1970
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [now_ms, points, builds]
                properties:
                  now_ms: {$ref: "#/components/schemas/Long"}
                  points: {type: array, items: {$ref: "#/components/schemas/Latency"}}
                  builds:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [index, start_ms, end_ms, before, during]
                      properties:
                        index: {type: string}
                        start_ms: {$ref: "#/components/schemas/Long"}
                        end_ms: {$ref: "#/components/schemas/Long"}
                        before: {$ref: "#/components/schemas/Latency"}
                        during: {$ref: "#/components/schemas/Latency"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/rows:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: scan
      summary: Read the rows, with no index used
      parameters:
        - {name: at, in: query, schema: {$ref: "#/components/schemas/Long"}}
        - {name: at_time, in: query, schema: {type: string, format: date-time}}
        - {name: snapshot_id, in: query, description: For a followed table, schema: {$ref: "#/components/schemas/Long"}}
        - {name: max_lag_ms, in: query, description: The read may lack the commits of this last while, schema: {$ref: "#/components/schemas/Long"}}
        - {name: columns, in: query, explode: false, schema: {$ref: "#/components/schemas/Texts"}}
        - {name: column, in: query, description: Once for each column, schema: {$ref: "#/components/schemas/Texts"}}
        - {name: limit, in: query, schema: {$ref: "#/components/schemas/Long"}}
        - {name: after, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/scan:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: scanByBody
      summary: A scan whose options are too long for a URL
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                at: {$ref: "#/components/schemas/Long"}
                at_time: {type: string, format: date-time}
                snapshot_id: {$ref: "#/components/schemas/Long"}
                max_lag_ms: {$ref: "#/components/schemas/Long"}
                columns: {$ref: "#/components/schemas/Texts"}
                limit: {$ref: "#/components/schemas/Long"}
                after: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/dropped:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: listDropped
      summary: List the dropped tables of this name whose rows are kept, since their drop may have been a late copy
      responses:
        "200":
          description: The tables
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [tables]
                properties:
                  tables:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [id, kept_until]
                      properties:
                        id: {type: string}
                        kept_until: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/dropped/rows:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: scanDropped
      summary: Read the rows that a dropped table had
      parameters:
        - {name: id, in: query, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/indexes:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: listIndexes
      summary: List the indexes
      responses:
        "200":
          description: The indexes
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [indexes]
                properties:
                  indexes: {type: array, items: {$ref: "#/components/schemas/Index"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createIndex
      summary: Start to build an index, or all of several
      parameters: [{$ref: "#/components/parameters/seen"}, {$ref: "#/components/parameters/request"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - {$ref: "#/components/schemas/IndexDefinition"}
                - type: object
                  additionalProperties: false
                  required: [indexes]
                  properties:
                    indexes: {$ref: "#/components/schemas/IndexDefinitions"}
      responses:
        "200":
          description: The index, or the indexes in the request's order
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Index"}
                  - type: object
                    additionalProperties: false
                    required: [indexes]
                    properties:
                      indexes: {type: array, items: {$ref: "#/components/schemas/Index"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/indexes/{index}:
    parameters: [{$ref: "#/components/parameters/table"}, {$ref: "#/components/parameters/index"}]
    get:
      operationId: getIndex
      summary: Describe an index and its build
      parameters:
        - name: wait_ms
          in: query
          description: Wait this long, and at most a second, for a running build to end.
          schema: {type: integer, minimum: 0}
      responses:
        "200": {$ref: "#/components/responses/Index"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropIndex
      summary: Drop an index
      parameters: [{$ref: "#/components/parameters/seen"}]
      responses:
        "200": {$ref: "#/components/responses/Index"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/indexes/{index}/abort:
    parameters: [{$ref: "#/components/parameters/table"}, {$ref: "#/components/parameters/index"}]
    post:
      operationId: abortIndex
      summary: Abort a build; a ready index stays as it is
      parameters: [{$ref: "#/components/parameters/seen"}]
      responses:
        "200": {$ref: "#/components/responses/Index"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/indexes/{index}/limit:
    parameters: [{$ref: "#/components/parameters/table"}, {$ref: "#/components/parameters/index"}]
    post:
      operationId: limitIndex
      summary: Change a build's rate limit, or lift it with null
      parameters: [{$ref: "#/components/parameters/seen"}, {$ref: "#/components/parameters/firstSeen"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [max_rows_per_second]
              properties:
                max_rows_per_second: {type: [integer, "null"], format: int64, minimum: 1}
      responses:
        "200": {$ref: "#/components/responses/Index"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/indexes/{index}/verify:
    parameters: [{$ref: "#/components/parameters/table"}, {$ref: "#/components/parameters/index"}]
    post:
      operationId: verifyIndex
      summary: Compare an index with a scan
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                snapshot_id: {type: [integer, string], format: int64}
                at: {$ref: "#/components/schemas/Long"}
      responses:
        "200":
          description: What was found
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [exact, instant, rows, missing, extra, duplicate_keys, problems]
                properties:
                  exact: {type: boolean}
                  instant: {$ref: "#/components/schemas/Long"}
                  rows: {$ref: "#/components/schemas/Long"}
                  missing: {$ref: "#/components/schemas/Long"}
                  extra: {$ref: "#/components/schemas/Long"}
                  duplicate_keys: {$ref: "#/components/schemas/Long"}
                  problems: {$ref: "#/components/schemas/Texts"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/indexes/{index}/lookup:
    parameters: [{$ref: "#/components/parameters/table"}, {$ref: "#/components/parameters/index"}]
    post:
      operationId: lookup
      summary: Find rows through an index
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Lookup"}
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/query:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: query
      summary: Find rows by a filter, through whichever indexes suit it
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Query"}
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Error"}
  /v1/columns:
    get:
      operationId: getFileColumns
      summary: Read the columns of a Parquet file in an allowed place
      parameters:
        - {name: file, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The columns
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [columns]
                properties:
                  columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/files:
    get:
      operationId: listFiles
      summary: List the files to import from a folder in an allowed place
      parameters:
        - {name: place, in: query, required: true, schema: {type: string}}
        - name: new_to
          in: query
          description: A table. Leaves out the files of a folder that it has already taken.
          schema: {type: string}
      responses:
        "200":
          description: Their URIs
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [files]
                properties:
                  files: {$ref: "#/components/schemas/Texts"}
                  unverified:
                    type: array
                    items: {type: string}
                    description: Files that are left out as taken, though nothing shows whether they have been rewritten or given up since.
        default: {$ref: "#/components/responses/Error"}
  /v1/backups:
    post:
      operationId: backUp
      summary: Copy the running cluster into an allowed folder or bucket
      description: >-
        It stops when its caller goes, and a repeat goes on from there. With Accept: application/x-ndjson, a line
        {"progress": {"tables", "tables_begun", "tables_done", "copied_objects", "copied_bytes", "bytes_to_copy"}}
        comes twice a second, and the last line is the reply or the error.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [uri]
              properties:
                uri: {type: string, description: "It must be empty, or hold this cluster's backup"}
      responses:
        "200":
          description: What the backup holds, and what this run has changed in it
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [uri, tables, copied_objects, copied_bytes, removed_objects]
                properties:
                  uri: {type: string}
                  copied_objects: {type: integer, format: int64}
                  copied_bytes: {type: integer, format: int64}
                  removed_objects: {type: integer, format: int64}
                  tables:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [name, instant, bytes]
                      properties:
                        name: {type: string}
                        instant: {type: integer, format: int64}
                        bytes: {type: integer, format: int64}
                        outside:
                          description: Imported or followed files, which the backup does not hold
                          type: object
                          additionalProperties: false
                          required: [files, bytes, folder, list]
                          properties:
                            files: {type: integer, format: int64}
                            bytes: {type: integer, format: int64}
                            folder: {type: string, description: "The deepest that has them all, or empty"}
                            list: {type: string, description: A text in the backup that names one on each line}
        default: {$ref: "#/components/responses/Error"}
  /v1/calls:
    get:
      operationId: findRunningCalls
      summary: Which requests some server still works on
      description: The header Tidemark-Call lists, with commas, the ids that those requests had in the same header.
      responses:
        "200":
          description: Those that run, and whether a server does not answer or has lately gone
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [running, silent_server]
                properties:
                  running: {$ref: "#/components/schemas/Texts"}
                  silent_server: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/store:
    get:
      operationId: getStore
      summary: Where the store is
      responses:
        "200":
          description: Addresses, with no credentials
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [main, data]
                properties:
                  main: {type: string}
                  uploads: {type: array, items: {type: string}}
                  log: {type: [string, "null"]}
                  data: {$ref: "#/components/schemas/Texts"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: List the servers, and the workers that this server hears from
      responses:
        "200":
          description: The nodes
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [nodes, gone]
                properties:
                  sees_all_tables: {type: boolean, description: False for a token that is for certain tables}
                  nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
                  gone:
                    description: Those that this server stopped hearing from in the last day, the latest first
                    type: array
                    items: {$ref: "#/components/schemas/Node"}
        default: {$ref: "#/components/responses/Error"}
  /v1/stats:
    get:
      operationId: getStats
      summary: This process's totals
      responses:
        "200":
          description: The totals
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Stats"}
        default: {$ref: "#/components/responses/Error"}
  /health:
    get:
      operationId: getHealth
      summary: Whether the node can answer
      security: []
      responses:
        "200":
          description: It can
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [status]
                properties:
                  status: {type: string, enum: [ready, degraded]}
                  problems: {type: array, items: {type: string}, description: The stores that are slow or are being passed over}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Metrics for Prometheus
      responses:
        "200":
          description: The text format
          content:
            text/plain: {}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    table: {name: table, in: path, required: true, schema: {type: string}}
    index: {name: index, in: path, required: true, schema: {type: string}}
    request:
      name: Tidemark-Request
      in: header
      description: Random, and the same for every attempt. A repeat then succeeds if an earlier attempt created the table or index.
      schema: {type: string, pattern: "^[0-9a-f]{32}$"}
    seen:
      name: Tidemark-Seen
      in: header
      description: The table's id and instant, read before each attempt, as ID:INSTANT. It makes a late copy harmless. A limit, a setting of input, a clean with retain_seconds and a repair with give_up, trust or rewritten need it.
      schema: {type: string}
    firstSeen:
      name: Tidemark-First-Seen
      in: header
      description: In a repeat, the Tidemark-Seen of the first attempt. The repeat is refused if it would undo a later setting, or if it is a commit that an earlier table of the name took.
      schema: {type: string}
  responses:
    Upkeep:
      description: The table's instants. A purge or a listing also names what may still hold erased rows.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [instant]
            properties:
              instant: {$ref: "#/components/schemas/Long"}
              oldest_instant: {$ref: "#/components/schemas/Long"}
              more: {type: boolean, description: The list was cut short}
              left:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  required: [location, reason, rows, advice]
                  properties:
                    location: {type: string}
                    reason: {type: string, enum: [dead_rows, retained, released, source, unsettled, index_entries, unreferenced, old_version, unfinished, log, path_values, unlisted_imports]}
                    rows: {type: integer, description: Erased rows that it is known to hold}
                    advice: {type: string}
    Table:
      description: The table
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Table"}
    Index:
      description: The index
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Index"}
    Instant:
      description: It is durable
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [instant]
            properties:
              instant: {$ref: "#/components/schemas/Long"}
    Rows:
      description: Streamed. If the server fails half-way, it cuts the connection with no last chunk.
      headers:
        Tidemark-Terms:
          description: For a lookup, the terms of the index that answered, form-encoded and joined by commas, or a digest if that is over 2,048 characters
          schema: {type: string}
        Tidemark-Snapshot:
          description: The snapshot that was read, if the table is a followed one
          schema: {$ref: "#/components/schemas/Long"}
        Tidemark-Instant:
          description: The instant that was read
          schema: {$ref: "#/components/schemas/Long"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Rows"}
        application/x-ndjson: {}
        application/vnd.apache.parquet: {}
        text/csv: {}
    Error:
      description: An error
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [error, message]
            properties:
              error:
                type: string
                enum: [invalid, unauthorized, forbidden, not_found, exists, not_ready, refused, expired, too_large, damaged, internal, unavailable]
              message: {type: string}
  schemas:
    SourceId:
      type: object
      additionalProperties: false
      required: [format, id, location]
      properties:
        format: {type: string, enum: [iceberg, delta]}
        id: {type: string, description: Iceberg's UUID or Delta's id}
        location: {type: string, description: Not percent-encoded}
    PlanFilter:
      type: object
      description: Has and, or, or a field with its type and one condition
      additionalProperties: false
      properties:
        and: {type: array, items: {$ref: "#/components/schemas/PlanFilter"}}
        or: {type: array, items: {$ref: "#/components/schemas/PlanFilter"}}
        field: {type: integer, description: Its id}
        type: {type: string}
        functions: {type: array, items: {type: string}}
        in: {type: array, items: {}, description: "With more than 250,000 values it is not used"}
        prefix: {type: string}
        from: {}
        to: {}
        inclusive: {type: boolean, description: "By default true for from, and false for to"}
        is_null: {type: boolean}
    Long: {type: integer, format: int64, minimum: 0}
    Texts: {type: array, items: {type: string}}
    IndexDefinition:
      type: object
      additionalProperties: false
      required: [name, columns]
      properties:
        name: {type: string}
        columns: {$ref: "#/components/schemas/Texts"}
        include: {$ref: "#/components/schemas/Texts"}
        layout: {type: string, enum: [sorted, hash]}
        max_rows_per_second: {type: [integer, "null"], format: int64, minimum: 1}
    IndexDefinitions: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/IndexDefinition"}}
    Column:
      type: object
      additionalProperties: false
      required: [name, type]
      properties:
        name: {type: string}
        type: {type: string, examples: [string, long, "decimal(9,2)", list<int>]}
        required: {type: boolean}
    Table:
      type: object
      additionalProperties: false
      required: [name, id, columns, key, retain_seconds, instant, oldest_instant, indexes]
      properties:
        name: {type: string}
        id: {type: string, description: "Never reused, even when the name is"}
        columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
        key: {$ref: "#/components/schemas/Texts", description: "Empty if the table only appends"}
        latest_by: {type: string, description: "Only if the table has it"}
        retain_seconds: {$ref: "#/components/schemas/Long"}
        request_seconds: {$ref: "#/components/schemas/Long"}
        erase_seconds: {$ref: "#/components/schemas/Long"}
        feature_level: {type: integer}
        last_takeover:
          type: [object, "null"]
          additionalProperties: false
          properties:
            time: {type: string, format: date-time}
            from: {type: string}
            to: {type: [string, "null"]}
            handed_over: {type: boolean, description: False if the old sequencer fell silent}
        instant: {$ref: "#/components/schemas/Long", description: "The latest instant"}
        oldest_instant: {$ref: "#/components/schemas/Long", description: "The oldest instant that can still be read"}
        restored_instant: {$ref: "#/components/schemas/Long", description: "If the store was ever restored, where instants went on after the last time"}
        skipped:
          type: array
          description: The instants that retained restarts of the whole cluster have passed over
          items:
            type: object
            properties:
              after: {$ref: "#/components/schemas/Long"}
              before: {$ref: "#/components/schemas/Long"}
        files: {$ref: "#/components/schemas/Long", description: "The data files at the latest instant"}
        stored_rows: {$ref: "#/components/schemas/Long", description: "Replaced rows count until they are compacted"}
        bytes: {$ref: "#/components/schemas/Long", description: "The size of those files"}
        retained_bytes: {$ref: "#/components/schemas/Long", description: "The size of the data files that only older instants need"}
        unsettled_keys: {$ref: "#/components/schemas/Long", description: "The keys of commits that are not settled yet"}
        guessed_columns: {type: array, items: {type: string}, description: "Those whose types were or may have been taken from a file, and not declared since"}
        expected_columns: {type: [integer, "null"], description: "How many of the first columns a file must have. Null if that was never set."}
        ignored_folders: {type: array, items: {type: string}, description: "The names of name=value folders that hold no value of the rows"}
        refuses_missing_columns: {type: boolean, description: "The owner requires those columns of all input, also while the table is empty."}
        unchecked_keys: {type: boolean, description: "Whether rows may share a record key. Iceberg clients are then told of no key."}
        follows:
          type: object
          additionalProperties: false
          properties:
            catalog: {type: string}
            source: {type: string}
            delta: {type: string}
            zone: {type: string}
            snapshot_id: {type: [integer, "null"], format: int64}
            lag_seconds: {type: [number, "null"]}
            problem: {type: [string, "null"]}
        sequencer: {type: [string, "null"], description: "The URL of the server that orders its commits. Null while it rests or changes hands."}
        indexes: {type: array, items: {$ref: "#/components/schemas/Index"}}
    Index:
      type: object
      additionalProperties: false
      required: [name, columns, layout, state, reason, rows_done, rows_total, plan_instant, ready_instant, lock_ms]
      properties:
        name: {type: string}
        columns: {$ref: "#/components/schemas/Texts"}
        include: {$ref: "#/components/schemas/Texts"}
        layout: {type: string, enum: [sorted, hash]}
        max_rows_per_second: {type: [integer, "null"], format: int64}
        state: {type: string, enum: [building, ready, failed]}
        reason: {type: [string, "null"], description: "Why it failed, or why its build is delayed"}
        phase: {type: string, description: "While it is building"}
        rows_done: {$ref: "#/components/schemas/Long", description: "Rows that the backfill has sorted"}
        rows_merged: {$ref: "#/components/schemas/Long", description: "Rows that it has also merged"}
        rows_total: {$ref: "#/components/schemas/Long", description: "The rows of the whole backfill"}
        plan_instant: {$ref: "#/components/schemas/Long", description: "The instant of the first locked step"}
        plan_time: {type: string, format: date-time}
        ready_instant: {type: [integer, "null"], format: int64, description: "The instant of the second"}
        duplicate_keys: {type: [integer, "null"], format: int64, description: "On a record-key index, the rows of the first import that repeat another's key. Null until they are counted."}
        debt_files: {$ref: "#/components/schemas/Long", description: "Files that no run covers yet, which lookups scan"}
        runs: {$ref: "#/components/schemas/Long"}
        bytes: {$ref: "#/components/schemas/Long", description: "Its size on the store"}
        pinned_bytes: {$ref: "#/components/schemas/Long", description: "The sorted pieces that the build holds until they are merged"}
        lock_ms:
          type: object
          additionalProperties: false
          required: [plan, final]
          properties:
            plan: {type: [number, "null"]}
            final: {type: [number, "null"]}
    Node:
      type: object
      additionalProperties: false
      required: [name, role]
      properties:
        name: {type: string}
        role: {type: string, enum: [server, worker]}
        url: {type: string}
        up: {type: boolean}
        set_aside: {type: [string, "null"], description: Why a worker gets no tasks for now}
        release: {type: string}
        feature_level: {type: integer}
        first_heard: {type: string, format: date-time}
        last_heard: {type: string, format: date-time}
    Event:
      type: object
      additionalProperties: false
      required: [instant, time, kind, detail, files, rows]
      properties:
        instant: {$ref: "#/components/schemas/Long"}
        time: {type: string, format: date-time}
        kind: {type: string}
        detail: {type: string}
        caller: {type: [string, "null"], description: The name of the token that asked for it}
        files: {$ref: "#/components/schemas/Long"}
        ignored: {$ref: "#/components/schemas/Long", description: "A commit's rows and deletes that latest_by found too old"}
        rows: {$ref: "#/components/schemas/Long"}
    Latency:
      type: object
      additionalProperties: false
      required: [commits, p99_ms]
      properties:
        time_ms: {$ref: "#/components/schemas/Long"}
        commits: {$ref: "#/components/schemas/Long"}
        p99_ms: {type: [number, "null"]}
    Lookup:
      description: Exactly one of equals, in, prefix, contains, from/to and is_null. A value for several columns is an array.
        An object whose only field is base64 stands for those bytes, or for the text that they spell.
        One whose only field is number stands for a number that JSON lacks, such as NaN.
      type: object
      additionalProperties: false
      properties:
        equals: {}
        in: {type: array, items: {}}
        prefix: {}
        from: {description: Inclusive}
        above: {description: "In place of from, and exclusive"}
        to: {description: Exclusive}
        through: {description: "In place of to, and inclusive"}
        unbounded: {type: boolean, const: true, description: "A range with no ends, which has every value but null. No end may be null."}
        contains: {description: Text that a value has anywhere in it}
        is_null: {type: boolean, const: true}
        at: {$ref: "#/components/schemas/Long"}
        at_time: {type: string, format: date-time}
        snapshot_id: {type: [integer, string], format: int64, description: For a followed table}
        max_lag_ms: {type: integer, format: int64, minimum: 0, description: The read may lack the commits of this last while}
        columns: {$ref: "#/components/schemas/Texts"}
        limit: {$ref: "#/components/schemas/Long"}
        after: {type: string, description: The next of an earlier reply}
        order: {type: string, enum: [index, address]}
        descending: {type: boolean}
        count: {type: boolean}
        addresses: {type: boolean}
        explain: {type: boolean}
    Filter:
      description: One of and, or and not, or a column with one of a lookup's conditions. Nulls are treated as in SQL.
      type: object
      additionalProperties: false
      properties:
        and: {type: array, items: {$ref: "#/components/schemas/Filter"}}
        or: {type: array, items: {$ref: "#/components/schemas/Filter"}}
        not: {$ref: "#/components/schemas/Filter"}
        column: {type: string, description: Any term that an index takes}
        equals: {}
        in: {type: array, items: {}}
        prefix: {}
        from: {description: Inclusive}
        above: {description: "In place of from, and exclusive"}
        to: {description: Exclusive}
        through: {description: "In place of to, and inclusive"}
        unbounded: {type: boolean, const: true, description: "A range with no ends, which has every value but null. No end may be null."}
        contains: {description: Text that a value has anywhere in it}
        is_null: {type: boolean, const: true}
    Query:
      type: object
      additionalProperties: false
      properties:
        where: {$ref: "#/components/schemas/Filter"}
        order_by:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [column]
            properties:
              column: {type: string}
              descending: {type: boolean}
        limit_by:
          description: Keeps the first rows for each value of the columns
          type: object
          additionalProperties: false
          required: [columns, limit]
          properties:
            columns: {$ref: "#/components/schemas/Texts"}
            limit: {$ref: "#/components/schemas/Long"}
        scan: {type: boolean, description: Allows a query that no index narrows}
        at: {$ref: "#/components/schemas/Long"}
        at_time: {type: string, format: date-time}
        snapshot_id: {type: [integer, string], format: int64, description: For a followed table}
        max_lag_ms: {type: integer, format: int64, minimum: 0, description: The read may lack the commits of this last while}
        columns: {$ref: "#/components/schemas/Texts"}
        limit: {$ref: "#/components/schemas/Long"}
        after: {type: string, description: The next of an earlier reply}
        count: {type: boolean}
        addresses: {type: boolean}
        explain: {type: boolean}
    Rows:
      description: A read that counts has count in place of columns and rows.
      type: object
      additionalProperties: false
      required: [instant, stats]
      properties:
        instant: {$ref: "#/components/schemas/Long"}
        columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
        rows: {type: array, items: {type: object}}
        count: {$ref: "#/components/schemas/Long"}
        next: {type: string}
        explain: {$ref: "#/components/schemas/Texts"}
        stats:
          type: object
          additionalProperties: false
          required: [index_reads, data_reads, files_scanned]
          properties:
            index_reads: {$ref: "#/components/schemas/Long"}
            data_reads: {$ref: "#/components/schemas/Long"}
            files_scanned: {$ref: "#/components/schemas/Long"}
            indexes: {$ref: "#/components/schemas/Texts"}
    Stats:
      type: object
      additionalProperties: false
      required: [name, roles, pid, cores, cpu_seconds, peak_memory_bytes, heap_used_bytes, cache_bytes, store]
      properties:
        name: {type: string}
        roles: {$ref: "#/components/schemas/Texts"}
        pid: {$ref: "#/components/schemas/Long"}
        cores: {$ref: "#/components/schemas/Long"}
        cpu_seconds: {type: number}
        peak_memory_bytes: {$ref: "#/components/schemas/Long"}
        heap_used_bytes: {$ref: "#/components/schemas/Long"}
        threads: {type: integer}
        catalog_loads: {$ref: "#/components/schemas/Long"}
        cache_bytes: {$ref: "#/components/schemas/Long"}
        jobs:
          type: object
          description: What each kind of background job has cost
          additionalProperties:
            type: object
            properties:
              cpu_seconds: {type: number}
              requests: {type: integer, format: int64}
              bytes: {type: integer, format: int64}
        backfill_rows: {$ref: "#/components/schemas/Long"}
        bytes_from_peers: {$ref: "#/components/schemas/Long"}
        store:
          type: object
          additionalProperties: false
          required: [requests, bytes_read, bytes_written, by_kind]
          properties:
            requests: {$ref: "#/components/schemas/Long"}
            bytes_read: {$ref: "#/components/schemas/Long"}
            bytes_written: {$ref: "#/components/schemas/Long"}
            by_kind: {type: object}
