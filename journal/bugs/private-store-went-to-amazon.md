# Requests for a private store went to Amazon

**How it showed.** By reading: `store.py` took a profile's keys and not its `endpoint_url`. It was then staged in a network with nothing but loopback, against a server in a region of its own.

| The server was named by | What happened |
|---|---|
| A profile's `endpoint_url`, or its `services` section | Signed requests for `https://s3.us-east-1.amazonaws.com/lake/cards.parquet`. |
| A profile that was missing or faulty, with keys in the environment | The same. |
| `AWS_ENDPOINT_URL_S3` | Files and Delta were read. Iceberg failed. |
| `AWS_ENDPOINT`, with the region in a profile | Requests were signed for the wrong region. |
| `AWS_ENDPOINT_URL` | All was read, but PyIceberg first tried to ask Amazon for the bucket's region. |

The last row was a surprise, since that is the setting that every other test uses. The failure is only logged, so the new test also counts the packets that had no route.

**Cause.** Three libraries reached S3: obstore for files, deltalake for Delta, and Arrow under PyIceberg. Each reads its own part of AWS's settings, and takes silence to mean Amazon.
Ray's workers resolved theirs alone, so an endpoint that was set only in the driver's shell left them with Amazon too.

**Fix.** `io/lake/aws.py` asks boto3, and tells obstore and deltalake the endpoint, the region and the credential. Settings that boto3 cannot use are refused.

| Question | Chosen | Passed over |
|---|---|---|
| Is an endpoint configured? | Compare a client's endpoint with that of one made with `ignore_configured_endpoint_urls`. Both are public calls and send nothing. | boto3's own provider is private. A test for `amazonaws.com` would mistake a VPC endpoint for the default. |
| Iceberg | PyIceberg reads through `store`, by a `FileIO` of ours. That leaves one client fewer, and gives Iceberg the same retries and messages. | Passing `s3.*` properties. `StaticTable.from_metadata` lets the table's own properties override them. |
| A worker that names no endpoint | It takes the driver's, with its region. It never gets the driver's credential. | Refusing it, which asks the user for what the driver knows. Always taking the driver's, which breaks nodes that each have a local gateway. |

Two variables that worked before are not boto3's, and are handed to it: `AWS_REGION` and obstore's `AWS_ENDPOINT`.
Some releases of deltalake copy options that are named like variables into the process's environment. It gets the credential under obstore's names, and the test checks that no key is left there.

**A wrong guess: that boto3 should judge the variables too.** obstore reads them itself, so the two could disagree. The variables are now taken as they are, and boto3 is asked only about the profile.

| Setting | While boto3 judged it | Now |
|---|---|---|
| A host with an underscore, as Docker Compose names a service | Refused, though files and Delta had been read at `08b52fe`. | Used. |
| `AWS_IGNORE_CONFIGURED_ENDPOINT_URLS` beside a variable | obstore used the variable, but Amazon was asked for the region. | The variable counts. |
| An empty `AWS_PROFILE` | Refused as a missing profile, though it had worked before boto3 was asked. | Unset. boto3 is told to read only the variables that hold a name. |
| An empty variable for the endpoint | A panic in obstore. | Refused, since a script that lost its value did not mean Amazon. |
| An empty `AWS_CA_BUNDLE` or `REQUESTS_CA_BUNDLE` | Refused, for a client that sends nothing. | Ignored. |
| `endpoint_url` under the profile's `s3` entry, for the AWS CLI's endpoint plugin | Signed requests went to Amazon, as boto3's own do. | Used, after the standard settings. |

**Test.** `tests/lake/test_endpoints.py`. All its cases failed before. They need root, and never run where an outside address can be reached.

**Not covered.** Nothing has been run against Amazon itself. A profile's `ca_bundle` and `addressing_style` are not passed on. Delta's credential is not renewed while its log is read.
