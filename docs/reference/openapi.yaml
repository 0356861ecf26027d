openapi: 3.1.0
info:
  title: shardkeep serve
  version: "1"
  description: >-
    The calls of sessions over HTTP/1.1. docs/guides/http.md explains generations, repeats, frames
    and the limits. A parameter that is not listed here is refused.
servers:
  - url: http://127.0.0.1:7480
security: [{}, {token: []}]

paths:
  /v1:
    parameters: [$ref: "#/components/parameters/timeout_ms"]
    get:
      operationId: listRoutes
      summary: Lists the routes. It asks no node, so it shows only that the server is up.
      responses:
        "200":
          description: A line for each route.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Route"}}}
        default: &error {$ref: "#/components/responses/Error"}

  /v1/sessions:
    parameters: [$ref: "#/components/parameters/timeout_ms"]
    get:
      operationId: listSessions
      summary: Lists the names of sessions, in order.
      parameters: [{name: prefix, in: query, schema: {type: string}}]
      responses:
        "200":
          description: A line for each session.
          content:
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/Named", unevaluatedProperties: false}
        default: *error

  /v1/claims:
    parameters: [$ref: "#/components/parameters/timeout_ms"]
    get:
      operationId: listClaims
      summary: Finds the sessions that have one of these labels. It may be 10 s late.
      parameters:
        - {name: owner, in: query, required: true, schema: {type: array, items: {type: string}}}
      responses:
        "200":
          description: A line for each session.
          content:
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/Claim", unevaluatedProperties: false}
        default: *error

  /v1/sessions/{name}:
    parameters: &session
      - $ref: "#/components/parameters/name"
      - $ref: "#/components/parameters/timeout_ms"
    put:
      operationId: create
      summary: Creates an empty session, which the caller owns.
      parameters: &options
        - &owner {name: owner, in: query, description: The caller's label., schema: {type: string}}
        - {name: critical_first, in: query, schema: {$ref: "#/components/schemas/Count"}}
        - {name: critical_last, in: query, schema: {$ref: "#/components/schemas/Count"}}
        - {name: ttl_ms, in: query, schema: {type: integer, minimum: 0}}
        - {name: evictable, in: query, schema: {type: boolean}}
        - {name: forkable, in: query, schema: {type: boolean}}
      responses: {"201": &described {$ref: "#/components/responses/Session"}, default: *error}
    get:
      operationId: describe
      summary: Describes a session, and fences nobody.
      parameters: [&if {$ref: "#/components/parameters/condition"}]
      responses: {"200": *described, default: *error}
    delete:
      operationId: delete
      summary: Fences the owner and deletes the session, whatever its generation.
      responses: {"200": &done {$ref: "#/components/responses/Done"}, default: *error}

  /v1/sessions/{name}/resume:
    parameters: *session
    post:
      operationId: resume
      summary: Takes the session over. With a generation, it does so only if that is still the session's.
      parameters: [*if, *owner]
      responses: {"200": *described, default: *error}

  /v1/sessions/{name}/release:
    parameters: *session
    post:
      operationId: release
      summary: Clears the owner's label.
      parameters: [&mine {$ref: "#/components/parameters/generation"}]
      responses: {"200": *done, default: *error}

  /v1/sessions/{name}/blocks:
    parameters: *session
    post:
      operationId: append
      summary: Appends the body as one block, or cut into many. A repeat appends nothing more.
      parameters:
        - *mine
        - name: index
          in: query
          required: true
          description: That of the first new block, which is the session's length.
          schema: {$ref: "#/components/schemas/Count"}
        - {name: block_name, in: query, description: For the first new block., schema: {type: string}}
        - &pin {name: critical, in: query, description: Pins the blocks., schema: {type: boolean}}
        - name: block_bytes
          in: query
          description: Cuts a body of any length into blocks of this size. That is not atomic.
          schema: {type: integer, minimum: 1, maximum: 16777216}
      requestBody: &bytes {content: {application/octet-stream: {}}}
      responses: {"200": &written {$ref: "#/components/responses/Written"}, default: *error}
    get:
      operationId: listBlocks
      summary: Describes the blocks, without their bytes.
      parameters: [*if]
      responses: &blocks
        "200":
          description: A line for each block.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Block"}}}
        default: *error

  /v1/sessions/{name}/blocks/{index}:
    parameters:
      - $ref: "#/components/parameters/name"
      - &index {name: index, in: path, required: true, schema: {$ref: "#/components/schemas/Count"}}
      - $ref: "#/components/parameters/timeout_ms"
    put:
      operationId: write
      summary: Replaces a block. It keeps its name, and its pin unless that is given.
      parameters: [*mine, *pin]
      requestBody: *bytes
      responses: {"200": *written, default: *error}
    get:
      operationId: read
      summary: Reads the latest acknowledged version of a block.
      parameters: [*if]
      responses: &block
        "200":
          description: Its bytes.
          headers: {Shardkeep-Version: {required: true, schema: {$ref: "#/components/schemas/Digits"}}}
          content: {application/octet-stream: {}}
        default: *error

  /v1/sessions/{name}/commit:
    parameters: *session
    post:
      operationId: commit
      summary: Truncates, overwrites and appends, in that order, and all or none of it.
      parameters:
        - *mine
        - name: truncate
          in: query
          description: The number of blocks to keep.
          schema: {$ref: "#/components/schemas/Count"}
        - name: index
          in: query
          description: That of the first append. It is required if there is one, and no truncation.
          schema: {$ref: "#/components/schemas/Count"}
      requestBody:
        description: >-
          A frame for each block: a line of JSON, and then `size` bytes. The line may have
          `critical`, and either the `index` of a block to overwrite or the `name` of a new one.
        content: {application/octet-stream: {}}
      responses: {"200": *written, default: *error}

  /v1/sessions/{name}/frames:
    parameters: *session
    get:
      operationId: streamFrames
      summary: Streams blocks, as they were at one moment, with their descriptions.
      parameters:
        - *if
        - &first {name: first, in: query, schema: {$ref: "#/components/schemas/Count"}}
        - &end {name: end, in: query, description: It is left out., schema: {$ref: "#/components/schemas/Count"}}
        - &only {name: critical, in: query, description: Only critical blocks., schema: {type: boolean}}
        - &skip {name: skip_lost, in: query, description: A lost block gets an empty frame., schema: {type: boolean}}
      responses: &frames
        "200":
          description: >-
            For each block a line that is a Block, and then `size` bytes. After a failure comes a
            line that is an Error, and the connection is cut.
          content: {application/octet-stream: {}}
        default: *error

  /v1/sessions/{name}/bytes:
    parameters: *session
    get:
      operationId: streamBytes
      summary: Streams blocks, as they were at one moment, one straight after another.
      parameters: [*if, *first, *end, *only]
      responses: &stream
        "200":
          description: The bytes. After a failure the connection is cut.
          content: {application/octet-stream: {}}
        default: *error

  /v1/sessions/{name}/changes:
    parameters: *session
    get:
      operationId: follow
      summary: Follows a session until the caller hangs up.
      responses:
        "200":
          description: >-
            A line that describes the session, and then one with `indexes` for each change. An empty
            line comes after 10 s without one. After a line that is an Error, the connection is cut.
          content:
            application/x-ndjson:
              schema:
                oneOf: [$ref: "#/components/schemas/Session", $ref: "#/components/schemas/Error"]
        default: *error

  /v1/sessions/{name}/snapshots:
    parameters: *session
    post:
      operationId: takeSnapshot
      summary: Takes a snapshot of a forkable session. A repeat takes another.
      parameters:
        - *if
        - {name: label, in: query, schema: {type: string}}
        - name: keep_last
          in: query
          description: Drops the oldest beyond this number. It needs the owner's generation.
          schema: {type: integer, minimum: 1, maximum: 1024}
      responses:
        "201":
          description: The snapshot.
          content: {application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}}
        default: *error
    get:
      operationId: listSnapshots
      summary: Lists the snapshots, oldest first.
      responses:
        "200":
          description: A line for each snapshot.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Snapshot"}}}
        default: *error

  /v1/sessions/{name}/snapshots/{snapshot}:
    parameters: &snapshot
      - $ref: "#/components/parameters/name"
      - &id {name: snapshot, in: path, required: true, schema: {$ref: "#/components/schemas/Digits"}}
      - $ref: "#/components/parameters/timeout_ms"
    delete:
      operationId: drop
      summary: Drops a snapshot. Its forks keep their blocks.
      responses: {"200": *done, default: *error}

  /v1/sessions/{name}/snapshots/{snapshot}/forks/{child}:
    parameters:
      - $ref: "#/components/parameters/name"
      - *id
      - {name: child, in: path, required: true, schema: {type: string}}
      - $ref: "#/components/parameters/timeout_ms"
    put:
      operationId: fork
      summary: Creates a session that starts with the snapshot's blocks, and that the caller owns.
      parameters: *options
      responses: {"201": *described, default: *error}

  /v1/sessions/{name}/snapshots/{snapshot}/rewind:
    parameters: *snapshot
    post:
      operationId: rewind
      summary: Gives the session the snapshot's blocks again, as one commit.
      parameters: [*mine]
      responses: {"200": *written, default: *error}

  /v1/sessions/{name}/snapshots/{snapshot}/blocks:
    parameters: *snapshot
    get: {operationId: listBlocksOfSnapshot, responses: *blocks}

  /v1/sessions/{name}/snapshots/{snapshot}/blocks/{index}:
    parameters:
      - $ref: "#/components/parameters/name"
      - *id
      - *index
      - $ref: "#/components/parameters/timeout_ms"
    get: {operationId: readSnapshot, responses: *block}

  /v1/sessions/{name}/snapshots/{snapshot}/frames:
    parameters: *snapshot
    get: {operationId: streamFramesOfSnapshot, parameters: [*first, *end, *only, *skip], responses: *frames}

  /v1/sessions/{name}/snapshots/{snapshot}/bytes:
    parameters: *snapshot
    get: {operationId: streamBytesOfSnapshot, parameters: [*first, *end, *only], responses: *stream}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: From `shardkeep token`. A secure cluster requires it.}

  parameters:
    name: {name: name, in: path, required: true, description: Up to 255 bytes., schema: {type: string}}
    timeout_ms:
      name: timeout_ms
      in: query
      description: The default is the server's --timeout. In a long body it applies to each step.
      schema: {type: integer, minimum: 1, maximum: 600000}
    generation:
      name: Shardkeep-Generation
      in: header
      required: true
      description: The caller's, from the latest answer that had this header.
      schema: {$ref: "#/components/schemas/Digits"}
    condition:
      name: Shardkeep-Generation
      in: header
      description: The request fails if the session has passed to somebody else.
      schema: {$ref: "#/components/schemas/Digits"}

  responses:
    Session:
      description: The session.
      headers: &generation {Shardkeep-Generation: {schema: {$ref: "#/components/schemas/Digits"}}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Session"}}}
    Written:
      description: The write is safe. `length` is the session's number of blocks.
      headers: {Shardkeep-Generation: {required: true, schema: {$ref: "#/components/schemas/Digits"}}}
      content:
        application/json:
          schema:
            required: [length]
            properties:
              length: {$ref: "#/components/schemas/Count"}
              unprotected:
                type: boolean
                description: >-
                  Only after a truncation that has brought blocks back into the critical window.
                  They survive only what bulk blocks do, until repair has added their parity.
            additionalProperties: false
    Done:
      description: It is done.
      headers: *generation
      content: {application/json: {schema: {type: object, maxProperties: 0}}}
    Error:
      description: docs/reference/errors.md says what to do about each code.
      headers: *generation
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    Count: {type: integer, minimum: 0, maximum: 4194304}
    Digits: {type: string, pattern: "^[0-9]+$", description: A number of up to 64 bits.}
    Named:
      type: object
      description: A name or label that is not UTF-8 comes percent-encoded, under a key of its own.
      properties: {name: {type: string}, name_encoded: {type: string}}
    Claim:
      $ref: "#/components/schemas/Named"
      properties:
        owner: {type: string}
        owner_encoded: {type: string}
        generation: {$ref: "#/components/schemas/Digits"}
    Session:
      $ref: "#/components/schemas/Claim"
      required: [generation, length, critical_first, critical_last, ttl_ms, evictable, forkable]
      properties:
        length: {$ref: "#/components/schemas/Count"}
        critical_first: {type: integer}
        critical_last: {type: integer}
        ttl_ms: {type: integer}
        evictable: {type: boolean}
        forkable: {type: boolean}
        recovered:
          description: The session has been recovered after the loss of its end.
          required: [number, writes_may_be_missing]
          properties:
            number: {type: integer}
            blocks: {$ref: "#/components/schemas/Count"}
            writes_may_be_missing: {type: boolean}
          additionalProperties: false
        indexes: {type: array, items: {$ref: "#/components/schemas/Count"}}
      unevaluatedProperties: false
    Block:
      $ref: "#/components/schemas/Named"
      required: [index, size, critical, version]
      properties:
        index: {$ref: "#/components/schemas/Count"}
        size: {type: integer}
        critical: {type: boolean}
        version: {$ref: "#/components/schemas/Digits"}
        lost: {enum: [lost, lost_for_now]}
      unevaluatedProperties: false
    Snapshot:
      required: [id, blocks]
      properties:
        id: {$ref: "#/components/schemas/Digits"}
        blocks: {$ref: "#/components/schemas/Count"}
      patternProperties: {"^(session|label)(_encoded)?$": {type: string}}
      additionalProperties: false
    Route:
      required: [method, path, takes]
      properties: {method: {type: string}, path: {type: string}, takes: {type: array, items: {type: string}}}
      additionalProperties: false
    Error:
      description: If the session has another generation, this names that and its owner, unless a recovery may have lost the caller's writes.
      $ref: "#/components/schemas/Claim"
      required: [error, message]
      properties:
        error:
          enum: [invalid, not_found, exists, lost, lost_for_now, unavailable, in_doubt, fenced, full, denied, conflict]
        message: {type: string}
        overloaded: {const: true}
        expired: {const: true}
        lost_blocks: {type: array, items: {$ref: "#/components/schemas/Count"}}
      unevaluatedProperties: false
