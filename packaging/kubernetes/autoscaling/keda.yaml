# Scales the workers to useful_worker_count. See ../README.md.
apiVersion: v1
kind: Service
metadata:
  name: spotps-dashboard
spec:
  # Every coordinator reports the whole cluster.
  selector: {app.kubernetes.io/name: spotps, app.kubernetes.io/component: coordinator}
  ports: [{name: https, port: 7480}]
---
apiVersion: keda.sh/v1alpha1
kind: TriggerAuthentication
metadata:
  name: spotps-monitor
spec:
  secretTargetRef:
    - {parameter: ca, name: spotps-monitor, key: ca.pem}
    - {parameter: cert, name: spotps-monitor, key: certificate.pem}
    - {parameter: key, name: spotps-monitor, key: key.pem}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: spotps-worker
spec:
  scaleTargetRef: {name: spotps-worker}
  minReplicaCount: 0
  maxReplicaCount: 800
  pollingInterval: 5
  # This and the stabilization window keep the fleet from the end of a job to the start of the next.
  cooldownPeriod: 300
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        # By default a step at most doubles the fleet.
        scaleUp:
          policies: [{type: Pods, value: 800, periodSeconds: 15}]
        scaleDown:
          stabilizationWindowSeconds: 300
  # Without a fallback, the fleet keeps its size while no coordinator is active.
  triggers:
    - type: metrics-api
      metricType: AverageValue
      metadata:
        url: https://spotps-dashboard.default.svc:7480/status.json
        valueLocation: useful_worker_count
        targetValue: "1"
        authMode: tls
      authenticationRef: {name: spotps-monitor}
