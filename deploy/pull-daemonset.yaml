# Keeps a tag of one model in /var/lib/granary-pull on every node. See docs/releases.md.
# First: kubectl create secret generic granary-pull --from-literal=token=hf_...
# Only root and group 7411 can open that folder, so give your model's pods supplementalGroups: [7411].
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: granary-pull
spec:
  selector:
    matchLabels: {app: granary-pull}
  template:
    metadata:
      labels: {app: granary-pull}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsUser: 0, runAsGroup: 7411}
      initContainers:
        # The kubelet makes the folder readable by every user of the node.
        - name: private
          image: busybox:1.37
          command: [sh, -c, chgrp 7411 /models && chmod 750 /models]
          volumeMounts: [{name: models, mountPath: /models}]
          securityContext: &security
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
        # This pulls once, so that a pod is ready only when its node has the model.
        - name: first
          image: &image registry.example.com/granary:latest # any image with the binary and CA certificates
          command: [/usr/local/bin/granary, pull, admin/model, --revision=prod, --keep=3, --json, "--name=$(NODE)"]
          env: &env
            - {name: HF_ENDPOINT, value: "https://hub.example.com"}
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: HF_HUB_CACHE, value: /models}
            - {name: HF_TOKEN_PATH, value: /secret/token} # a new token is taken up without a restart
          volumeMounts: &mounts
            - {name: models, mountPath: /models}
            - {name: secret, mountPath: /secret, readOnly: true}
          securityContext: *security
          resources: &resources
            requests: {cpu: 100m, memory: 512Mi}
      containers:
        - name: follow
          image: *image
          command: [/usr/local/bin/granary, pull, admin/model, --revision=prod, --keep=3, --json, "--name=$(NODE)", --follow]
          env: *env
          volumeMounts: *mounts
          securityContext: *security
          resources: *resources
      volumes:
        - name: models
          hostPath: {path: /var/lib/granary-pull, type: DirectoryOrCreate}
        - name: secret
          secret: {secretName: granary-pull}
