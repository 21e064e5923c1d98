"""The sources of S3 credentials, against loopback mocks."""

import os

import pytest

from credential_server import IDENTITY_TOKEN, ROLE_ARN, CredentialServer
from harness import run_spotps
from input_files import check_feature_counts, count_features, generate_criteo_text
from storage_server import (ACCESS_KEY_ID, REGION, SECRET_ACCESS_KEY, StorageServer,
                            make_environment)

SOURCES = ["profile", "web_identity", "container", "instance"]


@pytest.fixture(scope="module")
def criteo_text():
    return generate_criteo_text(9000)


@pytest.fixture
def storage(criteo_text):
    with StorageServer() as server:
        server.requires_signature = True
        server.put_object("/bucket/clicks", criteo_text.encode())
        yield server


@pytest.fixture
def issuer(storage):
    with CredentialServer(storage) as server:
        yield server


def write_credentials_file(directory, issuer):
    (directory / "new").write_text(
        f"[default]\naws_access_key_id = other\n\n# A comment\n[night]\r\n"
        f"aws_access_key_id={ACCESS_KEY_ID}\r\nAWS_SECRET_ACCESS_KEY = {SECRET_ACCESS_KEY}\r\n"
        f"aws_session_token = {issuer.issue_credentials('Token')['Token']}\r\n")
    (directory / "new").replace(directory / "credentials")


def configure_source(source, directory, issuer):
    """Returns an environment in which source is the first one that is configured."""
    (directory / "token").write_text(IDENTITY_TOKEN + "\n")
    (directory / "config").write_text(
        f"[profile night]\nregion = {REGION}\ns3 =\n  region = other\n"
        "[profile sso]\nsso_session = team\n")
    write_credentials_file(directory, issuer)
    variables = {
        "profile": {"AWS_PROFILE": "night", "AWS_REGION": "",
                    "AWS_CONFIG_FILE": f"{directory}/config",
                    "AWS_SHARED_CREDENTIALS_FILE": f"{directory}/credentials"},
        "web_identity": {"AWS_WEB_IDENTITY_TOKEN_FILE": f"{directory}/token",
                         "AWS_ROLE_ARN": ROLE_ARN, "AWS_ENDPOINT_URL_STS": issuer.url},
        "container": {"AWS_CONTAINER_CREDENTIALS_FULL_URI": f"{issuer.url}/container",
                      "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": f"{directory}/token"},
        "instance": {}}[source]
    return make_environment(issuer.storage_server.url, **issuer.make_instance_environment(),
                            **variables)


def run_convert(directory, environment):
    return run_spotps("convert", "--data", "s3://bucket/clicks", "--output", directory / "binary",
                      check=False, env=os.environ | environment).stderr


@pytest.mark.parametrize("source", SOURCES)
def test_training_is_exact_when_tokens_expire(storage, issuer, start_train, tmp_path, criteo_text,
                                              source):
    train = start_train("--data", "s3://bucket/clicks", "--model", "integer", "--workers", 2,
                        "--unit-size", 256, "--compute-time-ms", 100,
                        environment=configure_source(source, tmp_path, issuer))
    train.wait_for_commits()
    old_tokens = list(storage.token_expiration_times)
    write_credentials_file(tmp_path, issuer)
    storage.token_expiration_times.update(dict.fromkeys(old_tokens, 0))
    check_feature_counts(train, count_features(criteo_text))
    assert storage.expired_request_count > 0


@pytest.mark.parametrize("source, variables, expected_message", [
    ("profile", {"AWS_PROFILE": "absent"}, 'AWS_PROFILE is "absent"'),
    ("profile", {"AWS_PROFILE": "sso"}, "profile sso uses sso_session, which is not supported"),
    ("web_identity", {"AWS_ROLE_ARN": ""}, "AWS_ROLE_ARN is not set"),
    ("web_identity", {"AWS_ROLE_ARN": "other"}, "HTTP status 400 (InvalidIdentityToken"),
    ("container", {"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": ""}, "container: HTTP status 401"),
    ("container", {"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": "",
                   "AWS_CONTAINER_AUTHORIZATION_TOKEN": "a\nb"}, "contains a line break"),
    ("instance", {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": ""}, "key is missing")])
def test_a_failing_source_is_named_and_not_skipped(issuer, tmp_path, source, variables,
                                                   expected_message):
    environment = configure_source(source, tmp_path, issuer) | variables
    environment["SPOTPS_OUTAGE_TIMEOUT_MS"] = "500"
    assert expected_message in run_convert(tmp_path, environment)


def test_disabled_instance_metadata_is_not_contacted(issuer, tmp_path):
    environment = configure_source("instance", tmp_path, issuer)
    message = run_convert(tmp_path, environment | {"AWS_EC2_METADATA_DISABLED": "True"})
    assert "the request was anonymous" in message
    assert issuer.request_count == 0


def test_an_instance_without_a_role_reads_a_public_bucket(storage, issuer, tmp_path):
    issuer.has_role = False
    environment = configure_source("instance", tmp_path, issuer)
    assert "the instance has no role" in run_convert(tmp_path, environment)
    storage.requires_signature = False
    assert "wrote 9000 rows" in run_convert(tmp_path, environment)
