apiVersion: apps/v1
kind: Deployment
metadata:
  name: spotps-worker
spec:
  replicas: 800
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: spotps
      app.kubernetes.io/component: worker
  template:
    metadata:
      labels: *labels
    spec:
      nodeSelector: {spotps/pool: spot}
      tolerations:
        - {key: spotps/pool, value: spot, effect: NoSchedule}
        - {key: kubernetes.azure.com/scalesetpriority, value: spot, effect: NoSchedule}
        - {key: cloud.google.com/gke-spot, value: "true", effect: NoSchedule}
      # SIGTERM makes a worker commit its running units. GKE gives a pod on a spot node 15 s.
      terminationGracePeriodSeconds: 15
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: worker
          image: spotps:0.6.0
          # One thread, as requested below; a pod without a limit sees all cores.
          args: [worker, --stay, --threads=1]
          envFrom: [{configMapRef: {name: spotps}}]
          resources:
            requests: {cpu: "1", memory: 512Mi}
          volumeMounts:
            - {name: data, mountPath: /data, readOnly: true}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - {name: data, persistentVolumeClaim: {claimName: spotps-data}}
        - {name: credentials, secret: {secretName: spotps-worker, defaultMode: 0440}}
