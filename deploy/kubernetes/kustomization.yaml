# See docs/operations/deployment.md. Set the image, the bucket and the region, and create the two secrets.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [log.yaml, query.yaml, compactor.yaml]
images:
  - {name: logvec, newName: registry.example.com/logvec, newTag: latest}
configMapGenerator:
  - name: logvec-environment
    literals:
      - LOGVEC_S3_ENDPOINTS=https://s3.us-east-1.amazonaws.com
      - LOGVEC_S3_REGION=us-east-1
      - LOGVEC_S3_BUCKET=my-bucket
      - LOGVEC_SEEDS=log-0.log:7000,log-1.log:7000,log-2.log:7000
      - LOGVEC_CREDENTIALS_DIR=/etc/logvec
      - LOGVEC_METRICS_LISTEN=:9100
      # Keys reach the pods in plain HTTP. End TLS in front of the Service, and encrypt or isolate the pods' network.
      - LOGVEC_ALLOW_PLAIN_HTTP=true
