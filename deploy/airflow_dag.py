"""Lists the day's most unusual cards every night. The run at midnight lists the day that has just ended.

Airflow's workers need what docs/nightly.md lists, and the same folder of reports. A retry goes on where the last try ended.
"""

from datetime import UTC, datetime

from airflow.providers.standard.operators.bash import BashOperator
from airflow.sdk import DAG

#: In Airflow 3, `ds` is the day that has just begun, or with `create_cron_data_intervals`, the one before. This suits both.
YESTERDAY = "{{ macros.ds_add(data_interval_end | ds, -1) }}"

with DAG("kestrel_cards", schedule="@daily", start_date=datetime(2027, 1, 1, tzinfo=UTC), catchup=False):
    BashOperator(
        task_id="night", bash_command=f"kestrel night {YESTERDAY} --config /etc/kestrel/night.toml", retries=3
    )
