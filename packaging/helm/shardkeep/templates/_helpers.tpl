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

{{- define "shardkeep.priorityClass" -}}
{{ .Values.priorityClassName | default (printf "shardkeep.%s.%s" .Release.Namespace .Release.Name) | quote }}
{{- end }}

{{- define "shardkeep.keptId" -}}
{{- dig "data" "id" "" (lookup "v1" "ConfigMap" .Release.Namespace (printf "%s-id" .Release.Name)) -}}
{{- end }}

{{- /* An id that is drawn is remembered, so that all templates get the same. */ -}}
{{- define "shardkeep.clusterId" -}}
{{- $kept := include "shardkeep.keptId" . -}}
{{- if and $kept .Values.clusterId (ne $kept .Values.clusterId) -}}
{{- fail (printf "clusterId cannot be changed: the ConfigMap %s-id has %s." .Release.Name $kept) -}}
{{- end -}}
{{- if not (or $kept .Values.clusterId .Release.IsInstall) -}}
{{- fail "Set clusterId to the field cluster of `shardkeep status --json`." -}}
{{- end -}}
{{- $_ := set .Release "DrawnId" (.Release.DrawnId | default (randAlphaNum 32 | sha256sum | trunc 16)) -}}
{{ $kept | default .Values.clusterId | default .Release.DrawnId }}
{{- end }}

{{- /* What `shardkeep found` and `shardkeep node` must agree on. */ -}}
{{- define "shardkeep.clusterArgs" -}}
- --cluster={{ include "shardkeep.cluster" . }}
- --cluster-id={{ include "shardkeep.clusterId" . }}
- --tolerance={{ .Values.tolerance }}
- {{ printf "--etcd=%s" (join "," .Values.etcd) | quote }}
{{- if .Values.tls.secretName }}
- --tls=/tls
{{- end }}
{{- end }}

{{- define "shardkeep.confined" -}}
runAsNonRoot: true
runAsUser: 7700
runAsGroup: 7700
allowPrivilegeEscalation: false
readOnlyRootFilesystem: true
capabilities: {drop: [ALL]}
{{- end }}

{{- define "shardkeep.tlsVolume" -}}
- name: tls
  secret:
    secretName: {{ .Values.tls.secretName | quote }}
    defaultMode: 288 # 0440
    items:
      {{- range list "ca.pem" "node.pem" "node.key" "token.keys" }}
      - {key: {{ . }}, path: {{ . }}}
      {{- end }}
{{- end }}

{{- define "shardkeep.image" -}}
{{- $repository := required "Set image.repository to where you pushed the image." .Values.image.repository -}}
image: "{{ $repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
{{- end }}
