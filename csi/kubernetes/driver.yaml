apiVersion: v1
kind: Namespace
metadata:
  name: vdarray-csi
  labels: {pod-security.kubernetes.io/enforce: privileged}
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata: {name: csi.vdarray.dev}
spec: {attachRequired: true, fsGroupPolicy: File, volumeLifecycleModes: [Persistent]}
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: {name: vdarray}
provisioner: csi.vdarray.dev
allowVolumeExpansion: true
mountOptions: [discard]
parameters: {csi.storage.k8s.io/fstype: ext4}
