apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: spotps-server
spec:
  replicas: 24
  serviceName: spotps
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: spotps
      app.kubernetes.io/component: server
      spotps/pool: reliable
  template:
    metadata:
      labels: *labels
    spec:
      nodeSelector: {spotps/pool: reliable}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {labelSelector: {matchLabels: *labels}, topologyKey: kubernetes.io/hostname}
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: server
          image: spotps:0.6.0
          args:
            - server
            - --listen=0.0.0.0:7401
            - --advertise=$(POD_NAME).spotps:7401
            - --data-directory=/state/server
            - --machine=$(NODE_NAME)
          envFrom: [{configMapRef: {name: spotps}}]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          # Restarts and evictions wait until every shard has two synced replicas again.
          readinessProbe:
            exec: {command: [sh, -c, "exec spotps ready --server=$POD_NAME.spotps:7401"]}
            periodSeconds: 5
            timeoutSeconds: 4
            failureThreshold: 1
            successThreshold: 2
          resources:
            requests: {cpu: "4", memory: 8Gi}
          volumeMounts:
            - {name: state, mountPath: /state}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          secret:
            secretName: spotps-server
            defaultMode: 0440
  volumeClaimTemplates:
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: spotps-server
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: spotps, app.kubernetes.io/component: server}
