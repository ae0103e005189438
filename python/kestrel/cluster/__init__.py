"""The managed cluster: Kestrel's own etcd, Ray and durable stores, and the jobs that run on them."""
