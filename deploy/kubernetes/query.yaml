# The public API, in plain HTTP: terminate TLS in front of it, or add a certificate to the query nodes.
apiVersion: v1
kind: Service
metadata:
  name: api
spec:
  selector: {app: logvec, role: query}
  ports:
    - {name: http, port: 8000}
---
apiVersion: v1
kind: Service
metadata:
  name: query
spec:
  clusterIP: None
  # Nodes must resolve each other before they are ready.
  publishNotReadyAddresses: true
  selector: {app: logvec, role: query}
  ports:
    - {name: rpc, port: 7001}
---
# Collections are routed by node name, so a stable name and volume keep the disk cache useful after a restart.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: query
spec:
  serviceName: query
  replicas: 3
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: logvec, role: query}
  template:
    metadata:
      labels: {app: logvec, role: query}
    spec:
      # Service links would define LOGVEC_ variables, which logvec reads as flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: logvec, role: query}}
      containers:
        - name: query
          image: logvec
          args:
            - query
            - --listen=:7001
            - --advertise=$(LOGVEC_NAME).query:7001
            - --http-listen=:8000
            - --disk-cache-bytes=160GiB
          envFrom:
            - configMapRef: {name: logvec-environment}
            - secretRef: {name: logvec-s3}
          env:
            - {name: LOGVEC_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: http, containerPort: 8000}
            - {name: rpc, containerPort: 7001}
            - {name: diagnostics, containerPort: 9100}
          readinessProbe: {httpGet: {path: /readyz, port: diagnostics}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /healthz, port: diagnostics}, timeoutSeconds: 5, failureThreshold: 6}
          # The node closes its port on SIGTERM, so the Service must stop sending connections first.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          resources:
            requests: {cpu: "8", memory: 32Gi}
            limits: {memory: 32Gi}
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
        resources: {requests: {storage: 200Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: query
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: logvec, role: query}
