# Required: an image built from the Dockerfile.
image: ""
imagePullSecrets: []

# Required, unless insecure is set: a Secret with ca.crt, tls.crt and tls.key, for a certificate with the node role.
tlsSecret: ""
# Runs without TLS. Anyone who can reach a pod can then read and change everything.
insecure: false

# Leave this empty for a new store, which gets a random identity. Set it only to restore a store
# whose namespace was lost: the members then wait for the backup.
identity: ""

# Stops the members, and starts one idle pod with this member's volume (0 to 4), for restore and recover. -1 is off.
maintenance: -1
# With maintenance, runs that member in place of the idle pod. The others stay stopped.
alone: false

clusterDomain: cluster.local

store:
  storage: 40Gi
  storageClassName: ""
  resources:
    requests: {cpu: "1", memory: 2Gi}
  # Set this to false only on fewer than five machines, where one machine's loss can then stop the store.
  onePerMachine: true
  extraArgs: []
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []

router:
  replicas: 3
  storage: 5Gi
  storageClassName: ""
  resources:
    requests: {cpu: "1", memory: 1Gi}
  # How long a stopping router takes queries while its Service drops it.
  drainSeconds: 5
  extraArgs: []
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []

# It acts only on tables that have a `replicas` or `retention` setting.
balancer:
  enabled: true
  # A Secret like tlsSecret, for a certificate with the writer role. Without it, the balancer is given the nodes' own.
  tlsSecret: ""
  resources:
    requests: {cpu: 100m, memory: 512Mi}
  extraArgs: []
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
