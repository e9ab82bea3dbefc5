apiVersion: apps/v1
kind: DaemonSet
metadata: {name: node, namespace: vdarray-csi}
spec:
  selector: {matchLabels: {app: vdarray-csi-node}}
  template:
    metadata: {labels: {app: vdarray-csi-node}}
    spec:
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      hostNetwork: true  # The NVMe/TCP connections must outlive the pod.
      nodeSelector: {kubernetes.io/os: linux}
      tolerations: [{operator: Exists}]
      containers:
        - name: plugin
          image: vdarray-csi:@VERSION@
          securityContext: {privileged: true}
          args:
            - node
            - --listen=unix:///csi/csi.sock
            - --endpoints=$(ENDPOINTS)
            - --token-file=/array/token
            - --ca-file=/array/ca.crt
            - --node-name=$(NODE_NAME)
          env:
            - {name: ENDPOINTS, valueFrom: {secretKeyRef: {name: node, key: endpoints}}}
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: array, mountPath: /array, readOnly: true}
            - {name: kubelet, mountPath: /var/lib/kubelet, mountPropagation: Bidirectional}
            - {name: devices, mountPath: /dev}
            - {name: nvme, mountPath: /etc/nvme, readOnly: true}
        - name: registrar
          image: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.12.0
          args:
            - --csi-address=/csi/csi.sock
            - --kubelet-registration-path=/var/lib/kubelet/plugins/csi.vdarray.dev/csi.sock
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: registration, mountPath: /registration}
      volumes:
        - {name: socket, hostPath: {path: /var/lib/kubelet/plugins/csi.vdarray.dev, type: DirectoryOrCreate}}
        - {name: registration, hostPath: {path: /var/lib/kubelet/plugins_registry, type: Directory}}
        - {name: kubelet, hostPath: {path: /var/lib/kubelet, type: Directory}}
        - {name: devices, hostPath: {path: /dev, type: Directory}}
        - {name: nvme, hostPath: {path: /etc/nvme, type: Directory}}
        - {name: array, secret: {secretName: node}}
