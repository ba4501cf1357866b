# Each alert must fire for the instance "faulty", and not for the instance "healthy".
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - {series: 'up{instance="healthy",job="pelagic-node"}', values: 1x60}
      - {series: 'up{instance="faulty",job="pelagic-node"}', values: 0x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicDown",alertstate="firing"})
        eval_time: 30m
        exp_samples: &faulty [{labels: '{instance="faulty"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'pelagic_final_height_age_seconds{instance="healthy"}', values: 380x60}
      - {series: 'pelagic_final_height_age_seconds{instance="faulty"}', values: 61x60}
      - {series: 'pelagic_max_block_interval_seconds{instance="healthy"}', values: 384x60}
      - {series: 'pelagic_max_block_interval_seconds{instance="faulty"}', values: 0.5x60}
      - {series: 'pelagic_is_member{instance="healthy"}', values: 1x60}
      - {series: 'pelagic_is_member{instance="faulty"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicFinalityStalled",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_share_holder_margin{instance="healthy"}', values: 67x60}
      - {series: 'pelagic_share_holder_margin{instance="faulty"}', values: 66x60}
      - {series: 'pelagic_committee_size{instance="healthy"}', values: 400x60}
      - {series: 'pelagic_committee_size{instance="faulty"}', values: 400x60}
      - {series: 'pelagic_has_share{instance="healthy"}', values: 1x60}
      - {series: 'pelagic_has_share{instance="faulty"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicShareMarginLow",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_carried_over{instance="healthy"}', values: 0x60}
      - {series: 'pelagic_carried_over{instance="faulty"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicCarriedOver",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_disqualified_dealers{instance="healthy"}', values: 0x60}
      - {series: 'pelagic_disqualified_dealers{instance="faulty"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicDealerDisqualified",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_quarantines_total{instance="healthy"}', values: 3x60}
      - {series: 'pelagic_quarantines_total{instance="faulty"}', values: 3x55 4x5}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicInvalidSignatures",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_leader_changes_total{instance="healthy"}', values: 0x55 1x5}
      - {series: 'pelagic_leader_changes_total{instance="faulty"}', values: 0x55 20x5}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicCollectorUnstable",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_fsync_duration_seconds_bucket{instance="healthy",le="0.064"}', values: 0+100x60}
      - {series: 'pelagic_fsync_duration_seconds_bucket{instance="faulty",le="0.064"}', values: 0+90x60}
      - {series: 'pelagic_fsync_duration_seconds_bucket{instance="healthy",le="0.128"}', values: 0+100x60}
      - {series: 'pelagic_fsync_duration_seconds_bucket{instance="faulty",le="0.128"}', values: 0+100x60}
      - {series: 'pelagic_fsync_duration_seconds_bucket{instance="healthy",le="+Inf"}', values: 0+100x60}
      - {series: 'pelagic_fsync_duration_seconds_bucket{instance="faulty",le="+Inf"}', values: 0+100x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicFsyncSlow",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_http_missing_heights{instance="healthy"}', values: 900-10x60}
      - {series: 'pelagic_http_missing_heights{instance="faulty"}', values: 900x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicBackfillStalled",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_http_corrupt_records_total{instance="healthy"}', values: 0x60}
      - {series: 'pelagic_http_corrupt_records_total{instance="faulty"}', values: 0x55 1x5}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicHistoryCorrupt",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_relay_final_height_age_seconds{instance="healthy"}', values: 380x60}
      - {series: 'pelagic_relay_final_height_age_seconds{instance="faulty"}', values: 31x60}
      - {series: 'pelagic_relay_max_block_interval_seconds{instance="healthy"}', values: 384x60}
      - {series: 'pelagic_relay_max_block_interval_seconds{instance="faulty"}', values: 0x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicRelayStale",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_relay_live_upstreams{instance="healthy"}', values: 1x60}
      - {series: 'pelagic_relay_live_upstreams{instance="faulty"}', values: 1x58 0x1}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicRelayUpstreamsLost",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_relay_live_upstreams{instance="healthy"}', values: 3x55 2x4}
      - {series: 'pelagic_relay_live_upstreams{instance="faulty"}', values: 2x60}
      - {series: 'pelagic_relay_upstreams{instance="healthy"}', values: 3x60}
      - {series: 'pelagic_relay_upstreams{instance="faulty"}', values: 3x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicRelayUpstreamDown",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_relay_invalid_responses_total{instance="healthy"}', values: 3x60}
      - {series: 'pelagic_relay_invalid_responses_total{instance="faulty"}', values: 3x55 4x5}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicRelayInvalidUpstream",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_http_connections{instance="healthy"}', values: 90x60}
      - {series: 'pelagic_http_connections{instance="faulty"}', values: 91x60}
      - {series: 'pelagic_http_max_connections{instance="healthy"}', values: 100x60}
      - {series: 'pelagic_http_max_connections{instance="faulty"}', values: 100x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicConnectionsNearLimit",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_unreachable_roster_members{instance="healthy"}', values: 0x60}
      - {series: 'pelagic_unreachable_roster_members{instance="faulty"}', values: 134x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicRosterAddressUnreachable",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_peers_with_other_wire_version{instance="healthy"}', values: 1x60}
      - {series: 'pelagic_peers_with_other_wire_version{instance="faulty"}', values: 134x60}
      - {series: 'pelagic_committee_size{instance="healthy"}', values: 400x60}
      - {series: 'pelagic_committee_size{instance="faulty"}', values: 400x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicWireVersionMismatch",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="no_quorum"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="no_quorum"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicQuorumUnreachable",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="stalled"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="stalled"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicVotesMissing",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="no_blocks"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="no_blocks"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicNoBlocks",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="late_blocks"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="late_blocks"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicLateBlocks",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="chain_diverged"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="chain_diverged"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicChainDiverged",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="roster_mismatch"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="roster_mismatch"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicRosterMismatch",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="behind"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="behind"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicBehind",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="no_share"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="no_share"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicShareMissing",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="catching_up"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="catching_up"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicRecoveryStalled",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="wrong_anchor"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="wrong_anchor"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicWrongAnchor",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_offenses_total{instance="healthy"}', values: 1x60}
      - {series: 'pelagic_offenses_total{instance="faulty"}', values: 0x55 1x5}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicMisbehaviorProved",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_duplicate_handshakes_total{instance="healthy"}', values: 1x60}
      - {series: 'pelagic_duplicate_handshakes_total{instance="faulty"}', values: 0x55 1x5}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicDuplicateIdentity",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="slow_finality"}', values: 0x60}
      - {series: 'pelagic_problem{instance="faulty",code="slow_finality"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicFinalitySlow",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="upgrade_overdue"}', values: 0x60}
      - {series: 'pelagic_problem{instance="faulty",code="upgrade_overdue"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicUpgradeIncomplete",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="sentry_down"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="sentry_down"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicSentryDown",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="config_refused"}', values: 0x60}
      - {series: 'pelagic_problem{instance="faulty",code="config_refused"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicConfigRefused",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="no_key"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="no_key"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicKeyMissing",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="disk_stalled"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="disk_stalled"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicDiskStalled",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="vault_failing"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="vault_failing"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicVaultFailing",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_problem{instance="healthy",code="restoring"}', values: 0x59 1}
      - {series: 'pelagic_problem{instance="faulty",code="restoring"}', values: 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicRestorationStalled",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_peer_stalled_connections_total{instance="healthy",lane="background"}', values: 0x55 17x5}
      - {series: 'pelagic_peer_stalled_connections_total{instance="faulty",lane="background"}', values: 0x55 200x5}
      - {series: 'pelagic_committee_size{instance="healthy"}', values: 400x60}
      - {series: 'pelagic_committee_size{instance="faulty"}', values: 400x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicTransfersStalled",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_archive_margin{instance="healthy"}', values: 67x60}
      - {series: 'pelagic_archive_margin{instance="faulty"}', values: 66x60}
      - {series: 'pelagic_committee_size{instance="healthy"}', values: 400x60}
      - {series: 'pelagic_committee_size{instance="faulty"}', values: 400x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicArchiveMarginLow",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
  - interval: 30s
    input_series:
      - {series: 'pelagic_unsealed_segments{instance="healthy"}', values: 900-10x60}
      - {series: 'pelagic_unsealed_segments{instance="faulty"}', values: 2x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PelagicSealingStalled",alertstate="firing"})
        eval_time: 30m
        exp_samples: *faulty
