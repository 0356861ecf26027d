{{- define "shardkeep.selector" -}}
app.kubernetes.io/name: shardkeep
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "shardkeep.metadata" -}}
name: {{ .Release.Name | quote }}
namespace: {{ .Release.Namespace | quote }}
labels:
  {{- include "shardkeep.selector" . | nindent 2 }}
  app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
  app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}

{{- /* A namespace has no dot, so no two releases get the same name. It has at most 64 characters. */ -}}
{{- define "shardkeep.cluster" -}}
{{- $name := printf "%s.%s" .Release.Namespace .Release.Name -}}
{{- if gt (len $name) 64 -}}
{{- $name = printf "%s-%s" (trunc 55 $name) (sha256sum $name | trunc 8) -}}
{{- end -}}
{{ .Values.cluster | default $name }}
{{- end }}

{{- define "shardkeep.image" -}}
{{- $repository := required "Set image.repository to where you pushed the image." .Values.image.repository -}}
image: "{{ $repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
{{- end }}
