# One validator. docs/containers.md creates the Secret pelagic-keys and the ConfigMap pelagic-network.
apiVersion: v1
kind: ConfigMap
metadata:
  name: pelagic-validator
data:
  node.toml: |
    identity_file = "/etc/pelagic/keys/identity.json"
    chain_token_file = "/etc/pelagic/keys/chain-token"
    genesis_file = "/etc/pelagic/network/genesis.json"
    # A founder writes this file. A joiner sets "/etc/pelagic/network/anchor.json", and seeds.
    anchor_file = "/var/lib/pelagic/anchor.json"
    data_directory = "/var/lib/pelagic/data"
    peer_listen = "[::]:7400"
    # The NetworkPolicy restricts these two.
    client_listen = "[::]:7401"
    chain_listen = "[::]:7402"
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: pelagic-validator
spec:
  # Never more: two processes must not have one identity.
  replicas: 1
  serviceName: pelagic-validator
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: pelagic-validator
  template:
    metadata:
      labels: *labels
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: validator
          image: pelagic
          imagePullPolicy: IfNotPresent
          args: [node, --config, /etc/pelagic/config/node.toml]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # A memory request equal to its limit gets no swap, even on a node with LimitedSwap.
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          ports:
            - {name: peers-tcp, containerPort: 7400}
            - {name: peers-udp, containerPort: 7400, protocol: UDP}
            - {name: client, containerPort: 7401}
            - {name: chain, containerPort: 7402}
          # There is no readiness probe: in a stall /readyz fails on every member, and they must stay reachable.
          startupProbe:
            httpGet: {path: /healthz, port: client}
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /healthz, port: client}
            timeoutSeconds: 5
            failureThreshold: 6
          volumeMounts:
            - {name: config, mountPath: /etc/pelagic/config, readOnly: true}
            - {name: keys, mountPath: /etc/pelagic/keys, readOnly: true}
            - {name: network, mountPath: /etc/pelagic/network, readOnly: true}
            - {name: state, mountPath: /var/lib/pelagic}
            - {name: data, mountPath: /var/lib/pelagic/data}
      volumes:
        - {name: config, configMap: {name: pelagic-validator}}
        - {name: keys, secret: {secretName: pelagic-keys, defaultMode: 0400}}
        - {name: network, configMap: {name: pelagic-network}}
  volumeClaimTemplates:
    # The trust anchor and the list of erased secrets, which must outlast a rollback of the other volume.
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Gi}}
    # The share. It needs ext4 or XFS. Never snapshot it or back it up.
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 50Gi}}
---
apiVersion: v1
kind: Service
metadata:
  name: pelagic-peers
spec:
  type: LoadBalancer
  # The node limits connections by their source address.
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: pelagic-validator
  ports:
    - {name: peers-tcp, port: 7400, targetPort: peers-tcp}
    - {name: peers-udp, port: 7400, targetPort: peers-udp, protocol: UDP}
---
apiVersion: v1
kind: Service
metadata:
  name: pelagic-validator
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: pelagic-validator
  ports:
    - {name: client, port: 7401, targetPort: client}
    - {name: chain, port: 7402, targetPort: chain}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: pelagic-validator
spec:
  podSelector:
    matchLabels:
      app.kubernetes.io/name: pelagic-validator
  ingress:
    - ports: [{port: 7400}, {port: 7400, protocol: UDP}]
    - from: [{podSelector: {}}]
      ports: [{port: 7401}]
    - from: [{podSelector: {matchLabels: {pelagic-chain-node: "true"}}}]
      ports: [{port: 7402}]
