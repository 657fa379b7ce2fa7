"""Usage: ID_TOKEN=... python3 call.py METHOD URL JSON_BODY"""

import json
import os
import sys
import time
import urllib.error
import urllib.request
import uuid

RETRIED_STATUSES = {"pending", "throttled", "unavailable"}


class NoRedirectHandler(urllib.request.HTTPRedirectHandler):
    """A redirect is the upstream server's answer to the call. Following it would send the token to its target."""

    def redirect_request(self, *_):
        return None

    def http_error_303(self, _request, response, *_):
        return response  # The call was applied.


def call_gateway(method, url, body, token, timeout_seconds=600):
    """Return the upstream response's body. Raise RuntimeError for a final answer, or after timeout_seconds."""
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": str(uuid.uuid4())}
    request = urllib.request.Request(url, json.dumps(body).encode(), headers, method=method)
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            with urllib.request.build_opener(NoRedirectHandler).open(request) as response:
                return response.read().decode()
        except urllib.error.HTTPError as error:
            if error.headers["Declog-Status"] not in RETRIED_STATUSES or time.monotonic() > deadline:
                raise RuntimeError(f"status {error.code}: {error.read().decode()}") from None
            time.sleep(int(error.headers["Retry-After"]))


if __name__ == "__main__":
    print(call_gateway(sys.argv[1], sys.argv[2], json.loads(sys.argv[3]), os.environ["ID_TOKEN"]))
