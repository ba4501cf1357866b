# The scrape jobs must be named pelagic-adapter, pelagic-follower and pelagic-relayer.
groups:
  - name: pelagic-ethereum
    rules:
      - alert: PelagicAdapterDown
        expr: up{job="pelagic-adapter"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Adapter {{ $labels.instance }} does not answer scrapes."
      - alert: PelagicRelayerDown
        expr: up{job="pelagic-relayer"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Relayer {{ $labels.instance }} does not answer scrapes."
      - alert: PelagicFollowerDown
        expr: up{job="pelagic-follower"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Follower {{ $labels.instance }} does not answer scrapes, so its chain node may not advance."
      # With the label, each change of the code would restart `for`.
      - alert: PelagicAdapterProblem
        expr: max without (code) (pelagic_adapter_problem) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Adapter {{ $labels.instance }} has a problem; /readyz has the cause."
      - alert: PelagicRelayerProblem
        expr: max without (code) (pelagic_relayer_problem) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Relayer {{ $labels.instance }} has a problem; /readyz has the cause."
      - alert: PelagicFollowerProblem
        expr: max without (code) (pelagic_follower_problem) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Follower {{ $labels.instance }} has a problem; /readyz has the cause."
      - alert: PelagicJoinersDeferred
        expr: pelagic_adapter_deferred_joiners > 0
        labels: { severity: warning }
        annotations:
          summary: "Joiners wait because they or members are absent; the log of {{ $labels.instance }} names them."
