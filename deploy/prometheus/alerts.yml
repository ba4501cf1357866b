# Scrape /metrics on each client API every 15 s or less, as the jobs pelagic-node and pelagic-relay.
# docs/operations.md gives the response to each alert.
groups:
  - name: pelagic-node
    rules:
      - alert: PelagicDown
        expr: up{job=~"pelagic-(node|relay)"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"

      - alert: PelagicFinalityStalled
        expr: pelagic_final_height_age_seconds > pelagic_max_block_interval_seconds + 60 and pelagic_is_member == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has seen no new final height for {{ $value | humanizeDuration }}"

      - alert: PelagicShareMarginLow
        expr: >-
          pelagic_share_holder_margin < floor((pelagic_committee_size - 1) / 3) / 2
          and pelagic_has_share == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The share holders exceed the quorum by only {{ $value }}"

      - alert: PelagicCarriedOver
        expr: pelagic_carried_over == 1
        labels: {severity: critical}
        annotations:
          summary: "A handoff did not finish, so the committee and its shares carried over"

      - alert: PelagicDealerDisqualified
        expr: pelagic_disqualified_dealers > 0
        labels: {severity: warning}
        annotations:
          summary: "Dealers disqualified in the last ceremony: {{ $value }}"

      - alert: PelagicInvalidSignatures
        expr: increase(pelagic_quarantines_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} received invalid signatures from members"

      - alert: PelagicCollectorUnstable
        expr: round(increase(pelagic_leader_changes_total[10m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "The leader changed {{ $value }} times in 10 minutes"

      - alert: PelagicFsyncSlow
        expr: histogram_quantile(0.99, rate(pelagic_fsync_duration_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 journal commit of {{ $labels.instance }} exceeds 100 ms"

  - name: pelagic-problems
    rules:
      - alert: PelagicQuorumUnreachable
        expr: pelagic_problem{code="no_quorum"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches less than a quorum of share holders"

      - alert: PelagicVotesMissing
        expr: pelagic_problem{code="stalled"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches a quorum, but its next block does not become final"

      - alert: PelagicFinalitySlow
        expr: pelagic_problem{code="slow_finality"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a backlog of blocks, because finality is slower than its chain"

      - alert: PelagicUpgradeIncomplete
        expr: pelagic_problem{code="upgrade_overdue"} == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not completed the upgrade at its upgrade_height"

      - alert: PelagicConfigRefused
        expr: pelagic_problem{code="config_refused"} == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has refused its configuration file, so its next start may fail"

      - alert: PelagicSentryDown
        expr: pelagic_problem{code="sentry_down"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lost a sentry, or its datagrams do not reach one"

      - alert: PelagicNoBlocks
        expr: pelagic_problem{code="no_blocks"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} gets no current blocks from its chain node"

      - alert: PelagicLateBlocks
        expr: pelagic_problem{code="late_blocks"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets its blocks too late for its votes to count"

      - alert: PelagicChainDiverged
        expr: pelagic_problem{code="chain_diverged"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} gets blocks that contradict a final block from its chain node"

      - alert: PelagicRosterMismatch
        expr: pelagic_problem{code="roster_mismatch"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has another roster for the next epoch than other members"

      - alert: PelagicBehind
        expr: pelagic_problem{code="behind"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is far behind the committee"

      - alert: PelagicShareMissing
        expr: pelagic_problem{code="no_share"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is a member without a share"

      - alert: PelagicDiskStalled
        expr: pelagic_problem{code="disk_stalled"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} signs nothing, because a write of its journal does not end"

      - alert: PelagicVaultFailing
        expr: pelagic_problem{code="vault_failing"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use its vault, and may lose its share if it stops"

      - alert: PelagicKeyMissing
        expr: pelagic_problem{code="no_key"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks a decryption key on which its next share may depend"

      - alert: PelagicRestorationStalled
        expr: pelagic_problem{code="restoring"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has counted as faulty since its start"

      - alert: PelagicRecoveryStalled
        expr: pelagic_problem{code=~"catching_up|anchor_required"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been catching up for 5 minutes"

      - alert: PelagicWrongAnchor
        expr: pelagic_problem{code="wrong_anchor"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has another trust anchor than its peers"

  - name: pelagic-peers
    rules:
      - alert: PelagicMisbehaviorProved
        expr: increase(pelagic_offenses_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} stored proof of a double vote or an invalid dealing"

      - alert: PelagicDuplicateIdentity
        expr: increase(pelagic_duplicate_handshakes_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} runs beside another process with its identity"

      - alert: PelagicRosterAddressUnreachable
        expr: pelagic_unreachable_roster_members > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $value }} new addresses of the last roster"

      - alert: PelagicTransfersStalled
        expr: >-
          sum without (lane) (increase(pelagic_peer_stalled_connections_total[30m])) > pelagic_committee_size / 3
        labels: {severity: warning}
        annotations:
          summary: "Transfers from {{ $labels.instance }} to many peers stalled; its path may drop large packets"

      - alert: PelagicWireVersionMismatch
        expr: pelagic_peers_with_other_wire_version > pelagic_committee_size / 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} peers with another wire version"

  - name: pelagic-history
    rules:
      - alert: PelagicBackfillStalled
        expr: pelagic_http_missing_heights > 0 and delta(pelagic_http_missing_heights[10m]) >= 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} makes no progress on its missing heights"

      - alert: PelagicArchiveMarginLow
        expr: pelagic_archive_margin < floor((pelagic_committee_size - 1) / 3) / 2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The members that store the whole history exceed the quorum by only {{ $value }}"

      - alert: PelagicSealingStalled
        expr: pelagic_unsealed_segments > 1 and delta(pelagic_unsealed_segments[10m]) >= 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks the seals of {{ $value }} ended epochs"

      - alert: PelagicHistoryCorrupt
        expr: increase(pelagic_http_corrupt_records_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt certificates on its disk"

  - name: pelagic-relay
    rules:
      - alert: PelagicRelayStale
        expr: pelagic_relay_final_height_age_seconds > pelagic_relay_max_block_interval_seconds + 30
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stored no new height for {{ $value }} s"

      - alert: PelagicRelayUpstreamsLost
        expr: pelagic_relay_live_upstreams == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Every upstream of {{ $labels.instance }} is unreachable, retired or behind"

      - alert: PelagicRelayUpstreamDown
        expr: pelagic_relay_upstreams - (pelagic_relay_live_upstreams > 0) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} upstreams of {{ $labels.instance }} are unreachable, retired or behind"

      - alert: PelagicRelayInvalidUpstream
        expr: increase(pelagic_relay_invalid_responses_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} received forged, stale or malformed responses"

      - alert: PelagicConnectionsNearLimit
        expr: pelagic_http_connections / pelagic_http_max_connections > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 90% of its connection limit"
