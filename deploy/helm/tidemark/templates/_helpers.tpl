{{/* Each of these takes a list: the chart's root, then a component's name. */}}

{{- define "tidemark.name" -}}
{{ (first .).Release.Name }}-{{ last . }}
{{- end }}

{{- define "tidemark.labels" -}}
app.kubernetes.io/name: tidemark
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* The domain under which a component's pods have their names. */}}
{{- define "tidemark.domain" -}}
{{ include "tidemark.name" . }}.{{ (first .).Release.Namespace }}.svc.{{ (first .).Values.clusterDomain }}
{{- end }}

{{/* What every pod has. */}}
{{- define "tidemark.pod" -}}
{{- $values := (first .).Values -}}
{{- $own := get $values (last .) -}}
# A Service's variables would begin with TIDEMARK_, and so be read as flags.
enableServiceLinks: false
automountServiceAccountToken: false
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
nodeSelector: {{ toJson $own.nodeSelector }}
tolerations: {{ toJson $own.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* What every container has. */}}
{{- define "tidemark.container" -}}
{{- $values := (first .).Values -}}
image: {{ required "set image to one built from Tidemark's Dockerfile" $values.image | quote }}
{{- /* The rollout has no values of its own, and needs next to nothing. */}}
resources: {{ toJson (dig (last .) "resources" (dict "requests" (dict "cpu" "10m" "memory" "64Mi")) $values.AsMap) }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "tidemark.spread" -}}
topologySpreadConstraints:
{{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  - topologyKey: {{ . }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "tidemark.labels" $ | nindent 8 }}
{{- end }}
{{- end }}

{{- define "tidemark.claim" -}}
{{- $own := get (first .).Values (last .) -}}
volumeClaimTemplates:
  - metadata: {name: data}
    spec:
      accessModes: [ReadWriteOnce]
      resources: {requests: {storage: {{ $own.storage | quote }}}}
      {{- with $own.storageClassName }}
      storageClassName: {{ quote . }}
      {{- end }}
{{- end }}

{{/* Liveness asks only that the process answers. A node that waits for others must not be restarted for it. */}}
{{- define "tidemark.probes" -}}
{{- $scheme := include "tidemark.scheme" (first .) | upper -}}
readinessProbe:
  httpGet: {path: /readyz, port: http, scheme: {{ $scheme }}}
  periodSeconds: 2
  timeoutSeconds: 2
livenessProbe:
  httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
  periodSeconds: 10
  timeoutSeconds: 5
  failureThreshold: 6
{{- end }}

{{/* A Service that names each pod, ready or not. Its list has a port in the middle. */}}
{{- define "tidemark.podNames" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ include "tidemark.name" . }}
  labels: {{- include "tidemark.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tidemark.labels" . | nindent 4 }}
  ports:
    - {name: http, port: {{ index . 1 }}}
{{- end }}

{{- define "tidemark.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "tidemark.name" . }}
  labels: {{- include "tidemark.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tidemark.labels" . | nindent 6 }}
{{- end }}

{{/* A service account, and a Role for it whose rules must follow. */}}
{{- define "tidemark.account" -}}
{{- $name := include "tidemark.name" . -}}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  labels: {{- include "tidemark.labels" . | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
  labels: {{- include "tidemark.labels" . | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote (first .).Release.Namespace }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
  labels: {{- include "tidemark.labels" . | nindent 4 }}
{{- end }}

{{/* The rest take the chart's root. */}}

{{- define "tidemark.scheme" -}}
{{- if eq (empty .Values.tlsSecret) (not .Values.insecure) -}}
{{- fail "set either tlsSecret, or insecure=true to let anyone who reaches a pod read and change everything" -}}
{{- end -}}
{{ .Values.insecure | ternary "http" "https" }}
{{- end }}

{{/* The members' URLs with a port, each after its name if named is set. Takes root, port and named. */}}
{{- define "tidemark.members" -}}
{{- $store := list .root "store" -}}
{{- range $i := until 5 -}}
{{- $name := printf "%s-%d" (include "tidemark.name" $store) $i -}}
{{ if $i }},{{ end }}{{ if $.named }}{{ $name }}={{ end }}{{ include "tidemark.scheme" $.root }}://{{ $name }}.{{ include "tidemark.domain" $store }}:{{ $.port }}
{{- end -}}
{{- end }}

{{/* These are in the environment, so that commands run by kubectl exec have them too. */}}
{{- define "tidemark.env" -}}
- name: POD_NAME
  valueFrom: {fieldRef: {fieldPath: metadata.name}}
- name: TIDEMARK_STORES
  value: {{ include "tidemark.members" (dict "root" . "port" 7400) }}
{{- if .Values.insecure }}
- {name: TIDEMARK_INSECURE, value: "true"}
{{- else }}
- {name: TIDEMARK_TLS_DIR, value: /tls}
{{- end }}
{{- end }}

{{/* The first member to start makes this ConfigMap. Other containers wait until it exists. */}}
{{- define "tidemark.identity" -}}
- name: TIDEMARK_IDENTITY
  valueFrom: {configMapKeyRef: {name: {{ include "tidemark.name" (list . "identity") }}, key: identity}}
{{- end }}

{{- define "tidemark.accountVolume" -}}
- name: account
  projected:
    sources:
      - serviceAccountToken: {path: token, expirationSeconds: 600}
      - configMap: {name: kube-root-ca.crt, items: [{key: ca.crt, path: ca.crt}]}
      - downwardAPI: {items: [{path: namespace, fieldRef: {fieldPath: metadata.namespace}}]}
{{- end }}

{{/* What every pod mounts. The root is read-only, and commands such as an import need scratch files. */}}
{{- define "tidemark.mounts" -}}
- {name: tmp, mountPath: /tmp}
{{- if .Values.tlsSecret }}
- {name: tls, mountPath: /tls, readOnly: true}
{{- end -}}
{{- end }}

{{/* Takes the root, or its Values with a secret to mount in place of tlsSecret. */}}
{{- define "tidemark.volumes" -}}
- {name: tmp, emptyDir: {}}
{{- if .Values.tlsSecret }}
- name: tls
  secret:
    secretName: {{ .secret | default .Values.tlsSecret | quote }}
    defaultMode: 288 # 0440
    items:
      - {key: ca.crt, path: ca.pem}
      - {key: tls.crt, path: cert.pem}
      - {key: tls.key, path: key.pem}
{{- end -}}
{{- end }}
