# From the repository root: docker build --file deploy/Dockerfile --build-arg COMMIT=$(git rev-parse HEAD) --tag logvec .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
ARG COMMIT
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/nerola/logvec/internal/platform/version.Commit=$COMMIT" -o /image/logvec ./cmd/logvec \
    && install -D -m 644 /etc/ssl/certs/ca-certificates.crt /image/etc/ssl/certs/ca-certificates.crt \
    && mkdir -p /writable/var/lib/logvec /writable/tmp

FROM scratch
COPY --from=build /image /
COPY --from=build --chown=65532:65532 /writable /
USER 65532:65532
ENV LOGVEC_DATA_DIR=/var/lib/logvec LOGVEC_LOG_FORMAT=json
ENTRYPOINT ["/logvec"]
