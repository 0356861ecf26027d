# The seed for clients. They learn the nodes' own addresses through it, and send data straight there.
apiVersion: v1
kind: Service
metadata:
  {{- include "shardkeep.metadata" . | nindent 2 }}
spec:
  selector:
    {{- include "shardkeep.selector" . | nindent 4 }}
  ports:
    - {name: node, port: {{ .Values.port }}, targetPort: node}
    - {name: http, port: {{ .Values.httpPort }}, targetPort: http}
