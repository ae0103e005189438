"""Scores the cards every night on a Ray cluster. This is an example that has not been run.

Airflow's workers need only `ray[default]`. A retry is safe: a job that has committed succeeds at once.
"""

from datetime import UTC, datetime

from airflow.providers.standard.operators.bash import BashOperator
from airflow.sdk import DAG

with DAG("kestrel_cards", schedule="@daily", start_date=datetime(2027, 1, 1, tzinfo=UTC), catchup=False):
    submit = "ray job submit --address http://ray-head:8265 --"
    # The day's own partition does not change between tries, as a whole table might.
    paths = "s3://lake/cards/day={{ ds }} s3://lake/neighbors/day={{ ds }}"
    search = BashOperator(
        task_id="knn", bash_command=f"{submit} kestrel knn {paths} --scores --ray auto", retries=3
    )
    search >> BashOperator(task_id="verify", bash_command=f"{submit} kestrel verify {paths} --quick")
