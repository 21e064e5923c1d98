# A repeated `spotps submit` attaches to its unfinished job, so a restart of this pod is harmless.
apiVersion: batch/v1
kind: Job
metadata:
  name: spotps-submit
spec:
  # These are a rejected, paused or cancelled job. A retry after a cancel would start a new one.
  podFailurePolicy:
    rules:
      - {action: Ignore, onPodConditions: [{type: DisruptionTarget, status: "True"}]}
      - {action: FailJob, onExitCodes: {operator: In, values: [3, 4, 5]}}
  template:
    spec:
      restartPolicy: Never
      nodeSelector: {spotps/pool: reliable}
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: submit
          image: spotps:0.6.0
          args:
            - submit
            - --data=/data/clicks/*.tsv
            - --format=criteo
            - --model=lr
            - --servers=24
            - --output=/data/out
          envFrom: [{configMapRef: {name: spotps}}]
          resources:
            requests: {cpu: "4", memory: 8Gi}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - {name: data, persistentVolumeClaim: {claimName: spotps-data}}
        - {name: credentials, secret: {secretName: spotps-operator, defaultMode: 0440}}
