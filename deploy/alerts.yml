# Prometheus rules. Scrape each node's --ops-listen under the job name granary.
# Figures of the whole hub come from the leader alone.
groups:
  - name: granary
    rules:
      - alert: GranaryDataLost
        expr: granary_bundles{state="lost"} > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} bundles cannot be rebuilt. Bring hosts back; granary fsck names the files."
      - alert: GranaryBundlesNearLoss
        expr: sum(granary_bundles_by_shards_left{shards=~"[0-9]|1[0-9]"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} bundles have fewer than 20 shards within reach, and need 10."
      - alert: GranaryNoLeader
        expr: absent(granary_raft_leading == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No control node leads. granary control status says what they wait for.
      - alert: GranaryControlNodeOut
        expr: sum(granary_control_voting) < 5
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value }} control nodes vote, and the catalog needs 3."
      - alert: GranaryReplicasDiffer
        expr: max(granary_raft_replicas_differ) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The control nodes hold different catalogs, and have not healed. granary control compare names them.
      - alert: GranaryTooFewStagers
        # A leader of an earlier release has no granary_draining_nodes.
        expr: >
          sum(granary_nodes{role="stager",state=~"up|unknown|verifying"})
          - (sum(granary_draining_nodes{role="stager",state=~"up|unknown|verifying"}) or vector(0)) < 4
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value }} stagers answer and are not draining, and uploads need 3."
      - alert: GranaryRequestsFail
        expr: >
          sum(rate(granary_gateway_request_seconds_count{status=~"0|50[0234]"}[5m]))
          / sum(rate(granary_gateway_request_seconds_count[5m])) > 0.02
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests fail. The gateways' logs give the reasons."
      - alert: GranaryReplicaReplaced
        expr: max(max_over_time(granary_raft_replicas_differ[1h])) > 0 unless max(granary_raft_replicas_differ) > 0
        labels: {severity: ticket}
        annotations:
          summary: A control node's catalog differed within the last hour. The leader's log names it; test its memory and disk.
      - alert: GranaryStagerMemoryFaults
        expr: increase(granary_stager_memory_faults_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Bytes changed in the memory of {{ $labels.instance }}. Drain that stager, and test its memory."
      - alert: GranaryWrongHashes
        # A node's series starts at its first fault, which increase() does not see.
        expr: >
          increase(granary_check_wrong_hashes_total[1h]) > 0
          or (granary_check_wrong_hashes_total unless granary_check_wrong_hashes_total offset 1h)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} computed a wrong SHA-256, which was not used. Take it out of service, and test its memory."
      - alert: GranaryWrongRebuilds
        expr: increase(granary_wrong_rebuilds_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} rebuilt wrong bytes from shards, and did not use them. Run granary fsck --deep; if it finds nothing, test that node's memory."
      - alert: GranaryGatewayShortOfMemory
        expr: granary_gateway_requests_waiting_for_memory > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Requests keep waiting for memory on {{ $labels.instance }}. Raise its --memory, or add gateways."
      - alert: GranaryBacklogOld
        expr: granary_backlog_age_seconds > 900
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A bundle has been in staging for {{ $value | humanizeDuration }}. granary status says why."
      - alert: GranaryStagingNearlyFull
        expr: granary_hub_bytes{of="staging_used"} / ignoring(of) granary_hub_bytes{of="staging_capacity"} > 0.8
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Staging is over 80% full. Uploads wait once it is full.
      - alert: GranaryHostsNearlyFull
        expr: granary_hub_bytes{of="hosts_used"} / ignoring(of) granary_hub_bytes{of="hosts_capacity"} > 0.85
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: The hosts are over 85% full. Add some.
      - alert: GranaryManyHostsOut
        expr: sum(granary_nodes{role="host",state=~"down|lost|sick"}) / sum(granary_nodes{role="host"}) > 0.05
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the hosts are silent or return bad data."
      - alert: GranaryWrongFolder
        expr: granary_nodes{state="wrong-folder"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} {{ $labels.role }}s have a folder that does not match the catalog. granary status names them."
      - alert: GranaryDiskUnwritable
        expr: granary_nodes{state="unwritable"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} {{ $labels.role }}s have a disk that fails or hangs on writes. granary status names them."
      - alert: GranaryRepairBehind
        expr: max(granary_hub_bytes{of="awaiting_repair"}) > 0 and max(granary_hub_bytes{of="awaiting_repair"}) >= max(granary_hub_bytes{of="awaiting_repair"} offset 6h)
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: Repair is not catching up. Raise --repair-bandwidth, or add stagers or hosts.
      - alert: GranaryAuditLate
        expr: max(granary_unaudited_age_seconds) > 95 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Some bundles have had no audit for {{ $value | humanizeDuration }}. Raise --repair-bandwidth, or add stagers or hosts.
      - alert: GranaryCleanupLate
        expr: time() - granary_last_cleanup_timestamp_seconds > 3 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: No cleanup pass has finished for three days.
      - alert: GranaryBackupLate
        expr: time() - max(granary_backup_timestamp_seconds) > 2.5 * 3600
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: No hourly catalog backup has succeeded for three hours, or none ever. The leader's log says why.
      - alert: GranaryClockWrong
        expr: abs(granary_clock_offset_seconds) > 60
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} off the cluster's time. Correct it before more go wrong."
      - alert: GranaryNodeDown
        expr: up{job="granary"} == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
