openapi: 3.1.0
info:
  title: vdarray admin API
  version: "1"
  description: >-
    Both controllers serve every path. Drives serve /metrics, /v1/log and /v1/node. Prefer a controller whose status has
    is_serving. A GET needs a token of any role. Every other request is a change, which needs a role that permits it
    and is recorded in the audit log. A change that is answered with 503 may have been applied. A request that can
    destroy or expose data,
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
      parameters: [{$ref: "#/components/parameters/Label"}]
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
                group: {type: string, description: Volumes of one volume group share a shard.}
                labels: {$ref: "#/components/schemas/Labels"}
      responses: *volumes_responses
  /v1/volumes/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      operationId: showVolume
      summary: One volume's statistics and paths. Works during a stall.
      responses:
        "200":
          description: The volume.
          content: {application/json: {schema: {$ref: "#/components/schemas/VolumeDetails"}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: changeVolume
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Rename or grow a volume, or set its limits.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              minProperties: 1
              properties:
                name: {$ref: "#/components/schemas/Name"}
                size_bytes: {type: integer, description: At least the current size.}
                iops_limit: {type: integer, minimum: 0}
                bandwidth_limit: {type: integer, minimum: 0}
                quota_bytes: &quota {type: integer, minimum: 0, description: "Writes fail at this used_bytes. 0: no limit."}
                reserved_bytes: &reservation {type: integer, minimum: 0, description: Space that others cannot take.}
      responses: &volume_responses
        "200": {description: The volume., content: {application/json: {schema: {$ref: "#/components/schemas/Volume"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteVolume
      summary: Delete a volume and its snapshots. It can be undeleted for 24 hours, unless the array is nearly full.
      parameters:
        - {$ref: "#/components/parameters/Force"}
        - name: purge
          in: query
          description: Free its space now.
          schema: {type: boolean}
        - {name: id, in: query, description: "The volume's id. A volume with another id gives 412, and so does one that was undeleted, without Base-Catalog-Version.", schema: {type: integer}}
        - {name: Base-Catalog-Version, in: header, description: Required without id., schema: {type: integer}}
      responses: &empty_responses
        "200": {description: Done., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/deleted-volumes:
    get:
      operationId: listDeletedVolumes
      summary: List the volumes that can be undeleted.
      responses:
        "200":
          description: The volumes, in order of deletion.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/DeletedVolume"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/deleted-volumes/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      operationId: getDeletedVolume
      summary: The last volume that was deleted under this name.
      responses:
        "200": {description: The object., content: {application/json: {schema: {$ref: "#/components/schemas/DeletedVolume"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: purgeVolume
      summary: Free the space of a deleted volume and its snapshots.
      parameters:
        - {name: Base-Catalog-Version, in: header, description: Required without id., schema: {type: integer}}
        - {name: id, in: query, description: "Required if several have that name.", schema: {type: integer}}
      responses: *empty_responses
  /v1/deleted-volumes/{name}/undelete:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: undeleteVolume
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Restore a deleted volume, with its id, snapshots and grants.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                name: {$ref: "#/components/schemas/Name", description: "Default: its previous name."}
                id: {type: integer, description: "Default: the last one of that name."}
      responses:
        "200":
          description: Done.
          content: {application/json: {schema: {$ref: "#/components/schemas/UndeletedVolume"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots:
    get:
      operationId: listSnapshots
      summary: List the snapshots.
      parameters:
        - {name: volume, in: query, description: "Only those of these volumes, separated by commas.", schema: {type: string}}
        - {name: group, in: query, description: Only those of this volume group., schema: {type: string}}
        - {$ref: "#/components/parameters/Label"}
      responses: &snapshots_responses
        "200":
          description: One entry for each volume of each snapshot, oldest first.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createSnapshot
      summary: Take one crash-consistent snapshot of several volumes. It is durable when the request returns.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {$ref: "#/components/schemas/Name"}
                volumes: {type: array, items: {$ref: "#/components/schemas/Name"}}
                group: {type: string, description: "A volume group, in place of volumes."}
                has_all_volumes: {type: boolean, description: In place of volumes.}
                labels: {$ref: "#/components/schemas/Labels"}
                lock_seconds: &lock_seconds
                  type: integer
                  minimum: 1
                  description: For this long, no token can delete the snapshot or its volumes.
      responses: *snapshots_responses
  /v1/snapshots/{name}:
    parameters:
      - name: name
        in: path
        required: true
        description: VOLUME@SNAPSHOT, or SNAPSHOT for all of its volumes if no other snapshot has that name.
        schema: {type: string}
    get:
      operationId: getSnapshot
      summary: One member, or the members of every snapshot of this name.
      responses: *snapshots_responses
    delete:
      operationId: deleteSnapshot
      summary: Delete a snapshot. Its clones remain.
      parameters:
        - {$ref: "#/components/parameters/BaseCatalogVersion"}
        - {$ref: "#/components/parameters/Force"}
      responses: *empty_responses
  /v1/snapshot-deletions:
    post:
      operationId: deleteSnapshots
      summary: Delete several snapshots, all or none.
      parameters:
        - {$ref: "#/components/parameters/BaseCatalogVersion"}
        - {$ref: "#/components/parameters/Force"}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [snapshots]
              properties:
                snapshots: {type: array, minItems: 1, items: {type: string}, description: "VOLUME@SNAPSHOT each, or one SNAPSHOT."}
      responses: *empty_responses
  /v1/snapshots/{name}/lock:
    parameters: [{name: name, in: path, required: true, description: As for a deletion., schema: {type: string}}]
    post:
      operationId: lockSnapshot
      parameters:
        - {$ref: "#/components/parameters/BaseCatalogVersion"}
        - {name: force, in: query, description: Accept VOLUME@SNAPSHOT although it has other volumes., schema: {type: boolean}}
      summary: Lock a snapshot with all its volumes, or extend its lock. This cannot be undone.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [lock_seconds], properties: {lock_seconds: *lock_seconds}}
      responses:
        "200":
          description: Done.
          content:
            application/json: {schema: {type: object, properties: {lock_end_time: {type: string, format: date-time}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/clones:
    post:
      operationId: cloneSnapshot
      summary: Create a writable volume with the contents of a snapshot.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [snapshot, name]
              properties:
                snapshot: {type: string, description: VOLUME@SNAPSHOT.}
                name: {$ref: "#/components/schemas/Name"}
                quota_bytes: *quota
                labels: {$ref: "#/components/schemas/Labels"}
      responses: *volume_responses
  /v1/rollbacks:
    post:
      operationId: rollBackVolumes
      summary: Give volumes the contents and sizes of their snapshots, all or none.
      parameters:
        - {$ref: "#/components/parameters/BaseCatalogVersion"}
        - {$ref: "#/components/parameters/Force"}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [snapshots]
              properties: {snapshots: {type: array, minItems: 1, items: {type: string, description: VOLUME@SNAPSHOT.}}}
      responses: &rollback_responses
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  undo_snapshots: {type: array, items: {type: string}, description: They have the previous contents.}
                  omitted_volumes:
                    type: array
                    items: {type: string}
                    description: The other volumes of the snapshots, which were not rolled back.
        default: {$ref: "#/components/responses/Error"}
  /v1/volume-groups:
    get:
      operationId: listVolumeGroups
      summary: List the volume groups that have members or limits.
      responses:
        "200":
          description: The volume groups, in order of name.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/VolumeGroup"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volume-groups/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      operationId: getVolumeGroup
      summary: One volume group.
      responses:
        "200": {description: The object., content: {application/json: {schema: {$ref: "#/components/schemas/VolumeGroup"}}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: changeVolumeGroup
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Set the quota or the reservation of a volume group.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, minProperties: 1, properties: {quota_bytes: *quota, reserved_bytes: *reservation}}
      responses:
        "200":
          description: The volume group.
          content: {application/json: {schema: {$ref: "#/components/schemas/VolumeGroup"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volume-groups/{name}/clone:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: cloneVolumeGroup
      summary: Clone the members that a snapshot has into a new volume group, all or none.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [snapshot, name]
              properties:
                snapshot: {$ref: "#/components/schemas/Name"}
                name: {$ref: "#/components/schemas/Name", description: The new volume group. Each clone is NAME-VOLUME.}
                labels: {$ref: "#/components/schemas/Labels"}
                quota_bytes: *quota
      responses: *volumes_responses
  /v1/volume-groups/{name}/rollback:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: rollBackVolumeGroup
      summary: Roll back every member. Refused if the snapshot lacks one.
      parameters:
        - {$ref: "#/components/parameters/BaseCatalogVersion"}
        - {$ref: "#/components/parameters/Force"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [snapshot], properties: {snapshot: {$ref: "#/components/schemas/Name"}}}
      responses: *rollback_responses
  /v1/schedules:
    get:
      operationId: listSchedules
      summary: List the schedules of snapshots.
      responses:
        "200":
          description: The schedules, in order of name.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Schedule"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addSchedule
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Add a schedule. One of that name with other settings is replaced only with may_replace.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, interval_seconds, keep_count]
              properties:
                name: {$ref: "#/components/schemas/Name", maxLength: 46}
                volumes: {type: array, items: {$ref: "#/components/schemas/Name"}}
                has_all_volumes: {type: boolean, description: In place of volumes. Includes those created later.}
                group: {type: string, description: "A volume group, in place of volumes. Includes later members."}
                lock_seconds: *lock_seconds
                may_replace: {type: boolean}
                labels: {$ref: "#/components/schemas/Labels"}
                interval_seconds: {type: integer, minimum: 1}
                keep_count: {type: integer, minimum: 1}
      responses:
        "200": {description: The schedule., content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/schedules/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      operationId: getSchedule
      summary: One schedule.
      responses:
        "200": {description: The object., content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeSchedule
      summary: Remove a schedule. Its snapshots remain.
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      responses: *empty_responses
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
    get:
      operationId: getHold
      summary: The newest hold of this name.
      responses:
        "200": {description: The object., content: {application/json: {schema: {$ref: "#/components/schemas/Holds/items"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: releaseHold
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Start the release of a hold.
      responses: *empty_responses
  /v1/hosts:
    get:
      operationId: listHosts
      summary: List the hosts.
      parameters: [{$ref: "#/components/parameters/Label"}]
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
                labels: {$ref: "#/components/schemas/Labels"}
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
      summary: Let a host use volumes, or read snapshots.
      requestBody: {$ref: "#/components/requestBodies/VolumeNames"}
      responses: *host_responses
  /v1/hosts/{name}/revoke:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: revokeVolumes
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Withdraw a host's access to volumes.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Give one of the two fields.
              properties:
                volumes: {type: array, items: {type: string, description: VOLUME or VOLUME@SNAPSHOT.}}
                wwids: {type: array, items: {type: string}, description: Also of deleted volumes. Unknown ones are skipped.}
      responses: *host_responses
  /v1/volumes/{name}/contents:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      operationId: getVolumeContents
      summary: Whether the volume has data. Asks the owner of its shard, and gives 503 if the answer is unknown.
      responses:
        "200":
          description: The answer, which counts every write that was acknowledged before the request.
          content:
            application/json:
              schema:
                type: object
                properties:
                  id: {type: integer}
                  wwid: {type: string}
                  is_blank: {type: boolean, description: "Every byte reads as zero, and no block is lost."}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/labels:
    parameters: [{$ref: "#/components/parameters/Name"}]
    patch:
      operationId: labelVolume
      <<: &label_operation
        summary: Set labels, or remove those whose value is null. Other labels remain.
        parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
        requestBody:
          required: true
          content:
            application/json:
              schema:
                type: object
                properties: {labels: {type: object, additionalProperties: {type: [string, "null"]}}}
        responses:
          "200":
            description: All labels of the object.
            content: {application/json: {schema: {type: object, properties: {labels: {$ref: "#/components/schemas/Labels"}}}}}
          default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{name}/labels:
    parameters: [{$ref: "#/components/parameters/Name"}]
    patch: {operationId: labelHost, <<: *label_operation}
  /v1/snapshots/{name}/labels:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    patch: {operationId: labelSnapshot, <<: *label_operation}
  /v1/schedules/{name}/labels:
    parameters: [{$ref: "#/components/parameters/Name"}]
    patch: {operationId: labelSchedule, <<: *label_operation}
  /v1/apply:
    post:
      operationId: applyState
      summary: Bring the array to a desired state, with all changes or none. An omitted field is left unchanged.
      description: The message of an error starts with the JSON pointer of its cause, if it has one.
      parameters:
        - {$ref: "#/components/parameters/BaseCatalogVersion"}
        - {$ref: "#/components/parameters/Force"}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                volumes:
                  type: array
                  items: {type: object, required: [name]}
                  description: With size_bytes, group, iops_limit, bandwidth_limit, quota_bytes, reserved_bytes and labels.
                groups: {type: array, items: {type: object, required: [name]}, description: With quota_bytes and reserved_bytes.}
                hosts:
                  type: array
                  items: {type: object, required: [name]}
                  description: With nqn, addresses, multi_conn, volumes and labels.
                schedules: {type: array, items: {type: object, required: [name]}, description: "As for addSchedule, without may_replace."}
                prune: {type: boolean, description: "Remove what a non-empty list of objects, or a present list of grants or labels, omits."}
                dry_run: {type: boolean}
      responses:
        "200":
          description: The changes that were made, or that a dry run would make.
          content:
            application/json:
              schema:
                type: object
                properties:
                  dry_run: {type: boolean}
                  summary: {type: string, description: The audit log records it.}
                  changes:
                    type: array
                    items:
                      type: object
                      properties:
                        action: {enum: [create, change, delete, grant, revoke]}
                        kind: {enum: [volume, group, host, schedule]}
                        name: {type: string}
                        details: {type: string, description: For people.}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{name}/add-secret:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: generateHostSecret
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Add one of up to two secrets. New connections of the host must then authenticate.
      requestBody: {required: true, content: {application/json: {schema: {type: object}}}}
      responses:
        "200":
          description: The keys of the secret, which no other reply has.
          content:
            application/json:
              schema:
                type: object
                properties:
                  id: {type: integer}
                  dhchap_secret: {type: string}
                  dhchap_ctrl_secret: {type: string}
                  nbd_user: {type: string}
                  nbd_key: {type: string, description: "A pre-shared key for TLS 1.3, in hexadecimal."}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{name}/remove-secret:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: removeHostSecret
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Remove a secret. If another remains, the connections that used this one are closed.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id]
              properties:
                id: {type: integer}
                disable_authentication: {type: boolean, description: Allow the removal of the last secret.}
      responses: *empty_responses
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
  /v1/nvme-reservations:
    get:
      operationId: listNvmeReservations
      summary: List the volumes that have NVMe registrants.
      responses:
        "200":
          description: The reservations, in order of volume id.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/NvmeReservation"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/nvme-reservation:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      operationId: getNvmeReservation
      summary: Describe a volume's NVMe reservation and registrants.
      responses: &nvme_reservation_responses
        "200":
          description: The state, which is in force.
          content: {application/json: {schema: {$ref: "#/components/schemas/NvmeReservation"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/nvme-reservation/clear:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: clearNvmeReservation
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Remove a volume's NVMe reservation and registrants. Fenced hosts can then write.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties: {generation: {type: integer, description: Fail if the registrants have another generation.}}
      responses: *nvme_reservation_responses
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
  /v1/array/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      parameters:
        - {$ref: "#/components/parameters/BaseCatalogVersion"}
        - {name: force, in: query, description: Ignore nodes that are down., schema: {type: boolean}}
      summary: >-
        Raise the array's feature version to that of the release that every node runs. No node can go back afterwards.
        It can be repeated, and after a 503 it can still complete.
      requestBody: {$ref: "#/components/requestBodies/Empty"}
      responses:
        "200":
          description: The catalog has this feature version.
          content: {application/json: {schema: {type: object, properties: {feature_version: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/array/rotate-key:
    post:
      operationId: rotateKey
      parameters:
        - {$ref: "#/components/parameters/BaseCatalogVersion"}
        - {name: force, in: query, description: Ignore a controller that is down., schema: {type: boolean}}
      summary: >-
        Change to the last key in the key file, once the status shows it in newest_key_ids for both controllers. Then
        poll the status until it has the returned key_id, and is_key_pending is false.
      requestBody: {$ref: "#/components/requestBodies/Empty"}
      responses:
        "200":
          description: The catalog has the new key.
          content: {application/json: {schema: {type: object, properties: {key_id: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/node/load-secret:
    post:
      operationId: loadSecret
      summary: Make this node accept the secret in its array.secret_file, besides those that it has.
      requestBody: {$ref: "#/components/requestBodies/Empty"}
      responses:
        "200":
          description: The node accepts the secret.
          content:
            application/json:
              schema:
                type: object
                properties:
                  secret_id: {type: string, description: Equal on nodes with the same secret.}
                  has_other_secrets: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/node/retire-secrets:
    post:
      operationId: retireSecrets
      summary: Make this node accept only one secret. Every running node must have loaded it first.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [secret_id], properties: {secret_id: {type: string}}}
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
  /v1/requests/expire:
    post:
      operationId: expireRequests
      summary: Refuse with 412 every request that is based on an earlier status. Send it after a change that got no reply.
      description: Covers Base-Catalog-Version on both controllers, and Base-Status-Id on this one.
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
      summary: Proceed with 5 restarted drives per drive group, or without the bucket. Loses acknowledged writes if one has an old log device.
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
  /v1/array/maintenance:
    post:
      operationId: startMaintenance
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: Keep spares from replacing drives for a time. Replaces an earlier announcement.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [duration_seconds]
              properties:
                duration_seconds: {type: integer, minimum: 1, maximum: 604800}
      responses:
        "200":
          description: The change is in force.
          content: {application/json: {schema: {$ref: "#/components/schemas/Maintenance"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: endMaintenance
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      summary: End announced maintenance. Succeeds if there is none.
      responses:
        "200":
          description: The change is in force.
          content: {application/json: {schema: {$ref: "#/components/schemas/Maintenance"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volume-statistics:
    get:
      operationId: listVolumeStatistics
      summary: Rate, bandwidth, latency, space, hosts and path count of every volume. Works during a stall.
      responses:
        "200":
          description: The volumes, in order of creation.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/VolumeStatistics"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/history:
    get:
      operationId: getHistory
      summary: The array's traffic over a period.
      parameters:
        - {name: seconds, in: query, schema: {type: integer, minimum: 1, maximum: 86400, default: 86400}}
        - {name: end_time_ms, in: query, description: "Unix time. Default: now.", schema: {type: integer, minimum: 1}}
      responses:
        "200": {description: The history., content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: listEvents
      summary: One page of the event and audit log.
      parameters:
        - name: count
          in: query
          description: The search stops once it has this many events. A page can have more or fewer.
          schema: {type: integer, minimum: 1, maximum: 10000, default: 100}
        - {name: seconds, in: query, description: Only the events of this period., schema: {type: integer, minimum: 1}}
        - {name: kind, in: query, description: "Only these kinds, separated by commas.", schema: {type: string}}
        - {name: user, in: query, description: Only the requests with this token., schema: {type: string}}
        - {name: page, in: query, description: The next_page of the previous reply., schema: {type: integer}}
      responses:
        "200":
          description: The events, newest first. If an id recurs on a later page, its first version is the current one.
          content:
            application/json:
              schema:
                type: object
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/Event"}}
                  next_page: {type: [integer, "null"]}
                  errors: {type: array, items: {type: string}, description: Why events can be missing.}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: List the tokens.
      responses:
        "200":
          description: The built-in token, and then the others in order of name.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Token"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createToken
      summary: Create a token. Only this reply has its value.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {$ref: "#/components/schemas/Name"}
                role: {enum: [read-only, snapshots, fencing, administrator], default: read-only}
                lifetime_seconds: {type: integer, minimum: 1, description: It also expires with the token that creates it.}
      responses:
        "200": {description: The token., content: {application/json: {schema: {$ref: "#/components/schemas/NewToken"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      operationId: getToken
      summary: One token, without its value.
      responses:
        "200": {description: The object., content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeToken
      summary: Make a token invalid.
      parameters: [{$ref: "#/components/parameters/BaseCatalogVersion"}]
      responses: *empty_responses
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
      summary: This node's metrics. With a token, a controller adds those of each volume.
      security: [{}, {token: []}]
      responses:
        "200": {description: The Prometheus text format., content: {text/plain: {schema: {type: string}}}}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "A named token, or the content of admin.token_file."}
  parameters:
    Name: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    Label: {name: label, in: query, description: Only those with this KEY=VALUE., schema: {type: string}}
    Force: {name: force, in: query, description: Proceed although clients are attached., schema: {type: boolean}}
    BaseCatalogVersion:
      name: Base-Catalog-Version
      in: header
      required: true
      description: >-
        The catalog_version of a status. Gives 412 if one of the request's names may have changed since that version,
        and at the latest after about 30 s. It is optional for the creation of volumes, snapshots, tokens, hosts and holds.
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
            properties: {volumes: {type: array, items: {type: string, description: VOLUME or VOLUME@SNAPSHOT.}}}
  responses:
    Error:
      description: >-
        400: invalid value or unknown field. 401: missing, wrong, revoked or expired token. 403: insufficient role.
        404: no such name or path. 409: refused in the current state. 412: Base-Catalog-Version or Base-Status-Id is
        outdated. 413: body over 1 MiB. 428: one of those headers is required. 503: the catalog, or a shard that must
        confirm the change, is unavailable, or the audit log is full.
      content:
        application/json:
          schema:
            type: object
            required: [error, code]
            properties:
              error: {type: string, description: For people. Its wording can change.}
              code:
                description: Stable. already_applied means that the array is in the requested state.
                enum: [already_applied, invalid_argument, not_found, already_exists, failed_precondition, resource_exhausted,
                       aborted, unauthenticated, permission_denied, unavailable, deadline_exceeded, data_loss, unimplemented,
                       internal]
  schemas:
    Name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"}
    Labels: {type: object, maxProperties: 32, additionalProperties: {type: string, maxLength: 255}}
    Latency:
      type: [number, "null"]
      description: Seconds from a request's arrival at the socket to its reply. Null without a request.
    Traffic:
      type: object
      description: >-
        The requests that succeeded in a period, and those that wait at its end. Discards count as writes. A p99 is the
        higher of the two controllers' values.
      properties: &traffic_properties
        reads_per_second: {type: number}
        read_bytes_per_second: {type: integer}
        read_mean_seconds: {$ref: "#/components/schemas/Latency"}
        read_p99_seconds: {$ref: "#/components/schemas/Latency"}
        read_max_seconds: {$ref: "#/components/schemas/Latency"}
        writes_per_second: {type: number}
        write_bytes_per_second: {type: integer}
        write_mean_seconds: {$ref: "#/components/schemas/Latency"}
        write_p99_seconds: {$ref: "#/components/schemas/Latency"}
        write_max_seconds: {$ref: "#/components/schemas/Latency"}
        waiting_request_count: {type: integer, description: Requests that have arrived and have no reply.}
        throttled_request_count: {type: integer, description: The part that a volume's limit or backpressure delays.}
        oldest_waiting_seconds: {type: [number, "null"], description: Null if no request waits.}
    RankedVolumes:
      type: array
      items:
        type: object
        properties:
          name: {type: string}
          requests_per_second: {type: number}
          traffic: {$ref: "#/components/schemas/Traffic"}
    Volume:
      type: object
      properties: &volume_properties
        name: {$ref: "#/components/schemas/Name"}
        size_bytes: {type: integer}
        allocated_bytes: {type: integer, description: Flushed blocks that have not been discarded.}
        stored_bytes: {type: integer, description: "Those blocks after compression, without parity."}
        used_bytes: {type: integer, description: "With its snapshots, and without what it shares with an older volume."}
        quota_bytes: *quota
        reserved_bytes: *reservation
        owner: {type: [string, "null"], description: The controller that owns its shard. Null during takeover.}
        id: {type: integer, description: Never reused.}
        wwid: {type: string, description: "As in /sys/block/*/wwid. The device is /dev/disk/by-id/nvme-WWID."}
        labels: {$ref: "#/components/schemas/Labels"}
        shard: {type: integer}
        group: {type: string}
        iops_limit: {type: integer, description: "Requests per second and controller. 0: no limit."}
        bandwidth_limit: {type: integer, description: "Bytes per second and controller. 0: no limit."}
        origin: {type: [string, "null"], description: "For a clone, the name that its snapshot had."}
        is_attached: {type: boolean}
    UndeletedVolume:
      type: object
      properties:
        <<: *volume_properties
        released_reservation_bytes: {type: integer, description: "Its reservation if that no longer fits, otherwise 0."}
    VolumeGroup:
      type: object
      properties:
        name: {$ref: "#/components/schemas/Name"}
        volumes: {type: array, items: {type: string}}
        used_bytes: {type: integer}
        quota_bytes: *quota
        reserved_bytes: *reservation
    VolumeStatistics:
      type: object
      properties: &volume_statistics_properties
        <<: *volume_properties
        traffic: {$ref: "#/components/schemas/Traffic", description: The last 5 to 10 seconds.}
        hosts:
          type: array
          items: {type: string}
          description: Those with a grant or a path. An unregistered one is given by its NQN or address.
        path_count: {type: integer}
        snapshot_count: {type: integer}
    VolumeDetails:
      type: object
      properties:
        <<: *volume_statistics_properties
        snapshots: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}
        paths:
          type: array
          description: NBD connections, and NVMe associations whose host sees the volume.
          items:
            type: object
            properties:
              host: {type: string}
              address: {type: string}
              protocol: {enum: [nbd, nvme]}
              controller: {type: string}
    History:
      type: object
      properties:
        start_time: {type: string, format: date-time}
        end_time: {type: string, format: date-time}
        interval_seconds: {type: integer}
        points:
          type: array
          description: Rates are means. A p99 and the waiting figures are those of the interval's worst second.
          items:
            type: object
            properties:
              time: {type: string, format: date-time, description: The start of the interval.}
              traffic: {$ref: "#/components/schemas/Traffic"}
        gaps:
          type: array
          description: The periods without a recording.
          items:
            type: object
            properties: {start_time: {type: string, format: date-time}, end_time: {type: string, format: date-time}}
    Event:
      type: object
      properties:
        id: {type: string}
        time: {type: string, format: date-time}
        kind: {enum: [change, refusal, failure, recovery, takeover, stall, refill, attachment, expiry]}
        user: {type: [string, "null"], description: "The name of the request's token, if it was valid. *: several."}
        address: {type: [string, "null"], description: "The source of the request. *: several."}
        description: {type: string, description: "For a request: its method, path, query and body."}
        result: {type: [string, "null"], description: "For a request: ok, refused: REASON or unknown: REASON."}
        count: {type: integer, description: The number of refusals that the event stands for.}
        last_time: {type: string, format: date-time, description: Of the last of those.}
        controller: {type: string, description: The one that recorded it.}
        is_stored: {type: boolean, description: False while it is only in that controller's memory.}
    Token:
      type: object
      properties: &token_properties
        name: {$ref: "#/components/schemas/Name"}
        role: {enum: [read-only, snapshots, fencing, administrator]}
        expiry_time: {type: [string, "null"], format: date-time}
        creation_time: {type: [string, "null"], format: date-time}
        creator: {type: [string, "null"], description: Null for the built-in token.}
    NewToken:
      type: object
      properties:
        <<: *token_properties
        token: {type: string}
    DeletedVolume:
      type: object
      properties:
        name: {$ref: "#/components/schemas/Name"}
        id: {type: integer}
        wwid: {type: string}
        labels: {$ref: "#/components/schemas/Labels"}
        size_bytes: {type: integer}
        stored_bytes: {type: integer}
        snapshot_count: {type: integer}
        deletion_time: {type: string, format: date-time}
        remaining_seconds: {type: integer, description: Until it is purged. Only time in which the array runs counts.}
    Snapshot:
      type: object
      properties:
        name: {type: string, description: VOLUME@SNAPSHOT.}
        volume: {$ref: "#/components/schemas/Name"}
        snapshot: {$ref: "#/components/schemas/Name"}
        id: {type: integer, description: Shared by the volumes of one snapshot.}
        creation_time: {type: string, format: date-time}
        size_bytes: {type: integer}
        exclusive_bytes:
          type: [integer, "null"]
          description: The flushed, stored bytes that deleting only this would free. Null if its shard does not answer.
        lock_end_time: {type: [string, "null"], format: date-time, description: Null unless it is locked.}
        is_scheduled: {type: boolean}
        namespace_id: {type: [integer, "null"], description: Its NVMe namespace. Null unless a host was granted it.}
        wwid: {type: [string, "null"], description: Likewise.}
        labels: {$ref: "#/components/schemas/Labels"}
        is_attached: {type: boolean}
    Schedule:
      type: object
      properties:
        name: {$ref: "#/components/schemas/Name"}
        volumes: {type: array, items: {type: string}}
        group: {type: string}
        has_all_volumes: {type: boolean}
        interval_seconds: {type: integer}
        keep_count: {type: integer}
        lock_seconds: {type: integer}
        next_time: {type: string, format: date-time}
        labels: {$ref: "#/components/schemas/Labels"}
        is_at_limit: {type: boolean, description: The array has too many snapshots for its next one.}
    Holds:
      type: array
      items:
        type: object
        properties:
          name: {$ref: "#/components/schemas/Name"}
          qualified_name: {type: string, description: NAME@CREATION_TIME selects this hold in a copy of the bucket.}
          state: {enum: [pending, active, partial, releasing]}
          is_verification_cancelled:
            type: boolean
            description: The array became full and needed the space of a volume that this hold kept. The hold is then partial.
          creation_time: {type: string, format: date-time}
    Host:
      type: object
      properties:
        name: {$ref: "#/components/schemas/Name"}
        nqn: {type: string}
        addresses: {type: array, items: {type: string}}
        multi_conn: {$ref: "#/components/schemas/MultiConn"}
        secret_ids: {type: array, items: {type: integer}, description: "If it has one, the host must authenticate."}
        volumes: {type: array, items: {type: string}, description: The granted volumes.}
        namespace_ids:
          type: object
          additionalProperties: {type: integer}
          description: The NVMe namespace id of each granted volume. A grant that follows a revocation has a new one.
        labels: {$ref: "#/components/schemas/Labels"}
        deleted_volumes: {type: array, items: {type: string}, description: An undelete restores these grants.}
        unconfirmed_revocations:
          type: array
          items: {type: string, description: A WWID.}
          description: Revoked volumes to which the host's writes may still be applied. Repeat the revocation.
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
    NvmeReservation:
      type: object
      properties:
        volume: {type: string}
        type:
          type: string
          enum: [none, write-exclusive, exclusive-access, write-exclusive-registrants-only,
                 exclusive-access-registrants-only, write-exclusive-all-registrants, exclusive-access-all-registrants]
        generation: {type: integer, description: "Counts the successful register, preempt and clear commands."}
        registrants:
          type: array
          items:
            type: object
            properties:
              host: {type: string, description: Empty if no host has the registrant's NQN.}
              host_id: {type: string, description: "The NVMe Host Identifier, as a UUID."}
              key: {type: string, description: "In hexadecimal, with the prefix 0x."}
              is_holder: {type: boolean}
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
        encryption:
          type: [object, "null"]
          description: Null until the controller has read the catalog.
          properties:
            state:
              enum: ["off", converting, erasing, "on"]
              description: "converting: earlier data is being encrypted. erasing: the drives erase their free space."
            plaintext_bytes:
              type: integer
              description: An upper bound on the data and the log space with plaintext, without holds. 0 in the state on.
            plaintext_holds: {type: array, items: {type: string}, description: Holds that can keep plaintext in the bucket.}
            key_id: {type: [string, "null"], description: The key that a restart or a restore needs.}
            key_change_time: {type: [string, "null"]}
            is_key_pending: {type: boolean, description: True while a restore could still need the previous key.}
            newest_key_ids:
              type: array
              items: {type: [string, "null"]}
              description: For each controller, the last key in its key file.
        holds: {$ref: "#/components/schemas/Holds"}
        version: {type: string, description: The release of the reporting controller.}
        upgrade:
          type: object
          properties:
            feature_version: {type: [integer, "null"], description: Null until the controller has read the catalog.}
            is_in_progress: {type: boolean, description: "Whether the nodes' releases differ, or await finalization."}
            can_finalize: {type: boolean, description: Whether every node runs a release with a higher feature version.}
        has_catalog:
          type: boolean
          description: "While false, the volumes, holds and used capacity are unknown, and are reported as 0 or empty."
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
        stalled_volumes: {type: array, items: {type: string}, description: Those whose requests wait in a stall.}
        tolerable_failures:
          type: object
          properties:
            controllers: {type: integer}
            drives: {type: integer, description: In the drive group with the fewest members.}
        capacity:
          type: object
          description: Without parity.
          properties:
            total_bytes: {type: integer}
            used_bytes: {type: integer, description: "Flushed data after compression, including garbage."}
            live_bytes: {type: integer, description: The part that garbage collection last found live.}
            is_usage_known: {type: boolean, description: "If false, the used, live and retained bytes omit shards without an owner."}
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
            snapshot_count: {type: integer, description: Each volume of a snapshot counts.}
            snapshot_bytes: {type: integer, description: Stored bytes that only snapshots use.}
            deleted_volume_count: {type: integer, description: Those that can be undeleted.}
            deleted_volume_bytes: {type: integer}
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
        replica:
          type: [object, "null"]
          description: The second bucket. Null if none is configured.
          properties:
            lag_seconds:
              type: [number, "null"]
              description: >-
                At least the age of the oldest change that a restore from it would lack. The age of the array while it
                has no known restore point. Null until the controller has read the catalog.
            is_stale: {type: boolean, description: Whether the lag is well above store.flush_age plus replica.interval.}
            restore_point: {type: [string, "null"], description: The instant of its newest restore point.}
            oldest_restore_point: {type: [string, "null"]}
            key_id: {type: [string, "null"], description: The encryption key that opens its newest restore point.}
            remaining_bytes: {type: integer, description: Of the restore point that is being copied.}
            pinned_bytes: {type: integer, description: Garbage that the first bucket keeps for that restore point.}
            is_failing: {type: boolean, description: "Whether copies, those of one drive, or deletions fail."}
            error: {type: [string, "null"], description: Why the last copy failed.}
        redundancy: {$ref: "#/components/schemas/Redundancy"}
        traffic:
          type: object
          description: The Traffic of the last complete second, and up to 10 volumes for each ranking.
          properties:
            <<: *traffic_properties
            busiest_volumes: {$ref: "#/components/schemas/RankedVolumes", description: By request rate.}
            slowest_volumes:
              $ref: "#/components/schemas/RankedVolumes"
              description: By the highest of the p99 latencies and the age of the oldest waiting request.
        connect_commands: {type: array, items: {type: string}}
        logs_to_move: {type: integer, description: Shards whose logs have yet to move after an expansion.}
        controllers: {type: array, items: {$ref: "#/components/schemas/Controller"}}
        drives: {type: array, items: {$ref: "#/components/schemas/Drive"}}
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
        available_spare_count: {type: integer}
        maintenance_remaining_seconds: {type: integer, description: 0 unless maintenance is announced.}
        spares:
          type: array
          description: The drive nodes that have no slot.
          items:
            type: object
            properties:
              name: {type: string}
              state: {type: string, enum: [available, replaced, faulty, down]}
              version: {type: [string, "null"], description: Its release. Null while it is down.}
              problem: {type: string, description: Why it is faulty.}
              admin_url: {type: string}
    Maintenance: {type: object, properties: {maintenance_remaining_seconds: {type: integer}}}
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
        version: {type: [string, "null"], description: Its release. Null unless it responds.}
        is_key_missing: {type: boolean, description: Whether its key file lacks the key that a restart needs.}
        is_leader: {type: boolean, description: Whether it owns the catalog.}
        shard_count: {type: integer}
        unflushed_bytes: {type: integer, description: Acknowledged writes that the bucket lacks.}
        unuploaded_bytes: {type: integer, description: The part of unflushed_bytes that is in segments on the local disks.}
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
        slot_generation: {type: integer, description: How many times a spare has taken its slot.}
        is_member: {type: boolean, description: Whether it counts toward the quorum of every shard in its drive group.}
        can_stop: {type: boolean, description: Whether its drive group stays within the failure budget without it.}
        replacement_obstacle: {type: string, description: Why `drive replace` refuses it. Empty if it does not.}
        log_id: {type: string, description: Changes when the log device is blank.}
        device_id: {type: string, description: Changes when the drive formats a log device. All zeros if a release before 0.6 did.}
        version: {type: [string, "null"], description: Its release. Null unless it responds.}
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
