# Alert rules. Scrape /metrics on the admin port of every node, in one job per array whose name starts with
# "vdarray". Both controllers report the array-wide gauges; only those of a serving controller are current.
# The series that name a volume need a read-only token in the job's `authorization`.
groups:
  - name: vdarray
    rules:
      - alert: VdarrayStalled
        expr: max by (job) (vdarray_array_health{health="stalled"} and on (job, instance) vdarray_array_serving == 1) == 1
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Some volumes accept no writes. Run `vdarray status`."}
      - alert: VdarrayNoControllerServing
        expr: count by (job) (up{job=~"vdarray.*"}) unless on (job) vdarray_array_serving == 1
        for: 15s
        labels: {severity: page}
        annotations: {summary: "No controller serves I/O."}
      - alert: VdarrayDegraded
        expr: >-
          max by (job) (vdarray_array_health{health="degraded"} and on (job, instance) vdarray_array_serving == 1) == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The array is degraded. Run `vdarray status`."}
      - alert: VdarrayDriveBudgetExhausted
        expr: min by (job) (vdarray_array_tolerable_drive_failures and on (job, instance) vdarray_array_serving == 1) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "One more drive failure in a drive group stalls its writes."}
      - alert: VdarrayNoSpareLeft
        expr: >-
          max by (job) (vdarray_array_available_spares
          and on (job, instance) vdarray_array_spares > 0
          and on (job, instance) vdarray_array_serving == 1) == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "No spare is left to replace a failed drive. Run `vdarray status`."}
      - alert: VdarrayObjectStoreUnavailable
        expr: >-
          min by (job) (vdarray_array_seconds_until_stall
          and on (job, instance) vdarray_array_object_store_unavailable == 1
          and on (job, instance) vdarray_array_serving == 1)
        labels: {severity: page}
        annotations:
          summary: >-
            The object store is unavailable.{{ if lt $value 1e9 }}
            Writes stall in {{ $value | humanizeDuration }}.{{ end }}
      - alert: VdarrayObjectStoreLagging
        expr: >-
          max by (job) (vdarray_array_object_store_lag_seconds
          and on (job, instance) vdarray_array_restore_point_stale == 1
          and on (job, instance) vdarray_array_serving == 1)
        labels: {severity: page}
        annotations: {summary: "A restore would lack the last {{ $value | humanizeDuration }}. Run `vdarray status`."}
      - alert: VdarrayReplicaLagging
        expr: >-
          max by (job) (vdarray_array_replica_lag_seconds
          and on (job, instance) vdarray_array_replica_stale == 1
          and on (job, instance) vdarray_array_serving == 1)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The replica lacks the last {{ $value | humanizeDuration }}. Run `vdarray status`."}
      - alert: VdarrayReplicaFailing
        expr: max by (job) (vdarray_array_replica_failing and on (job, instance) vdarray_array_serving == 1) == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Requests to the replica keep failing. Run `vdarray status`."}
      - alert: VdarrayNodeObjectStoreFailing
        expr: >-
          max by (job, node) (vdarray_array_node_object_store_failing
          and on (job, instance) vdarray_array_object_store_unavailable == 0
          and on (job, instance) vdarray_array_serving == 1) == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Object store requests of {{ $labels.node }} keep failing. Run `vdarray status`."}
      - alert: VdarrayObjectStoreErrors
        expr: rate(vdarray_object_store_errors_total[5m]) / rate(vdarray_object_store_requests_total[5m]) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Over 5% of the {{ $labels.method }} requests of {{ $labels.instance }} fail."}
      - alert: VdarrayBucketExpiresObjects
        expr: max by (job) (vdarray_object_store_expiration_rule) == 1
        labels: {severity: page}
        annotations: {summary: "A lifecycle rule will delete objects of the array. Remove it."}
      - alert: VdarrayLogFilling
        expr: >-
          max by (job, node) (vdarray_array_drive_log_used_bytes / vdarray_array_drive_log_capacity_bytes
          and on (job, instance) vdarray_array_serving == 1) > 0.85
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The log of {{ $labels.node }} is almost full. Check the object store."}
      - alert: VdarrayStripUnrecoverable
        expr: increase(vdarray_strip_unrecoverable_total[1h]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has a strip that cannot be repaired. Data may be lost."}
      - alert: VdarrayBucketLostObjects
        expr: max by (job) (vdarray_array_absent_objects and on (job, instance) vdarray_array_serving == 1) > 0
        labels: {severity: page}
        annotations: {summary: "The bucket lacks {{ $value }} live objects. Run `vdarray status`."}
      - alert: VdarrayWrongBucket
        expr: max by (job) (vdarray_array_wrong_bucket_nodes and on (job, instance) vdarray_array_serving == 1) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} nodes reach another bucket than the array's. Run `vdarray status`."}
      - alert: VdarrayVolumeUnreadable
        expr: max by (job, volume) (vdarray_volume_unreadable and on (job, instance) vdarray_array_serving == 1) == 1
        labels: {severity: page}
        annotations: {summary: "{{ with $labels.volume }}Volume {{ . }}{{ else }}A volume{{ end }} has unreadable data. Run `vdarray status`."}
      - alert: VdarrayVolumeLacksRedundancy
        expr: max by (job, volume) (vdarray_volume_degraded and on (job, instance) vdarray_array_serving == 1) == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ with $labels.volume }}Volume {{ . }}{{ else }}A volume{{ end }} lacks a copy of some data. Run `vdarray status`."}
      - alert: VdarrayDataUnreadable
        expr: increase(vdarray_store_read_errors_total[1h]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot read flushed data from any source. Read its log."}
      - alert: VdarrayLocalDiskWriteErrors
        expr: increase(vdarray_strip_local_write_errors_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The local disk of {{ $labels.instance }} is full or broken. Run `vdarray status`."}
      - alert: VdarrayNodeDown
        expr: min by (job, node) (vdarray_array_node_up and on (job, instance) vdarray_array_serving == 1) == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} is not in service."}
      - alert: VdarrayRefillNotProgressing
        expr: >-
          max by (job, node) (vdarray_array_drive_refill_remaining_bytes > 0
          and delta(vdarray_array_drive_refill_remaining_bytes[10m]) >= 0
          and on (job, instance) vdarray_array_serving == 1)
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The refill of {{ $labels.node }} makes no progress."}
      - alert: VdarrayCapacityLow
        expr: max by (job) (vdarray_array_capacity_low and on (job, instance) vdarray_array_serving == 1) == 1
        labels: {severity: ticket}
        annotations: {summary: "The array is nearly full. It refuses writes when it is 85% full."}
      - alert: VdarrayRequestsWaiting
        expr: max by (job) (vdarray_client_oldest_waiting_seconds) > 10
        labels: {severity: ticket}
        annotations: {summary: "A request has waited for {{ $value | humanizeDuration }}. Run `vdarray status`."}
      - alert: VdarrayVolumeSlow
        expr: >-
          histogram_quantile(0.99, sum by (job, volume, le) (rate(vdarray_volume_latency_seconds_bucket[5m]))) > 0.064
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Over 1% of the requests take more than 64 ms. Run `vdarray volume show {{ $labels.volume }}`."}
      - alert: VdarrayAdminRequestsDenied
        expr: sum by (job) (increase(vdarray_admin_denied_requests_total[10m])) > 20
        labels: {severity: ticket}
        annotations: {summary: "Admin requests have a wrong token or role. Run `vdarray events --kind refusal`."}
