{{- if not .Values.priorityClassName }}
# Without it, a pod that waits for room would take a node's place while that is being replaced.
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata:
  name: {{ include "shardkeep.priorityClass" . }}
value: 1000000
description: The nodes of shardkeep
{{- end }}
