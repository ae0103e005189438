"""What etcd holds: the records of folders, batches and jobs, and the transactions that change them."""
