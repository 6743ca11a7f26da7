# Keeps a tag of one model in /var/lib/granary-pull on every node. See docs/releases.md.
# First: kubectl create secret generic granary-pull --from-literal=token=hf_...
# Only user and group 7411 can open that folder, so give your model's pods supplementalGroups: [7411].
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
      securityContext: {runAsUser: 7411, runAsGroup: 7411}
      # Peers are sent to the address that the hub sees, and a pod's calls usually leave with its node's.
      # If a firewall stands between the nodes, add --listen=:PORT to both commands and open that port.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      # GPU nodes are tainted, each provider's by another key. Add a nodeSelector to leave other nodes out.
      tolerations: [{operator: Exists, effect: NoSchedule}]
      initContainers:
        # The kubelet makes the folder root's, and readable by every user of the node.
        - name: private
          image: busybox:1.37
          command: [sh, -c, "chown -hR 7411:7411 /models && chmod 750 /models"]
          volumeMounts: [{name: models, mountPath: /models}]
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN, FOWNER]}
        # This pulls once, so that a pod is ready only when its node has the model.
        - name: first
          image: &image registry.example.com/granary:latest # from `make image`
          command: [/usr/local/bin/granary, pull, admin/model, --revision=prod, --keep=3, --json, "--name=$(NODE)"]
          env: &env
            - {name: HF_ENDPOINT, value: "https://hub.example.com"}
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: HF_HUB_CACHE, value: /models}
            - {name: HF_TOKEN_PATH, value: /secret/token} # a new token is taken up without a restart
          volumeMounts: &mounts
            - {name: models, mountPath: /models}
            - {name: secret, mountPath: /secret, readOnly: true}
          securityContext: &security
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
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
