# Relays. The ConfigMap pelagic-network must hold anchor.json.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: pelagic-relay
spec:
  replicas: 2
  serviceName: pelagic-relay
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: pelagic-relay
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
        - name: relay
          image: pelagic
          imagePullPolicy: IfNotPresent
          args:
            - relay
            - --anchor=/etc/pelagic/network/anchor.json
            - --listen=[::]:8080
            - --data-directory=/var/lib/pelagic/data
          env:
            # Add validators of other operators, separated by commas.
            - {name: PELAGIC_UPSTREAM, value: "http://pelagic-validator:7401"}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          resources:
            requests: {cpu: "1", memory: 1Gi}
          ports:
            - {name: client, containerPort: 8080}
          startupProbe:
            httpGet: {path: /healthz, port: client}
            failureThreshold: 60
          readinessProbe:
            httpGet: {path: /readyz, port: client}
            periodSeconds: 2
          volumeMounts:
            - {name: network, mountPath: /etc/pelagic/network, readOnly: true}
            - {name: data, mountPath: /var/lib/pelagic}
      volumes:
        - {name: network, configMap: {name: pelagic-network}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 50Gi}}
---
apiVersion: v1
kind: Service
metadata:
  name: pelagic-relay
spec:
  selector:
    app.kubernetes.io/name: pelagic-relay
  ports:
    - {name: client, port: 8080, targetPort: client}
