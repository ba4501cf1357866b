rule_files: [../alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'pelagic_adapter_problem{instance="a", code="rpc_failed"}', values: 1 stale }
      - { series: 'pelagic_adapter_problem{instance="a", code="chain_behind"}', values: _ 1 }
      - { series: 'pelagic_adapter_problem{instance="b", code="rpc_failed"}', values: 1 stale }
      - { series: 'pelagic_relayer_problem{instance="c", code="rpc_failed"}', values: 1 stale }
      - { series: 'pelagic_relayer_problem{instance="c", code="no_certificates"}', values: _ 1 }
      - { series: 'up{instance="a", job="pelagic-adapter"}', values: 1 1 }
      - { series: 'up{instance="d", job="pelagic-adapter"}', values: 0 0 }
      - { series: 'up{instance="e", job="pelagic-relayer"}', values: 0 0 }
      - { series: 'up{instance="f", job="pelagic-follower"}', values: 0 0 }
      - { series: 'pelagic_follower_problem{instance="g", code="engine_failed"}', values: 1 1 }
      - { series: 'pelagic_adapter_deferred_joiners{instance="a"}', values: 2 2 }
      - { series: 'pelagic_adapter_deferred_joiners{instance="b"}', values: 0 0 }
    alert_rule_test:
      - alertname: PelagicJoinersDeferred
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations:
              { summary: Joiners wait because they or members are absent; the log of a names them. }
      - alertname: PelagicAdapterProblem
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations: { summary: Adapter a has a problem; /readyz has the cause. }
      - alertname: PelagicRelayerProblem
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: c, severity: critical }
            exp_annotations: { summary: Relayer c has a problem; /readyz has the cause. }
      - alertname: PelagicAdapterDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: d, job: pelagic-adapter, severity: critical }
            exp_annotations: { summary: Adapter d does not answer scrapes. }
      - alertname: PelagicRelayerDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: e, job: pelagic-relayer, severity: critical }
            exp_annotations: { summary: Relayer e does not answer scrapes. }
      - alertname: PelagicFollowerDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: f, job: pelagic-follower, severity: critical }
            exp_annotations:
              { summary: "Follower f does not answer scrapes, so its chain node may not advance." }
      - alertname: PelagicFollowerProblem
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: g, severity: critical }
            exp_annotations: { summary: Follower g has a problem; /readyz has the cause. }
