{{/* Servers and sync must see the same files. Each of these takes the chart's root. */}}

{{- define "tidemark.lakeEnv" -}}
envFrom:
{{- with .Values.sql.s3Secret }}
  - secretRef: {name: {{ quote . }}}
{{- else }} []
{{- end }}
{{- end }}

{{- define "tidemark.lakeMounts" -}}
{{ include "tidemark.mounts" . }}
{{- if .Values.sql.claim }}
- {name: lake, mountPath: /lake, readOnly: true}
{{- end }}
{{- end }}

{{/* Also takes what tidemark.volumes does. */}}
{{- define "tidemark.lakeVolumes" -}}
{{ include "tidemark.volumes" . }}
{{- with .Values.sql.claim }}
- {name: lake, persistentVolumeClaim: {claimName: {{ quote . }}, readOnly: true}}
{{- end }}
{{- end }}
