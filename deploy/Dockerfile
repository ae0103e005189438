# Ray's own image with Kestrel added, for the head, the workers and the driver alike.
# This is an example that has not been run. From the repository's root:
#     docker build --file deploy/Dockerfile --tag kestrel .
ARG RAY_IMAGE=rayproject/ray:2.61.0-py311

FROM ${RAY_IMAGE} AS build
USER root
RUN apt-get update && apt-get install --yes --no-install-recommends make
COPY . /kestrel
RUN make --directory /kestrel wheel

FROM ${RAY_IMAGE}
COPY --from=build /kestrel/dist /tmp/dist
RUN pip install --no-cache-dir "$(ls /tmp/dist/*.whl)[ray,delta,iceberg]"
