groups:
  - name: tetherfs
    rules:
      - alert: TetherFSServerDown
        expr: up{job="tetherfs-server"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A server does not answer. Run tetherfs status.
      - alert: TetherFSGroupsUnavailable
        expr: max by (cluster) (tetherfs_cluster_groups) > sum by (cluster) (tetherfs_server_led_groups)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Part of the file system has no reachable leader. Run tetherfs status.
      - alert: TetherFSAllServersDown
        expr: max by (cluster) (up{job="tetherfs-server"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No server answers. Run tetherfs status.
      - alert: TetherFSGroupsDegraded
        expr: sum by (cluster) (tetherfs_server_degraded_groups) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Groups lack a replica, so another failure can stop them. Run tetherfs status.
      - alert: TetherFSStripesDegraded
        expr: sum by (cluster) (tetherfs_server_missing_fragments) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Stripes lack fragments, so they survive fewer failures. Run tetherfs status.
      - alert: TetherFSChunksLost
        expr: tetherfs_server_lost_chunks > 0 or tetherfs_server_lost_stripes > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: File data has no intact replica. Run tetherfs fsck to list the files.
      - alert: TetherFSStoreCorrupt
        expr: tetherfs_server_store_corrupt == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The server rebuilds its corrupt store. Do not restart it, and check its disk.
      - alert: TetherFSDiskStalls
        expr: increase(tetherfs_server_events_total{event="disk_stalls"}[10m]) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Disk operations keep stalling. Check the disk.
      - alert: TetherFSServerStalled
        expr: tetherfs_server_stalled_shards > 0 or tetherfs_server_disk_stalled == 1 or tetherfs_server_slow == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: An event loop or the disk is stalled or slow. Read the log of the server.
      - alert: TetherFSDiskAlmostFull
        expr: tetherfs_server_disk_available_bytes < 0.1 * tetherfs_server_disk_size_bytes or tetherfs_server_chunk_available_bytes < 0.1 * tetherfs_server_chunk_capacity_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Less than 10% of the disk is available. Remove files, or run tetherfs add-server.
      - alert: TetherFSDiskFaulty
        expr: tetherfs_server_faulty_disks > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A data disk is failed, missing or stalled. Run tetherfs disk list.
      - alert: TetherFSRequestsSlow
        expr: histogram_quantile(0.99, sum by (cluster, le) (rate(tetherfs_server_request_duration_seconds_bucket{operation=~"lookup|get_attributes|create|remove"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of the metadata requests take over a second. Run tetherfs top.
      - alert: TetherFSMountDown
        expr: up{job="tetherfs-mount"} == 0 or tetherfs_mount_stalled == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A mount daemon does not answer. If it has exited, run mount -a on its host.
      - alert: TetherFSMountLostWrites
        expr: increase(tetherfs_mount_lost_writes_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: A mount has discarded buffered writes. Check the outputs of the jobs on its host.
