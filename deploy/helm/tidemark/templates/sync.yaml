{{- if (.Values.sql).data }}
{{- $sync := list . "sync" }}
{{- if not (or (hasPrefix "s3://" .Values.sql.data) (and .Values.sql.claim (hasPrefix "/lake/" (print .Values.sql.data "/")))) }}
{{- fail "set sql.data to s3://BUCKET/PREFIX, or to a folder in /lake, where sql.claim is mounted" }}
{{- end }}
# It may be killed at any time, so it needs no probe and no disruption budget.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "tidemark.name" $sync }}
  labels: {{- include "tidemark.labels" $sync | nindent 4 }}
spec:
  replicas: 1
  # Two with different flags would undo each other's work.
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- include "tidemark.labels" $sync | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tidemark.labels" $sync | nindent 8 }}
      annotations: {{ toJson .Values.sync.podAnnotations }}
    spec:
      {{- include "tidemark.pod" $sync | nindent 6 }}
      {{- with .Values.sql.serviceAccount }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      containers:
        - name: sync
          {{- include "tidemark.container" $sync | nindent 10 }}
          command:
            - tidemark-sql
            - sync
            - --watch
            - {{ print "--data=" .Values.sql.data | quote }}
            {{- range .Values.sync.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env: {{- include "tidemark.env" . | nindent 12 }}
          {{- include "tidemark.lakeEnv" . | nindent 10 }}
          volumeMounts: {{- include "tidemark.lakeMounts" . | nindent 12 }}
      volumes: {{- include "tidemark.lakeVolumes" (dict "Values" .Values "secret" .Values.sync.tlsSecret) | nindent 8 }}
{{- end }}
