# Prometheus rules for one federation, whose nodes are scraped as the job "trixel". See docs/operations/monitoring.md.
groups:
  - name: trixel
    rules:
      # A node cannot know how far behind it is, least of all when it is cut off. Nodes are scraped at different
      # moments, so each is compared with what the foremost had a minute ago.
      - record: instance:trixel_catalog_lag:entries
        expr: clamp_min(scalar(max(trixel_catalog_applied_index offset 1m)) - trixel_catalog_applied_index, 0)

      - alert: TrixelCatalogUnavailable
        expr: absent(trixel_catalog_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The catalog has no leader, so no job or ingest can start. Start the voters that are down.

      - alert: TrixelNodeDown
        expr: up{job="trixel"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. 'trixel status' says which further losses are survived."

      - alert: TrixelNodeNotReady
        expr: trixel_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but is not ready. Its /readyz says why."

      - alert: TrixelNodeKeepsRestarting
        expr: changes(process_start_time_seconds{job="trixel"}[1h]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has restarted {{ $value }} times in an hour. Read its log."

      - alert: TrixelCatalogLag
        expr: instance:trixel_catalog_lag:entries > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is over a minute behind the catalog. Check its disk and its links."

      - alert: TrixelDiskFailed
        expr: trixel_disk_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} hangs or gives errors. Replace it."

      - alert: TrixelPieceDiskFailed
        expr: trixel_piece_disks{state="failed"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does without {{ $value }} of its disks. 'trixel status' says which to replace."

      - alert: TrixelPieceDisksFilling
        expr: >-
          trixel_piece_disks_free_bytes / (trixel_piece_disks_free_bytes + trixel_stored_bytes) < 0.15
          unless trixel_disk_free_bytes / trixel_disk_size_bytes < 0.15
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its room for pieces free."

      - alert: TrixelDiskFull
        expr: trixel_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} takes no more data. Add nodes, or lower its weight."

      - alert: TrixelDiskFilling
        expr: trixel_disk_free_bytes / trixel_disk_size_bytes < 0.15
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."

      - alert: TrixelRepairStalled
        expr: trixel_missing_pieces > 0 and rate(trixel_repaired_pieces_total[15m]) == 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} pieces, and gets none. Their other holders may be down."

      - alert: TrixelScrubBehind
        expr: >-
          (trixel_scrub_age_seconds or time() - process_start_time_seconds{job="trixel"}) > 45 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not read all its pieces within 45 days. Its disk cannot keep up."

      - alert: TrixelOverloaded
        expr: sum by (instance) (rate(trixel_calls_total{outcome="OVERLOADED", method=~"Fetch|Submit|Ingest"}[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps turning work away. 'trixel jobs' shows whose jobs run."

      - alert: TrixelSmallJobsWait
        expr: trixel_queue_length{queue="small_jobs"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Small jobs queue at {{ $labels.instance }}. Give clients more nodes in TRIXEL_URL, or add nodes."

      - alert: TrixelInternalErrors
        expr: >-
          trixel_calls_total{outcome=~"INTERNAL|CORRUPT_DATA|IO_FAILURE"}
          unless trixel_calls_total == trixel_calls_total offset 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.method }} failed with {{ $labels.outcome }} at {{ $labels.instance }}. Read its log."

      - alert: TrixelLinkCongested
        expr: avg_over_time(trixel_link_queue_seconds[5m]) > 0.25
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The link from {{ $labels.instance }} to {{ $labels.to }} has a long queue."
