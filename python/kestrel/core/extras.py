"""The optional parts of the package. Each is checked for where it is first needed, so that the error can name it."""

import importlib.util

from kestrel.errors import InputError

#: The modules that each extra of `pyproject.toml` installs.
_MODULES = {
    "cloud": ["obstore", "boto3"],
    "ray": ["ray"],
    "cluster": ["ray", "prometheus_client"],
}


def require(extra: str, purpose: str) -> None:
    """Raises `InputError` unless the extra is installed. It imports nothing."""
    for module in _MODULES[extra]:
        if importlib.util.find_spec(module) is None:
            raise InputError(f"{purpose} needs the package {module}: pip install 'kestrel-knn[{extra}]'")
