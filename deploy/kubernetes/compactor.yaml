apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: compactor
spec:
  serviceName: compactor
  replicas: 2
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: logvec, role: compactor}
  template:
    metadata:
      labels: {app: logvec, role: compactor}
    spec:
      # Service links would define LOGVEC_ variables, which logvec reads as flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: compactor
          image: logvec
          args:
            - compactor
            - --disk-cache-bytes=16GiB
          envFrom:
            - configMapRef: {name: logvec-environment}
            - secretRef: {name: logvec-s3}
          env:
            - {name: LOGVEC_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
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
            # For `kubectl exec` of export and restore.
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: credentials, secret: {secretName: logvec-credentials, defaultMode: 0440}}
        - {name: data, emptyDir: {sizeLimit: 32Gi}}
        - {name: temporary, emptyDir: {}}
