# The three founding log nodes, one per zone. Do not change replicas: see docs/operations/deployment.md.
apiVersion: v1
kind: Service
metadata:
  name: log
spec:
  clusterIP: None
  # Nodes must resolve each other before they are ready.
  publishNotReadyAddresses: true
  selector: {app: logvec, role: log}
  ports:
    - {name: rpc, port: 7000}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: log
spec:
  serviceName: log
  replicas: 3
  podManagementPolicy: Parallel
  # rollout.sh restarts the pods. A rolling update would ignore the other roles, and pods with lower ordinals that are down.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: logvec, role: log}
  template:
    metadata:
      labels: {app: logvec, role: log}
    spec:
      # Service links would define LOGVEC_ variables, which logvec reads as flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: {matchLabels: {app: logvec, role: log}}
      containers:
        - name: log
          image: logvec
          args:
            - log
            - --listen=:7000
            - --initial-cluster=log-0=log-0.log:7000@zone-0,log-1=log-1.log:7000@zone-1,log-2=log-2.log:7000@zone-2
            - --shards=12
            - --wal-bytes=20GiB
          envFrom:
            - configMapRef: {name: logvec-environment}
            - secretRef: {name: logvec-s3}
          env:
            - {name: LOGVEC_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: rpc, containerPort: 7000}
            - {name: diagnostics, containerPort: 9100}
          readinessProbe: {httpGet: {path: /readyz, port: diagnostics}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /healthz, port: diagnostics}, timeoutSeconds: 5, failureThreshold: 6}
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/logvec}
            - {name: credentials, mountPath: /etc/logvec, readOnly: true}
            # For `kubectl exec` of backup and verify.
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: temporary, emptyDir: {}}
        - {name: credentials, secret: {secretName: logvec-credentials, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 50Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: log
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: logvec, role: log}
