# Needs the VolumeSnapshot CRDs and the snapshot controller.
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata: {name: vdarray}
driver: csi.vdarray.dev
deletionPolicy: Delete
