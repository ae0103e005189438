"""Running a job: in this process, or with the driver and the workers that both kinds of cluster share."""
