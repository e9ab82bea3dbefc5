openapi: 3.1.0
info:
  title: vdarray admin API
  version: "1"
  description: >-
    Both controllers serve every path. Drives serve /metrics and /v1/log. Prefer a controller whose status has
    is_serving. A change that is answered with 503 may have been applied. A request that can destroy or expose data,
    stop a node or undo a later change must name the state that it is based on, and gets 428 otherwise. This keeps a
    request that the network has delayed from overriding a later one. Each operation lists the headers that it needs.
    Sending both Base-Catalog-Version and Base-Status-Id with every change is always correct. After a 412, nothing was
    changed: get the status and send the request again.
  license: {name: Apache-2.0, identifier: Apache-2.0}
security: [{token: []}]

paths:
  /v1/status:
    get:
      operationId: getStatus
      summary: The array as this controller sees it.
      responses:
        "200": {description: The status., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes:
    get:
      operationId: listVolumes
      summary: List the volumes.
      responses: &volumes_responses
        "200":
          description: The volumes, in order of creation.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Volume"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createVolumes
      summary: Create volumes, all or none.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [names, size_bytes]
              properties:
                names: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Name"}}
                size_bytes: {type: integer, minimum: 4096, description: Rounded up to a multiple of 512.}
                group: {type: string, description: Volumes of one group share a shard.}
      responses: *volumes_responses
  /v1/volumes/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    patch:
      operationId: changeVolume
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Grow a volume, or set its limits.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              minProperties: 1
              properties:
                size_bytes: {type: integer, description: At least the current size.}
                iops_limit: {type: integer, minimum: 0}
                bandwidth_limit: {type: integer, minimum: 0}
      responses:
        "200": {description: The volume., content: {application/json: {schema: {$ref: "#/components/schemas/Volume"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteVolume
      summary: Delete a volume and its data.
      parameters:
        - {name: id, in: query, description: "The volume's id. A volume with another id gives 412.", schema: {type: integer}}
        - {name: Base-Catalog-Version, in: header, description: Required without id., schema: {type: integer}}
        - {name: force, in: query, description: Delete it although it is attached., schema: {type: boolean}}
      responses: &empty_responses
        "200": {description: Done., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/holds:
    get:
      operationId: listHolds
      summary: List the holds.
      responses: &hold_responses
        "200":
          description: The holds, oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Holds"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addHold
      summary: Start a hold of every write acknowledged so far. It can be used once its state is active.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [name], properties: {name: {$ref: "#/components/schemas/Name"}}}
      responses: *hold_responses
  /v1/holds/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    delete:
      operationId: releaseHold
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Start the release of a hold.
      responses: *empty_responses
  /v1/hosts:
    get:
      operationId: listHosts
      summary: List the hosts.
      responses:
        "200":
          description: The hosts, in order of name.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Host"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addHost
      summary: Register a host by its NQN, its addresses, or both.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {$ref: "#/components/schemas/Name"}
                nqn: {type: string, maxLength: 223}
                addresses: {type: array, maxItems: 16, items: {type: string}}
                multi_conn: {$ref: "#/components/schemas/MultiConn"}
      responses: &host_responses
        "200": {description: The host., content: {application/json: {schema: {$ref: "#/components/schemas/Host"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get: {operationId: getHost, summary: Describe a host., responses: *host_responses}
    patch:
      operationId: changeHost
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Set a host's NBD mode. A change closes its NBD connections.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [multi_conn], properties: {multi_conn: {$ref: "#/components/schemas/MultiConn"}}}
      responses: *host_responses
    delete:
      operationId: removeHost
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Remove a host and its grants.
      responses: *empty_responses
  /v1/hosts/{name}/grant:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: grantVolumes
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Let a host use volumes.
      requestBody: {$ref: "#/components/requestBodies/VolumeNames"}
      responses: *host_responses
  /v1/hosts/{name}/revoke:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: revokeVolumes
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Withdraw a host's access to volumes.
      requestBody: {$ref: "#/components/requestBodies/VolumeNames"}
      responses: *host_responses
  /v1/nbd-sessions:
    get:
      operationId: listNbdSessions
      summary: List the NBD clients that are connected or may reconnect.
      responses: &session_responses
        "200":
          description: The sessions, in order of export name.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/NbdSession"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nbd-sessions/clear:
    post:
      operationId: clearNbdSessions
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Remove and return outdated sessions, so that their export names can be opened. Stop their clients first.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [client]
              properties:
                client: {type: string, description: A host name or an IP address.}
                volumes: {type: array, items: {$ref: "#/components/schemas/Name"}, description: "Empty or absent: all."}
      responses: *session_responses
  /v1/verifications:
    post:
      operationId: startVerification
      summary: Have every drive verify and repair both copies of its strips. Replaces a running verification.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties: {is_quick: {type: boolean, description: Compare only the names and sizes of the copies.}}
      responses: &verification_responses
        "200":
          description: The verification. Poll it until is_running is false.
          content: {application/json: {schema: {$ref: "#/components/schemas/Verification"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/verifications/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get: {operationId: getVerification, summary: Describe the verification with this id., responses: *verification_responses}
  /v1/array/adopt-bucket:
    post:
      operationId: adoptBucket
      parameters:
        - {$ref: "#/components/parameters/BaseCatalogVersion"}
        - {$ref: "#/components/parameters/BaseStatusId"}
        - {name: force, in: query, description: Adopt it although the local disks lack data., schema: {type: boolean}}
      summary: Accept the empty bucket that every node reaches. Refused while a drive reaches the array's bucket.
      requestBody: {$ref: "#/components/requestBodies/Empty"}
      responses: *empty_responses
  /v1/controller/drain:
    post:
      operationId: drainController
      parameters:
        - {$ref: "#/components/parameters/BaseStatusId"}
        - {name: force, in: query, description: Drain it although a host has no other path., schema: {type: boolean}}
      summary: Start moving this controller's shards to its peer. Poll the status until its state is drained.
      requestBody: {$ref: "#/components/requestBodies/Empty"}
      responses: *empty_responses
  /v1/controller/resume:
    post:
      operationId: resumeController
      parameters: [{$ref: "#/components/parameters/BaseStatusId"}]
      summary: Cancel this controller's drain.
      requestBody: {$ref: "#/components/requestBodies/Empty"}
      responses: *empty_responses
  /v1/controller/force-takeover:
    post:
      operationId: forceTakeover
      parameters: [{$ref: "#/components/parameters/BaseStatusId"}]
      summary: Proceed with 5 restarted drives per group, or without the bucket. Loses acknowledged writes if one has an old log device.
      description: Refused unless the status has can_force_takeover. Also accepts the copied log devices and lost records that the status reports.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                drop_later_writes: {type: boolean, description: Give up the intact writes after a lost record if they cannot be kept.}
      responses: *empty_responses
  /v1/array/expand:
    post:
      operationId: expandArray
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Add whole drive groups of blank, running drives. Adds all or none, and can be repeated.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [drives]
              properties:
                drives:
                  type: array
                  description: The array's drives in order, of which only the names count, and then the new ones.
                  maxItems: 224
                  items:
                    type: object
                    required: [name, host]
                    properties:
                      name: {type: string}
                      host: {type: string}
                      admin_port: {type: integer, default: 8440}
                      log_port: {type: integer, default: 7500}
                      bulk_port: {type: integer, default: 7501}
      responses:
        "200":
          description: The drives are in use. Logs and data move in the background.
          content:
            application/json:
              schema: {type: object, properties: {added_drive_count: {type: integer}, drive_count: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/config:
    get:
      operationId: getConfig
      summary: This controller's settings that are not defaults. Contains no secret.
      responses:
        "200":
          description: The settings.
          content: {application/json: {schema: {type: object, properties: {toml: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/log:
    get:
      operationId: getLog
      summary: The last 2,000 lines of this node's log.
      responses:
        "200": {description: The lines., content: {application/json: {schema: {type: array, items: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: This node's metrics.
      security: []
      responses:
        "200": {description: The Prometheus text format., content: {text/plain: {schema: {type: string}}}}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The content of admin.token_file.}
  parameters:
    Name: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    BaseCatalogVersion:
      name: Base-Catalog-Version
      in: header
      required: true
      description: >-
        The catalog_version of a status. Gives 412 if one of the request's names may have changed since that version,
        and at the latest after about 30 s. It is optional for the creation of volumes, hosts and holds.
      schema: {type: integer}
    BaseStatusId:
      name: Base-Status-Id
      in: header
      required: true
      description: >-
        The status_id of a status of the same controller. Gives 412 after 10 s, after another request that needs this
        header, and after a restart.
      schema: {type: integer}
  requestBodies:
    Empty: {required: true, content: {application/json: {schema: {type: object}}}}
    VolumeNames:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [volumes]
            properties: {volumes: {type: array, items: {$ref: "#/components/schemas/Name"}}}
  responses:
    Error:
      description: >-
        400: invalid value or unknown field. 401: missing or wrong token. 404: no such name or path. 409: refused in
        the current state. 412: Base-Catalog-Version or Base-Status-Id is outdated. 413: body over 1 MiB.
        428: one of those headers is required. 503: the catalog, or a shard that must confirm the change, is unavailable.
      content: {application/json: {schema: {type: object, required: [error], properties: {error: {type: string}}}}}
  schemas:
    Name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"}
    Volume:
      type: object
      properties:
        name: {$ref: "#/components/schemas/Name"}
        size_bytes: {type: integer}
        allocated_bytes: {type: integer, description: Flushed blocks that have not been discarded.}
        stored_bytes: {type: integer, description: "Those blocks after compression, without parity."}
        owner: {type: [string, "null"], description: The controller that owns its shard. Null during takeover.}
        id: {type: integer, description: Never reused.}
        shard: {type: integer}
        group: {type: string}
        iops_limit: {type: integer, description: "Requests per second and controller. 0: no limit."}
        bandwidth_limit: {type: integer, description: "Bytes per second and controller. 0: no limit."}
        is_attached: {type: boolean}
    Holds:
      type: array
      items:
        type: object
        properties:
          name: {$ref: "#/components/schemas/Name"}
          qualified_name: {type: string, description: NAME@CREATION_TIME selects this hold in a copy of the bucket.}
          state: {enum: [pending, active, partial, releasing]}
          creation_time: {type: string, format: date-time}
    Host:
      type: object
      properties:
        name: {$ref: "#/components/schemas/Name"}
        nqn: {type: string}
        addresses: {type: array, items: {type: string}}
        multi_conn: {$ref: "#/components/schemas/MultiConn"}
        volumes: {type: array, items: {type: string}, description: The granted volumes.}
        connect_commands: {type: array, items: {type: string}, description: Empty without an NQN.}
    MultiConn:
      type: boolean
      default: false
      description: Whether several NBD connections of the host may write to one volume, without fencing each other.
    NbdSession:
      type: object
      properties:
        export_name: {type: string, description: Without a client id or generation.}
        volume_id: {type: integer}
        host: {type: string, description: Empty for a loopback address.}
        address: {type: string}
        connection_count: {type: integer, description: "Open connections, and those that ended without NBD_CMD_DISC."}
        is_outdated: {type: boolean, description: "Its volume or grant has ended, so its host cannot open the export name."}
    Redundancy:
      type: object
      description: The shards' manifests, compared with what the responding drives and the bucket hold.
      properties:
        absent_object_count: {type: integer, description: Live strips that await upload to the bucket.}
        lost_strip_count: {type: integer, description: Live strips without a valid copy that could not be rebuilt.}
        unreadable_segment_count: {type: integer}
        unreadable_volumes: {type: array, items: {type: string}}
        degraded_volumes: {type: array, items: {type: string}, description: Their shard lacks a copy of a strip.}
        wrong_bucket_nodes: {type: array, items: {type: string}, description: They reach another bucket or a stale copy.}
    Verification:
      type: object
      properties:
        id: {type: string}
        is_running: {type: boolean}
        remaining_bytes: {type: integer}
        is_whole: {type: boolean}
        repaired_copy_count: {type: integer}
        errors: {type: array, items: {type: string}, description: "What was not verified, and why."}
        redundancy: {$ref: "#/components/schemas/Redundancy"}
    Status:
      type: object
      properties:
        health:
          enum: [healthy, degraded, stalled]
          description: "healthy: full failure budget and nothing to refill. stalled: some volume's writes wait."
        array_name: {type: string}
        array_id: {type: string, description: The prefix of the array's keys in the bucket.}
        restore:
          type: [object, "null"]
          description: Null unless a restore made the array.
          properties:
            source_array_id: {type: string}
            origin_array_id:
              type: [string, "null"]
              description: The first array of the chain of restores. Null while the catalog has no owner.
            is_drill: {type: boolean, description: Whether the volumes got new NVMe identifiers.}
            is_source_needed: {type: boolean, description: False once every live strip is under the array's prefix.}
        holds: {$ref: "#/components/schemas/Holds"}
        version: {type: string}
        catalog_version: {type: integer, description: For the header Base-Catalog-Version.}
        status_id: {type: integer, description: For the header Base-Status-Id.}
        reported_by: {type: string}
        is_serving: {type: boolean, description: Whether the reporting controller accepts clients.}
        slow_failover_hosts:
          type: array
          items: {type: string}
          description: NVMe hosts whose keep-alive timeout is too long for a failover within 10 s.
        is_redundant: {type: boolean, description: Whether nothing but a lack of capacity makes the array unhealthy.}
        view: {type: integer, description: Increases when a controller becomes the leader or declares its peer failed.}
        can_force_takeover: {type: boolean, description: Whether a forced takeover would bring a shard back.}
        has_copied_logs: {type: boolean, description: Whether it would accept copies of log devices.}
        has_damaged_logs: {type: boolean, description: Whether it would give up records that damage has destroyed.}
        must_drop_later_writes: {type: boolean, description: Whether it needs drop_later_writes for some shard.}
        problems:
          type: array
          description: The most severe first.
          items:
            type: object
            properties:
              severity: {enum: [warning, degraded, stalled]}
              description: {type: string}
              action: {type: string}
        tolerable_failures:
          type: object
          properties:
            controllers: {type: integer}
            drives: {type: integer, description: In the group with the fewest members.}
        capacity:
          type: object
          description: Without parity.
          properties:
            total_bytes: {type: integer}
            used_bytes: {type: integer, description: "Flushed data after compression, including garbage."}
            live_bytes: {type: integer, description: The part that garbage collection last found live.}
            is_low: {type: boolean, description: "The array is nearly full, or full."}
            drive_groups:
              type: array
              items:
                type: object
                properties:
                  total_bytes: {type: integer}
                  used_bytes: {type: integer}
            rebalance_remaining_bytes: {type: integer, description: Data that is due to move to emptier drive groups.}
            provisioned_bytes: {type: integer}
            volume_count: {type: integer}
        object_store:
          type: object
          properties:
            lag_seconds: {type: number, description: The age of the oldest change that a restore would lack.}
            is_restore_point_known: {type: boolean, description: False if lag_seconds omits a shard that has no owner.}
            is_restore_point_stale: {type: boolean, description: Whether the lag is well above store.flush_age.}
            is_unavailable: {type: boolean, description: Whether no serving controller can use the bucket.}
            seconds_until_stall:
              type: [integer, "null"]
              description: How long the current writes could continue without flush until the first shard stalls.
        redundancy: {$ref: "#/components/schemas/Redundancy"}
        traffic:
          type: object
          description: The last complete second. A latency is the higher of the two controllers' values.
          properties:
            reads_per_second: {type: integer}
            writes_per_second: {type: integer}
            read_bytes_per_second: {type: integer}
            write_bytes_per_second: {type: integer}
            read_p99_seconds: {type: number, description: 0 only if no read completed.}
            write_p99_seconds: {type: number, description: 0 only if no write completed.}
            busiest_volumes:
              type: array
              items: {type: object, properties: {name: {type: string}, requests_per_second: {type: integer}}}
        connect_commands: {type: array, items: {type: string}}
        logs_to_move: {type: integer, description: Shards whose logs have yet to move after an expansion.}
        controllers: {type: array, items: {$ref: "#/components/schemas/Controller"}}
        drives: {type: array, items: {$ref: "#/components/schemas/Drive"}}
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
    ObjectStoreAccess:
      type: object
      properties:
        is_failing: {type: boolean, description: Whether some of the node's requests keep failing.}
        error: {type: string, description: Empty unless is_failing.}
        error_count: {type: integer, description: Failed requests since the node started.}
    Controller:
      type: object
      properties:
        name: {type: string}
        state: {enum: [down, standby, up, draining, drained]}
        is_leader: {type: boolean, description: Whether it owns the catalog.}
        shard_count: {type: integer}
        unflushed_bytes: {type: integer}
        replay_remaining_bytes: {type: integer, description: Bytes recovered at a takeover that are neither in memory nor flushed.}
        host: {type: string}
        nbd_port: {type: integer}
        nvme_port: {type: integer}
        single_path_hosts:
          type: array
          items: {type: string}
          description: NVMe hosts that are connected only to this controller, although the other one serves.
        late_percentage: {type: integer, description: How often its network or CPUs have delayed it recently.}
        object_store: {$ref: "#/components/schemas/ObjectStoreAccess"}
        admin_url: {type: string}
    Drive:
      type: object
      description: The numbers of a drive that is down are its last reported ones.
      properties:
        name: {type: string}
        state: {enum: [up, down]}
        activity: {enum: [none, joining, reconciling, refilling]}
        group: {type: integer}
        is_member: {type: boolean, description: Whether it counts toward the quorum of every shard in its group.}
        can_stop: {type: boolean, description: Whether its group stays within the failure budget without it.}
        replacement_obstacle: {type: string, description: Why `drive replace` refuses it. Empty if it does not.}
        log_id: {type: string, description: Changes when the log device is blank.}
        device_id: {type: string, description: Changes when the drive formats a log device. All zeros if a release before 0.6 did.}
        uptime_seconds: {type: number, description: How long its process had run at its last heartbeat.}
        log_used_bytes: {type: integer}
        log_capacity_bytes: {type: integer}
        disk_used_bytes: {type: integer}
        disk_capacity_bytes: {type: integer}
        refill_remaining_bytes: {type: integer}
        refill_remaining_seconds: {type: [integer, "null"]}
        object_store: {$ref: "#/components/schemas/ObjectStoreAccess"}
        repaired_strip_count: {type: integer}
        admin_url: {type: string}
    Shard:
      type: object
      properties:
        shard: {type: integer}
        owner: {type: [string, "null"]}
        epoch: {type: integer}
        worker: {type: integer, description: The index of the owning worker thread.}
        load: {type: integer, description: "Requests per second. A large request counts as several."}
        log_drive_group: {type: integer}
        live_member_count: {type: integer}
        unflushed_bytes: {type: integer}
        live_bytes: {type: integer}
        stored_bytes: {type: integer}
        backpressure: {type: number, description: "0 to 1. At 1, writes wait."}
        is_full: {type: boolean}
