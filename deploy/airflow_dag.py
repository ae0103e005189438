"""Lists the day's most unusual cards every night. This is an example that has not been run.

Airflow's workers need what docs/nightly.md lists, and the same folder of reports. A retry goes on where the last try ended.
"""

from datetime import UTC, datetime

from airflow.providers.standard.operators.bash import BashOperator
from airflow.sdk import DAG

with DAG("kestrel_cards", schedule="@daily", start_date=datetime(2027, 1, 1, tzinfo=UTC), catchup=False):
    BashOperator(
        task_id="night", bash_command="kestrel night {{ ds }} --config /etc/kestrel/night.toml", retries=3
    )
