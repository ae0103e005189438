"""Where S3 is, and who asks it. Both are resolved here, with boto3, and every other library is told the answer.

Left to themselves, those libraries each read a part of AWS's settings, and take the rest to mean Amazon.
"""

from __future__ import annotations

import contextlib
import os
import re
from collections.abc import Iterator
from datetime import timedelta
from typing import TYPE_CHECKING, Any, NamedTuple

from kestrel.errors import AccessDeniedError, InputError

if TYPE_CHECKING:
    import boto3
    from obstore.auth.boto3 import Boto3CredentialProvider

#: How long a credential is used before boto3 is asked again. It renews one at least this long before it expires.
_CREDENTIAL_LIFE = timedelta(minutes=10)
#: The variables that name an endpoint, of which the first that is set counts. The last is obstore's own.
_ENDPOINT_VARIABLES = ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT")


class Endpoint(NamedTuple):
    """A server that the settings name in place of Amazon's, and the region that its requests are signed for."""

    url: str
    region: str


def is_s3(url: str) -> bool:
    """Whether `url` names something in S3, or in a store that speaks its protocol."""
    return url.startswith(("s3://", "s3a://"))


def endpoint() -> Endpoint | None:
    """The server that this process's settings name, or None if they leave it to Amazon."""
    with _session() as session:
        return _endpoint(session)


def default_to(other: Endpoint) -> None:
    """Has this whole process use another's server, unless its own settings name one."""
    if not endpoint():
        os.environ.update(AWS_ENDPOINT_URL_S3=other.url, AWS_REGION=other.region)


def obstore_options(url: str) -> dict[str, Any]:
    """The arguments with which `obstore` reaches the bucket of `url`, and renews its credential."""
    with _session() as session:
        place, provider = _place(session, url), _credential_provider(session, url)
        return place | ({"credential_provider": provider} if provider else {})


def delta_options(url: str) -> dict[str, str]:
    """The `storage_options` with which `deltalake` reaches the bucket of `url`, for the next few minutes."""
    options = obstore_options(url)
    credential = options.pop("credential_provider", dict)()
    # The library reads this variable for itself, and takes only a boolean where AWS has "requester".
    if os.environ.get("AWS_REQUEST_PAYER", "").lower() == "requester":
        options["aws_request_payer"] = "true"
    return options | {name: value for name, value in credential.items() if isinstance(value, str)}


@contextlib.contextmanager
def _session() -> Iterator[boto3.Session]:
    """A session over the present settings. If they are faulty the block is refused, as they may name a server."""
    import boto3
    from botocore.exceptions import BotoCoreError
    from botocore.session import Session

    # boto3 would take an empty variable for a profile's name.
    named = [name for name in ("AWS_DEFAULT_PROFILE", "AWS_PROFILE") if os.environ.get(name)]
    try:
        settings = Session(session_vars={"profile": (None, named, None, None)})
        # Every other client of AWS reads this variable, but boto3 reads only AWS_DEFAULT_REGION.
        yield boto3.Session(botocore_session=settings, region_name=os.environ.get("AWS_REGION") or None)
    except (BotoCoreError, ValueError) as error:
        raise InputError(f"cannot use the AWS settings: {' '.join(str(error).split())}") from None


def _endpoint(session: boto3.Session) -> Endpoint | None:
    url = _url_in_variables() or _url_in_profile(session)
    return Endpoint(url.rstrip("/"), session.region_name or "us-east-1") if url else None


def _url_in_variables() -> str | None:
    """obstore obeys these whatever it is told, so boto3 may neither ignore them nor hold them to its stricter rules."""
    name = next((name for name in _ENDPOINT_VARIABLES if name in os.environ), None)
    return _checked(name, os.environ[name]) if name else None


def _url_in_profile(session: boto3.Session) -> str | None:
    from botocore import UNSIGNED
    from botocore.config import Config

    def resolved(**options: bool) -> Any:
        # This client sends nothing, so its settings for certificates need not be usable.
        return session.client("s3", verify=True, config=Config(signature_version=UNSIGNED, **options)).meta

    # boto3 does not say whether an endpoint was configured, but it can say which it would use otherwise.
    if (meta := resolved()).endpoint_url != resolved(ignore_configured_endpoint_urls=True).endpoint_url:
        return str(meta.endpoint_url)
    # The AWS CLI's endpoint plugin keeps it here, beside keys that are not meant for Amazon. boto3 passes over it.
    url = (meta.config.s3 or {}).get("endpoint_url")
    return None if url is None else _checked("the endpoint_url of the profile's s3 entry", url)


def _checked(name: str, url: str) -> str:
    if not re.match(r"https?://[^/\s]", url, re.IGNORECASE):
        raise ValueError(f"{name} is {url!r}; give a URL that begins with https:// or http://, or unset it")
    return url


def _place(session: boto3.Session, url: str) -> dict[str, Any]:
    if found := _endpoint(session):
        return {"endpoint": found.url, "region": found.region}
    from pyarrow import fs

    # Amazon serves a bucket only in the bucket's own region, and says which that is.
    with contextlib.suppress(OSError):
        return {"region": fs.resolve_s3_region(url.split("/")[2])}
    return {"region": session.region_name or "us-east-1"}


def _credential_provider(session: boto3.Session, url: str) -> Boto3CredentialProvider | None:
    """None for a public bucket, whose requests the user has asked not to sign."""
    from botocore.exceptions import BotoCoreError
    from obstore.auth.boto3 import Boto3CredentialProvider

    if os.environ.get("AWS_SKIP_SIGNATURE", "").lower() in ("1", "true", "on", "yes", "y"):
        return None
    with contextlib.suppress(BotoCoreError, ValueError):
        return Boto3CredentialProvider(session, ttl=_CREDENTIAL_LIFE)
    raise AccessDeniedError(
        f"{url}: there is no AWS credential; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY or "
        "AWS_PROFILE, or give the machine a role"
    )
