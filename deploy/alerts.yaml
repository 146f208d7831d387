# Prometheus alert rules. They assume that every node is scraped under job="keyfall".
groups:
  - name: keyfall
    rules:
      - alert: KeyfallNodeDown
        expr: up{job="keyfall"} == 0 or keyfall_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down or has no lease"
          advice: A storage node blocks every destruction until it returns or is evicted. See `keyfall node list`.
      - alert: KeyfallControlDown
        expr: max(keyfall_ready) == 0 or absent(keyfall_ready)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No node has a lease, so no client is served
          advice: Start the key nodes. Most of them must be up, and `keyfall status` says whom they wait for.
      # A balancer then sends no requests, so none fails. Only storage nodes have the second metric.
      - alert: KeyfallNoStorageNodeReady
        expr: absent(keyfall_ready == 1 and keyfall_s3_certificate_seconds_left)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No storage node is ready, so no client is served
          advice: "`keyfall node list` says what each lacks."
      - alert: KeyfallRequestsFailing
        expr: sum(rate(keyfall_s3_failures_total[5m])) > 0.01 * sum(rate(keyfall_s3_requests_total[5m]))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Over 1% of S3 requests fail
          advice: "`keyfall status` names the nodes and the cause, such as full disks or a range with no quorum."
      - alert: KeyfallNodeTrouble
        expr: keyfall_trouble > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot do its work: {{ $labels.work }}"
          advice: "`keyfall status` gives the cause, such as a full or failing disk, and the next step."
      - alert: KeyfallNodeLimping
        expr: max(keyfall_cluster_problems{kind="node-limping"}) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A node is up, but works far worse than the others
          advice: "`keyfall status` names the node and what to check, and says whether it will be evicted."
      - alert: KeyfallGroupsDegraded
        expr: max(keyfall_cluster_groups_degraded) > 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} placement groups lack a copy"
          advice: "`keyfall node list` says what holds up the rebuild."
      - alert: KeyfallNoQuorum
        expr: max(keyfall_cluster_problems{kind="no-quorum"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Catalog ranges or key voters wait for nodes that are down
          advice: "`keyfall status` names the nodes to start, or else the command that abandons them."
      - alert: KeyfallNamesWithheld
        expr: max(keyfall_cluster_problems{kind="names-withheld"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Catalog ranges take no writes, since they would have to tell a node that is being evicted
          advice: "`keyfall status` names the nodes to start, or else the command that lets that node have the names."
      - alert: KeyfallRepairWaits
        expr: max(keyfall_cluster_problems{kind="repair-waits"}) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Copies are missing, and the cluster cannot make them again by itself
          advice: "`keyfall status` says what repair waits for, and the next step."
      - alert: KeyfallEvictionWaits
        expr: max(keyfall_cluster_problems{kind="eviction-waits"}) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A node cannot finish leaving
          advice: "`keyfall status` says what it waits for, and the next step."
      - alert: KeyfallJobWaits
        expr: max(keyfall_cluster_problems{kind="job-waits"}) > 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: A revoked key cannot be destroyed yet
          advice: "`keyfall status` says what the job waits for, and the next step."
      - alert: KeyfallFolderWaits
        expr: max(keyfall_cluster_problems{kind="folder-waits"}) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A storage node waits for a volume that is empty or old
          advice: "`keyfall status` names the node. Mount its volume, or give that up with `keyfall node resume`."
      - alert: KeyfallZonesShared
        expr: max(keyfall_cluster_problems{kind="zones-shared"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The loss of one zone would stop some requests, or leave one copy
          advice: Bring the missing zone back, or add nodes in a third. `keyfall status` says how much is at risk.
      - alert: KeyfallAuditWaits
        expr: max(keyfall_cluster_problems{kind="audit-waits"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A key voter may lack audit entries, so listings, certificates and evictions can wait
          advice: "`keyfall status` names the voters that it must fetch them from."
      - alert: KeyfallNoBackup
        expr: max(keyfall_cluster_problems{kind="no-backup"}) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A live key is in no backup, so the loss of the key nodes would lose its data
          advice: Run `keyfall backup create` on a voting key node's host.
      - alert: KeyfallBackupNeeded
        expr: max(keyfall_cluster_problems{kind="backup-needed"}) > 0
        labels: { severity: critical }
        annotations:
          summary: A job rewrites nothing until a backup has its new key, so the revoked key still opens the data
          advice: "`keyfall status` says how to mend or make a backup, or how to go on without one."
      - alert: KeyfallOrderUnstored
        expr: max(keyfall_cluster_problems{kind="order-unstored"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: No storage node has stored the latest orders, so a restore would undo them
          advice: Start a storage node, or free space on one, or update every backup.
      - alert: KeyfallKeyLost
        expr: max(keyfall_cluster_problems{kind="key-lost"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No key node that is up has a key that data needs
          advice: "`keyfall status` names the key, and how to bring it back."
      - alert: KeyfallRangeLost
        expr: max(keyfall_cluster_problems{kind="range-lost"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Catalog ranges have lost most of their disks
          advice: "`keyfall status` names the nodes to start, or else the command that rebuilds the ranges."
      - alert: KeyfallWebhookFailing
        expr: max(keyfall_cluster_problems{kind="webhook-failing"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Events about jobs wait, since the webhook's receiver does not accept them
          advice: "`keyfall webhook show` says why."
      # Every kind that has no alert of its own.
      - alert: KeyfallOtherProblem
        expr: max by (kind) (keyfall_cluster_problems{kind!~"audit-waits|backup-needed|eviction-waits|folder-waits|job-waits|key-lost|names-withheld|no-backup|no-quorum|node-limping|order-unstored|range-lost|repair-waits|webhook-failing|zones-shared"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The cluster has a problem of the kind {{ $labels.kind }}"
          advice: "`keyfall status` says what is wrong, and the next step."
      - alert: KeyfallProblemsUnknown
        expr: absent(keyfall_cluster_problems)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: No key voter reports the cluster's problems, so their alerts cannot fire
          advice: Check that the key voters are scraped, and that `keyfall status` answers within a second.
      - alert: KeyfallJobOverdue
        expr: max(keyfall_cluster_jobs_overdue) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} tenants have a revoked key that has outlived its deadline"
          advice: "`keyfall status` lists them, and `keyfall status TENANT` names the blockers, or the time that is set for the destruction."
      - alert: KeyfallSweepStuck
        expr: keyfall_sweeps_stuck > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has a disk error, or a chunk with no good copy"
          advice: "`keyfall status TENANT` names the node or the object."
      - alert: KeyfallSweepIdle
        expr: keyfall_sweep_bytes_left > 0 and rate(keyfall_swept_bytes_total[10m]) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} holds data under a revoked key, and is not rewriting it"
          advice: If the sweep is paused, run `keyfall sweep resume TENANT`.
      - alert: KeyfallForegroundSlow
        expr: keyfall_foreground_p99_seconds > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "p99 on {{ $labels.instance }} is over 50 ms"
          advice: Check its disk. During a job, `keyfall sweep limit TENANT RATE` caps the sweep.
      - alert: KeyfallJobSlowsClients
        expr: (max(keyfall_cluster_read_p99_seconds) > 0.05 or max(keyfall_cluster_write_p99_seconds) > 0.05 or max(keyfall_cluster_stall_seconds) > 0.15) and max(keyfall_cluster_jobs_open) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Clients' p99 is over 50 ms, or nodes stall, during a job
          advice: "`keyfall sweep limit TENANT RATE` caps the sweep."
      - alert: KeyfallDiskFilling
        expr: keyfall_free_bytes / keyfall_volume_bytes < 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has under a tenth of its disk free"
          advice: Add storage nodes with `keyfall node add`. For a key node, run `keyfall audit archive`.
      - alert: KeyfallS3CertificateExpiring
        expr: keyfall_s3_certificate_seconds_left < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate that {{ $labels.instance }} shows S3 clients expires within 14 days"
          advice: Renew the file that `s3.certificate` names, and send the node SIGHUP.
      - alert: KeyfallCaExpiring
        expr: min(keyfall_ca_seconds_left) < 90 * 86400
        labels: { severity: warning }
        annotations:
          summary: The cluster's CA expires within 90 days, and S3 clients will then refuse every node
          advice: Replace it, beginning with `keyfall pki new-ca`.
      - alert: KeyfallLogLinesDropped
        expr: rate(keyfall_log_lines_dropped_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} drops lines of its log"
          advice: Check whatever reads its standard error.
      - alert: KeyfallAccessLogAtRisk
        expr: keyfall_access_log_copies < 2 or increase(keyfall_access_log_lost_records_total[15m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The records of the requests to {{ $labels.instance }} are on fewer than two nodes"
          advice: "`keyfall node list` shows which storage nodes are down or full. `keyfall access-log` names what is lost."
      - alert: KeyfallCertificateExpiring
        expr: keyfall_certificate_seconds_left < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
          advice: Run `keyfall pki renew`.
