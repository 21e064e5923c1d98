apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: spotps-coordinator
spec:
  replicas: 3
  serviceName: spotps
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: spotps
      app.kubernetes.io/component: coordinator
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
        - name: coordinator
          image: spotps:0.6.0
          args:
            - coordinator
            - --listen=0.0.0.0:7400
            - --advertise=$(POD_NAME).spotps:7400
            - --data-directory=/state/coordinator
            - --dashboard=0.0.0.0:7480
          envFrom: [{configMapRef: {name: spotps}}]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          # Restarts and evictions wait until this pod's etcd member votes again.
          readinessProbe:
            exec: {command: [sh, -c, "exec spotps ready --etcd-member=$POD_NAME.spotps:7400"]}
            periodSeconds: 5
            timeoutSeconds: 4
            failureThreshold: 1
            successThreshold: 2
          resources:
            requests: {cpu: "1", memory: 2Gi}
          volumeMounts:
            - {name: state, mountPath: /state}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          secret:
            secretName: spotps-coordinator
            defaultMode: 0440
            items:
              - {key: ca.pem, path: ca.pem}
              - {key: certificate.pem, path: certificate.pem}
              - {key: key.pem, path: key.pem}
              - {key: etcd-certificate.pem, path: etcd/certificate.pem}
              - {key: etcd-key.pem, path: etcd/key.pem}
  volumeClaimTemplates:
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: spotps-coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: spotps, app.kubernetes.io/component: coordinator}
