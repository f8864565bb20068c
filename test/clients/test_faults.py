"""Through a proxy that drops, delays and repeats requests, a write applies at most once, and errors are true."""

import json
import random
import shutil
import socket
import ssl
import subprocess
import threading

import logvec
import pytest
from fault_proxy import FaultProxy

UNAVAILABLE = 503, b'{"error": "UnavailableError", "message": "no quorum"}'
REFUSAL = 400, b'{"error": "InvalidArgumentError", "message": "refused"}'
EXPIRED = 412, b'{"error": "FailedPreconditionError", "message": "expired"}'


def increment_counter(notes):
    return notes.patch_records(ids=["a"], increment={"n": 1})


def read_counter(notes):
    return notes.get_records(ids=["a"])[0].metadata["n"]


def test_write_applies_once_after_each_fault(notes, proxy):
    proxy.inject_faults(
        "/patch",
        proxy.drop_request,
        proxy.hold_request,
        proxy.drop_response,
        lambda _: UNAVAILABLE,
        proxy.repeat_request,
    )
    assert increment_counter(notes) == 1
    proxy.deliver_held_requests()
    assert (read_counter(notes), proxy.faults) == (2, [])


def test_attempt_timeout_repeats_a_delayed_write(connect, notes, proxy):
    release = threading.Event()

    def delay_request(request):
        proxy.hold_request(request)
        release.wait()

    proxy.inject_faults("/patch", delay_request)
    delayed = connect(attempt_timeout_seconds=0.3).get_collection("notes")
    assert increment_counter(delayed) == 1
    release.set()
    proxy.deliver_held_requests()
    assert read_counter(notes) == 2


def test_refusal_after_an_applied_attempt_is_an_unknown_outcome(notes, proxy):
    proxy.inject_faults("/patch", proxy.drop_response, lambda _: REFUSAL)
    with pytest.raises(logvec.UnknownOutcomeError):
        increment_counter(notes)


def test_refusal_after_a_held_attempt_cancels_it(notes, proxy):
    proxy.inject_faults("/patch", proxy.hold_request, lambda _: REFUSAL)
    with pytest.raises(logvec.RequestError):
        increment_counter(notes)
    proxy.deliver_held_requests()
    assert read_counter(notes) == 1


def test_expired_issue_time_is_renewed_only_without_an_open_attempt(notes, proxy):
    proxy.inject_faults("/patch", lambda _: EXPIRED)
    assert increment_counter(notes) == 1
    proxy.inject_faults("/patch", proxy.drop_response, lambda _: EXPIRED)
    with pytest.raises(logvec.UnknownOutcomeError, match="412"):
        increment_counter(notes)
    assert read_counter(notes) == 3


def test_abandoned_write_cannot_follow_a_write_of_another_client(connect, notes, proxy):
    proxy.inject_faults("/upsert", proxy.hold_request)
    with pytest.raises(logvec.UnknownOutcomeError):
        connect(timeout_seconds=0).get_collection("notes").upsert_records(
            ids=["a"], embeddings=[[1]]
        )
    notes.delete_records(ids=["a"])
    proxy.deliver_held_requests()
    assert notes.get_records(ids=["a"]) == []


@pytest.mark.parametrize(
    "reply",
    [
        (500, b'{"error": "InternalError", "message": "a bug"}'),
        (400, b'{"error": "Bad Request"}'),
        (404, b"<html>Not found</html>"),
        (307, b""),
        (200, b"<html>Sign in</html>"),
    ],
)
def test_response_without_evidence_is_an_unknown_outcome(connect, notes, proxy, reply):
    def replace_response(request):
        proxy.forward_request(request)
        return reply

    proxy.inject_faults("/patch", replace_response)
    with pytest.raises(logvec.UnknownOutcomeError):
        increment_counter(notes)
    proxy.inject_faults("/notes", replace_response)
    with pytest.raises(logvec.UnknownOutcomeError):
        connect().delete_collection("notes")


def test_unkeyed_write_is_repeated_only_after_a_refusal(connect, proxy):
    client = connect()
    proxy.inject_faults("/collections", lambda _: UNAVAILABLE, proxy.drop_response)
    with pytest.raises(logvec.UnknownOutcomeError):
        client.create_collection("first")
    proxy.inject_faults("/collections", proxy.drop_response)
    assert client.get_or_create_collection("second").name == "second"
    proxy.inject_faults("/collections", proxy.drop_response, lambda _: REFUSAL)
    with pytest.raises(logvec.UnknownOutcomeError):
        client.get_or_create_collection("third")
    assert client.count_collections() == 3
    # HTTP libraries repeat a DELETE after the loss of a reused connection, and the repetition would get 404.
    proxy.inject_faults("/first", proxy.drop_response)
    with pytest.raises(logvec.UnknownOutcomeError):
        client.delete_collection("first")


def test_retry_after_beyond_the_timeout_ends_the_attempts(notes, proxy):
    proxy.inject_faults("/patch", lambda _: (429, b'{"error": "Backoff"}'))
    with pytest.raises(logvec.RequestError, match="status=429"):
        increment_counter(notes)


@pytest.mark.skipif(not shutil.which("openssl"), reason="openssl is not in PATH")
def test_certificate_is_verified(connect, create_client, server, tmp_path):
    command = "openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out certificate.pem -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(
        command.split(), cwd=tmp_path, capture_output=True, timeout=60, check=True
    )
    certificate_path = tmp_path / "certificate.pem"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, tmp_path / "key.pem")
    options = {"ssl_context": ssl.create_default_context(cafile=certificate_path)}
    if create_client.__module__ == "typescript_adapter":
        options = {"tls": {"ca": certificate_path.read_text()}}
    with FaultProxy(server.endpoints[0], context) as proxy:
        with pytest.raises(OSError, match="self.signed certificate"):
            connect(url=proxy.url).count_collections()
        client = connect(url=proxy.url, **options)
        assert client.count_collections() == client.count_collections() == 0
        assert (len(proxy.requests), proxy.connection_count) == (2, 1)


def test_closed_idle_connection_is_not_used(connect, proxy):
    client = connect()
    client.count_collections()
    proxy.sockets[-1].shutdown(socket.SHUT_RDWR)
    # An event loop notices the closure in its next iteration, which another client's request awaits.
    connect().count_collections()
    client.create_collection("notes")


def test_refused_connection_is_repeated_and_named(connect):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        client = connect(
            url=f"http://127.0.0.1:{unused.getsockname()[1]}", timeout_seconds=0.05
        )
        with pytest.raises(
            logvec.UnknownOutcomeError,
            match="(?i)no definite outcome.*(refused|connect call failed)",
        ):
            client.create_database("other")


def test_transaction_is_repeated_after_a_conflict(notes, admin):
    values = []

    def double_counter(transaction):
        values.append(read_counter(transaction))
        if len(values) == 1:
            increment_counter(admin.get_collection("notes"))
        transaction.update_records(ids=["a"], metadatas=[{"n": 2 * values[-1]}])

    notes.run_transaction(double_counter)
    assert (values, read_counter(notes)) == ([1, 2], 4)


def test_outcomes_under_random_faults_match_the_stored_counters(
    connect, notes, proxy, admin
):
    """Each write increments its own key, so the record shows how often each was applied."""
    generator, outcomes = random.Random(1), {}
    writer = connect(timeout_seconds=0.03).get_collection("notes")
    faults = [
        proxy.drop_request,
        proxy.drop_response,
        proxy.hold_request,
        proxy.repeat_request,
        proxy.forward_request,
        lambda _: UNAVAILABLE,
        lambda _: REFUSAL,
    ]
    for index in range(60):
        proxy.faults.clear()
        proxy.inject_faults("/patch", *generator.choices(faults, k=4))
        proxy.inject_faults("/cancel", *generator.choices(faults[:-1], k=1))
        try:
            writer.patch_records(ids=["a"], increment={f"write-{index}": 1})
            outcomes[f"write-{index}"] = {1}
        except logvec.RequestError:
            outcomes[f"write-{index}"] = {0}
        except logvec.UnknownOutcomeError:
            outcomes[f"write-{index}"] = {0, 1}
        if generator.random() < 0.3:
            proxy.deliver_held_requests()
    proxy.faults.clear()
    increment_counter(notes)
    direct = admin.get_collection("notes")
    [record] = direct.get_records(ids=["a"])
    proxy.deliver_held_requests()
    # A refusal does not use up its key, so only the requests of the other writes are repeated.
    for request in proxy.requests:
        [key] = json.loads(request.content or "{}").get("increment", [None])
        if 1 in outcomes.get(key, ()):
            proxy.forward_request(request)
    assert direct.get_records(ids=["a"]) == [record]
    for key, expected_counts in outcomes.items():
        assert record.metadata.get(key, 0) in expected_counts, key
