# One job on a Ray cluster that KubeRay makes for it. This is an example that has not been run.
# The service account must be allowed to list, read, write and delete in the bucket.
apiVersion: ray.io/v1
kind: RayJob
metadata:
  name: kestrel-cards
spec:
  entrypoint: kestrel knn s3://lake/cards s3://lake/neighbors --scores --ray auto --workers 16 --threads 4 --memory 10GiB
  backoffLimit: 2  # Running the job again is always safe.
  shutdownAfterJobFinishes: true
  rayClusterSpec:
    headGroupSpec:
      rayStartParams: {num-cpus: "0"}
      template:
        spec:
          serviceAccountName: kestrel
          containers:
            - name: ray-head
              image: kestrel
              resources:
                limits: {cpu: 4, memory: 8Gi}
    workerGroupSpecs:
      - groupName: workers
        replicas: 16
        minReplicas: 16
        maxReplicas: 16
        rayStartParams: {object-store-memory: "200000000"}  # No point passes through Ray's object store.
        template:
          spec:
            serviceAccountName: kestrel
            containers:
              - name: ray-worker
                image: kestrel
                resources:
                  limits: {cpu: 4, memory: 16Gi, ephemeral-storage: 50Gi}
