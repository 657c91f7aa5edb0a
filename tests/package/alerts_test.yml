# Each alert is silent for 30 healthy minutes, and fires after a fault.
rule_files:
  - ../../packaging/monitoring/alerts.yml

tests:
  - interval: 1m
    input_series:
      - series: up{job="tetherfs-server",cluster="main",instance="fs1"}
        values: 1x29 0x30
    alert_rule_test:
      - {eval_time: 29m, alertname: TetherFSServerDown}
      - eval_time: 50m
        alertname: TetherFSServerDown
        exp_alerts:
          - exp_labels: {job: tetherfs-server, cluster: main, instance: fs1, severity: warning}
            exp_annotations:
              summary: A server does not answer. Run tetherfs status.
  - interval: 1m
    input_series:
      - series: tetherfs_cluster_groups{job="tetherfs-server",cluster="main",instance="fs1"}
        values: 5x60
      - series: tetherfs_server_led_groups{job="tetherfs-server",cluster="main",instance="fs1",kind="chunk"}
        values: 2x60
      - series: tetherfs_server_led_groups{job="tetherfs-server",cluster="main",instance="fs1",kind="partition"}
        values: 3x29 2x30
    alert_rule_test:
      - {eval_time: 29m, alertname: TetherFSGroupsUnavailable}
      - eval_time: 50m
        alertname: TetherFSGroupsUnavailable
        exp_alerts:
          - exp_labels: {cluster: main, severity: critical}
            exp_annotations:
              summary: Part of the file system has no reachable leader. Run tetherfs status.
  - interval: 1m
    input_series:
      - series: up{job="tetherfs-server",cluster="main",instance="fs1"}
        values: 1x29 0x30
      - series: up{job="tetherfs-server",cluster="main",instance="fs2"}
        values: 0x60
    alert_rule_test:
      - {eval_time: 29m, alertname: TetherFSAllServersDown}
      - eval_time: 50m
        alertname: TetherFSAllServersDown
        exp_alerts:
          - exp_labels: {cluster: main, severity: critical}
            exp_annotations:
              summary: No server answers. Run tetherfs status.
  - interval: 1m
    input_series:
      - series: tetherfs_server_degraded_groups{job="tetherfs-server",cluster="main",instance="fs1"}
        values: 0x29 1x30
    alert_rule_test:
      - {eval_time: 29m, alertname: TetherFSGroupsDegraded}
      - eval_time: 50m
        alertname: TetherFSGroupsDegraded
        exp_alerts:
          - exp_labels: {cluster: main, severity: warning}
            exp_annotations:
              summary: Groups lack a replica, so another failure can stop them. Run tetherfs status.
  - interval: 1m
    input_series:
      - series: tetherfs_server_missing_fragments{job="tetherfs-server",cluster="main",instance="fs1"}
        values: 0x29 1x30
    alert_rule_test:
      - {eval_time: 29m, alertname: TetherFSStripesDegraded}
      - eval_time: 50m
        alertname: TetherFSStripesDegraded
        exp_alerts:
          - exp_labels: {cluster: main, severity: warning}
            exp_annotations:
              summary: Stripes lack fragments, so they survive fewer failures. Run tetherfs status.
  - interval: 1m
    input_series:
      - series: tetherfs_server_lost_chunks{job="tetherfs-server",cluster="main",instance="fs1"}
        values: 0x29 1x30
    alert_rule_test:
      - {eval_time: 29m, alertname: TetherFSChunksLost}
      - eval_time: 50m
        alertname: TetherFSChunksLost
        exp_alerts:
          - exp_labels: {job: tetherfs-server, cluster: main, instance: fs1, severity: critical}
            exp_annotations:
              summary: File data has no intact replica. Run tetherfs fsck to list the files.
  - interval: 1m
    input_series:
      - series: tetherfs_server_store_corrupt{job="tetherfs-server",cluster="main",instance="fs1"}
        values: 0x29 1x30
    alert_rule_test:
      - {eval_time: 29m, alertname: TetherFSStoreCorrupt}
      - eval_time: 50m
        alertname: TetherFSStoreCorrupt
        exp_alerts:
          - exp_labels: {job: tetherfs-server, cluster: main, instance: fs1, severity: warning}
            exp_annotations:
              summary: The server rebuilds its corrupt store. Do not restart it, and check its disk.
  - interval: 1m
    input_series:
      - series: tetherfs_server_events_total{job="tetherfs-server",cluster="main",instance="fs1",event="disk_stalls"}
        values: 0x29 5+5x30
    alert_rule_test:
      - {eval_time: 29m, alertname: TetherFSDiskStalls}
      - eval_time: 50m
        alertname: TetherFSDiskStalls
        exp_alerts:
          - exp_labels: {job: tetherfs-server, cluster: main, instance: fs1, event: disk_stalls, severity: warning}
            exp_annotations:
              summary: Disk operations keep stalling. Check the disk.
  - interval: 1m
    input_series:
      - series: tetherfs_server_stalled_shards{job="tetherfs-server",cluster="main",instance="fs1"}
        values: 0x29 1x30
    alert_rule_test:
      - {eval_time: 29m, alertname: TetherFSServerStalled}
      - eval_time: 50m
        alertname: TetherFSServerStalled
        exp_alerts:
          - exp_labels: {job: tetherfs-server, cluster: main, instance: fs1, severity: warning}
            exp_annotations:
              summary: An event loop or the disk is stalled or slow. Read the log of the server.
  - interval: 1m
    input_series:
      - series: tetherfs_server_disk_size_bytes{job="tetherfs-server",cluster="main",instance="fs1"}
        values: 100x60
      - series: tetherfs_server_disk_available_bytes{job="tetherfs-server",cluster="main",instance="fs1"}
        values: 11x29 9x30
    alert_rule_test:
      - {eval_time: 29m, alertname: TetherFSDiskAlmostFull}
      - eval_time: 50m
        alertname: TetherFSDiskAlmostFull
        exp_alerts:
          - exp_labels: {job: tetherfs-server, cluster: main, instance: fs1, severity: warning}
            exp_annotations:
              summary: Less than 10% of the disk is available. Remove files, or run tetherfs add-server.
  - interval: 1m
    input_series:
      - series: tetherfs_server_faulty_disks{job="tetherfs-server",cluster="main",instance="fs1"}
        values: 0x29 1x30
    alert_rule_test:
      - {eval_time: 29m, alertname: TetherFSDiskFaulty}
      - eval_time: 50m
        alertname: TetherFSDiskFaulty
        exp_alerts:
          - exp_labels: {job: tetherfs-server, cluster: main, instance: fs1, severity: warning}
            exp_annotations:
              summary: A data disk is failed, missing or stalled. Run tetherfs disk list.
  - interval: 1m
    input_series:
      - series: tetherfs_server_request_duration_seconds_bucket{job="tetherfs-server",cluster="main",instance="fs1",operation="create",le="1"}
        values: 0+100x29 2990+90x30
      - series: tetherfs_server_request_duration_seconds_bucket{job="tetherfs-server",cluster="main",instance="fs1",operation="create",le="2.5"}
        values: 0+100x60
      - series: tetherfs_server_request_duration_seconds_bucket{job="tetherfs-server",cluster="main",instance="fs1",operation="create",le="+Inf"}
        values: 0+100x60
    alert_rule_test:
      - {eval_time: 29m, alertname: TetherFSRequestsSlow}
      - eval_time: 50m
        alertname: TetherFSRequestsSlow
        exp_alerts:
          - exp_labels: {cluster: main, severity: warning}
            exp_annotations:
              summary: More than 1% of the metadata requests take over a second. Run tetherfs top.
  - interval: 1m
    input_series:
      - series: up{job="tetherfs-mount",cluster="main",instance="node1"}
        values: 1x29 0x30
    alert_rule_test:
      - {eval_time: 29m, alertname: TetherFSMountDown}
      - eval_time: 50m
        alertname: TetherFSMountDown
        exp_alerts:
          - exp_labels: {job: tetherfs-mount, cluster: main, instance: node1, severity: warning}
            exp_annotations:
              summary: A mount daemon does not answer. If it has exited, run mount -a on its host.
  - interval: 1m
    input_series:
      - series: tetherfs_mount_lost_writes_total{job="tetherfs-mount",cluster="main",instance="node1"}
        values: 0x29 1x30
    alert_rule_test:
      - {eval_time: 29m, alertname: TetherFSMountLostWrites}
      - eval_time: 50m
        alertname: TetherFSMountLostWrites
        exp_alerts:
          - exp_labels: {job: tetherfs-mount, cluster: main, instance: node1, severity: critical}
            exp_annotations:
              summary: A mount has discarded buffered writes. Check the outputs of the jobs on its host.
